# Bug 1331: two overdue restarts can meet beside one dead site

**Open. Found by** a model that tested the fix of bug 1015.

**How it shows.** One site of seven was down, and the others' recoveries were overdue for a common cause. Two wardens restarted their replicas within 40 ms, and all sites refused queries for up to a second.

**Cause.** The scout counts only sites that recover as kept down, so that a thief cannot stay in place by hiding sites. So both wardens see room.

**Fix.** None was tried. A scout could report no room while its site's vote is needed and another is kept down.

**Test.** `known_bug_1331_no_second_replica_is_restarted_beside_a_dead_site`.
