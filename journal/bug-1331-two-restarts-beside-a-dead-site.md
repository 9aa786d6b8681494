# Bug 1331: two overdue restarts can meet beside one dead site

**Narrowed. Found by** a model that tested the fix of bug 1015.

**How it showed.** One site of seven was down, and the others' recoveries were overdue for a common cause. Two wardens restarted their replicas within 40 ms, and all sites refused queries for up to a second.

**Cause.** The scout counted only sites that recover as down, so that a thief cannot stay in place by hiding sites. So both wardens saw room.

**Fix.** A site that refuses connections at both ports now counts too, while another is away for its recovery. A thief can hide a site, but cannot make it refuse. So it still takes two other faults to hold its restart back.

**Tests.** septet: `no_second_replica_is_restarted_beside_a_dead_site` was the expected failure. `so_do_six_beside_a_dead_site` runs six wardens' machines, and is left with four voters without the fix.
`no_accomplice_and_no_crashed_sites_keep_a_thief_in_place` replaces a test that demanded room in just this scene.

**Reproducer.** We killed one site, paused every candidate, and began the six recoveries so that their timers ran out together. Each row is one run before the fix and one after, with a small zone on busy cores.

| Period | Sites 1, 3 and 6 all refused, before | After |
|---|---|---|
| 600 s, one round | Once, for 1.5 s | Once, for 0.1 s |
| 60 s, five rounds | Twice, for 1.6 s | Twice, for under 0.1 s |
| The same, with candidates that crash | Twice, for 0.1 s | Twice, for 0.1 and 0.3 s |

At 60 s the turns of six sites do not fit into the limit on the wait, and the last two or three go together, as in [bug 781](bug-781-restart-of-a-needed-replica.md).
At 600 s a replica was suspended just as it had restarted, so without notice. It had no candidate to show, and probably looked like a second dead site.

**Cost.** Beside a dead site, wardens go one at a time and not two, so more of them can reach the limit on their wait. A thief beside one dead and one barred site is no longer suspended. That is three faults, and the log needs its vote.

**What remains.** The short refusals in the table: a scout still sees room beside a killed site if no site that is down shows that it is away for a recovery.
And a machine that is off or cut off refuses nothing, and looks like one that a thief hides. To count it would let a thief with one accomplice escape its suspension, which is [bug 69](bug-69-silent-sites.md).
To count it for a limited time would give that thief a further quarter of a period, within two faults, to avoid refusals that take three. Neither was built. `known_bug_1331_nor_beside_a_silent_one` shows the rest.

[An understudy](bug-781-restart-of-a-needed-replica.md#the-fix-an-understudy) has since made each restart far shorter. Two that meet were not measured again, and two suspensions can meet as before.
