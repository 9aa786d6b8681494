# Bug 2242: a mirror reported a pause that never was

**Found by** a model that wrote none of the code, on real processes. A site was stopped, and started within a minute on a host with a longer uptime. Its mirror wrote `missed-pause`, and gave up its timekeeper for good.

**Cause.** The fix of [bug K13](bug-k13-mirror-never-learns-of-a-pause.md) compares the replica's uptime in two replies with the mirror's own. It told runs apart by the mirror's run, which never changes, and so compared the uptimes of two machines.

**Fix.** Each reply names the replica's run, and only replies of one run are compared. To key them by the link would have needed no new field, but a long pause breaks the link, and would have gone unnoticed.

**Cost.** 16 bytes in each reply. A pause during which the replica restarts is not noticed, as among sites.

**Test.** `a_pause_that_breaks_the_link_shows_and_a_replica_that_has_moved_feigns_none`.
