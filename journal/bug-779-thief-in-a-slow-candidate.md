# Bug 779: a thief in a clean candidate can stay for eight periods

**Narrowed. Found by** a model that read the manual for limits that no list named.

**Cause.** While a candidate loads, the time limit of its recovery doubles, up to eight periods, so that a slow transfer can end. A thief in the candidate need only never report that it has loaded. It holds no share meanwhile.

**Fix.** While a quorum of other sites seal, such a candidate is restarted after each period, as the old replica is. It keeps its folder, so a transfer goes on from its last checkpoint.

**Cost.** A site whose disk is slower than 25 MB/s must set `transfer_mb_per_s`, or its candidates may never read a large zone in time.

**What remains.** Without such a quorum the limit still doubles, since a slow site may then be the one that the cluster waits for.

**Tests.** warden: `a_candidate_that_never_loads_is_restarted_after_each_period` was the expected failure. `limit_779_one_whose_scout_hears_no_quorum_stays_for_over_a_period` shows the rest.
