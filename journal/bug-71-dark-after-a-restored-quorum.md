# Bug 71: after five sites were restored, the whole zone was dark for 20 s

**How it showed.** In the scenario `five-old` of [the promise check](promise-check.md), five sites came back with disks that were 8 s old, beside two sound ones. All seven sites and both guards
refused every query for 21 s, although all had the newest zone after a second. Then they served it, marked. No answer was wrong. It broke B16 and D9 of [the list of promises](../crates/check/promise-list.md), and came with the fix of [bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md).

**Cause.** A replica whose disk had gone back ended, and its site ran only a candidate. A candidate has no key in the roster, so it cannot pledge, and two sound sites are too few for an outage.
The pledges came when the wardens started the old replicas again, 20 s after the tickets.

**Fix.** A replica that is found out before it has voted no longer ends. It does in the same run what it used to do in the next: it follows the zone without a vote, pledges once it has every peer's version, and [may rejoin](bug-24-three-old-disks.md).
It ends when it sees the log move by 32 blocks beyond its peers' first seals, since the others can then admit its successor.

**Test.** lab: `a_restored_quorum_beside_a_sound_site_does_not_leave_the_zone_dark`. Its scene was an expected failure before the fix. It waits until all sites serve the saved name, and requires that no warden has had to start its replica again, so it measures no time.

**A first fix was not enough.** It counted the 32 blocks from the replica's own old version, so catching up with two sound sites looked like a log that moves, and the replica ended all the same. The disks of the test above are too young for that,
and `five-old` was still dark for 22 s. `a_replica_that_has_lost_votes_does_not_take_its_own_catching_up_for_a_log_that_moves` failed until that was mended. The same run of `five-old` is now dark for 2 s, on three busy cores.

**What is left.** A replica whose data folder is empty still ends, and is tried again 5 s after its successor's ticket, where it was 20 s (`an_unfit_replica_is_tried_again_after_5_s_if_its_successor_is_not_admitted`). One that has lost its keys cannot pledge at all, and then only `serve_stale` helps ([the runbook](../docs/runbooks/last-sites.md)).
`known_bug_71_the_zone_is_served_once_five_sites_with_empty_folders_have_fetched_it` plays the empty folders in the simulator. It allows 3 s from the fetch, and is a real failure if the darkness lasts 12 s.

**Cost.** The replacement of one or two such sites begins about 3 s later. They answer meanwhile, which they did not before.
