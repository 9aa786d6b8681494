# Bug H8: recoveries beside a witness that was away filled the disk

**Found by** a model that wrote none of the code, on the real programs.

**How it showed.** While a site's witness was missing, each recovery left a copy of the zone behind. The fourth found no room, and the site refused queries.

**Cause.** A new incarnation followed no block until its witness had a record of it. It took over by the seals that it fetched, but never saw its start confirmed by a block. All deletion of old data waits for that.

**Fix.** Once its disk is checked and the witness is a second late, the replica follows the finalizations as an observer, as a candidate does. It begins to vote when the witness has its record.

**What was rejected.** Observing from the start, whether or not the witness is late. The observer would then use up the first messages of an epoch that the engine needs a moment later.

**Cost.** None while the witness works.

**Test.** `recoveries_beside_a_witness_that_is_away_leave_no_data_behind`.
