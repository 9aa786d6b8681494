# Bug 1445: overdue restarts delayed a rejoin

A model that tested the fix of [bug 1207](bug-1207-late-rejoin-after-deleted-folders.md) found it.

**How it showed.** With a recovery period of 60 s, `data/` was deleted at three sites, and a fourth was then down for 70 s. With all seven back, updates stayed stopped for over 75 s, for 124 s and for over 130 s, in three runs.
If the fourth was back after 15 s, they resumed after 41 s. It was not run with overdue recoveries at the default period.

**Cause,** by the wardens' logs. The four sound sites took their overdue restarts in turn, one every 10 to 25 s. The three others end their replicas only once four voters have answered every call for 10 s.

**Fix.** A shorter wait would end three answering replicas at a time when they cannot rejoin. But with [an understudy](bug-781-restart-of-a-needed-replica.md#the-fix-an-understudy) a restart takes well under a second.
So a scout no longer begins its 10 s anew for a site that answers again within 3 s, with the same seal.

**Test.** `four_voters_that_restart_in_turn_allow_a_rejoin` was the expected failure. It shows only the scout's part, and the scene was not played again on real processes.
