# Bug 779: a thief in a clean candidate can stay for eight periods

**Open. Found by** a model that read the manual for limits that no list named.

**Cause.** While a candidate loads, the time limit of its recovery doubles, up to eight periods, so that a slow transfer can end. A thief in the candidate need only never report that it has loaded. It holds no share meanwhile.

**No fix was built.** A restart after each period would keep a site on a slow link from ever recovering, since a transfer can start again from nothing (bug 774). That must be mended first.

**Test.** warden: `known_bug_779_a_candidate_that_never_loads_is_restarted_after_each_period`.
