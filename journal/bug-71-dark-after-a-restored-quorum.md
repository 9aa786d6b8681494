# Bug 71: after five sites were restored, the whole zone was dark for 20 s

**How it showed.** In the scenario `five-old` of [the promise check](promise-check.md), five sites came back with disks that were 8 s old, beside two sound ones. All seven sites and both guards
refused every query for 21 s, although all had the newest zone after a second. Then they served it, marked. No answer was wrong. It broke B16 and D9 of [the list of promises](../docs/promise-list.md), and came with the fix of [bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md).

**Cause.** A replica whose disk had gone back ended, and its site ran only a candidate. A candidate has no key in the roster, so it cannot pledge, and two sound sites are too few for an outage.
The pledges came when the wardens started the old replicas again, 20 s after the tickets.

**Fix.** A replica that is found out before it has voted no longer ends. It does in the same run what it used to do in the next: it follows the zone without a vote, pledges once it has every peer's version, and [may rejoin](bug-24-three-old-disks.md).
It ends when it sees the log move by 32 blocks, since the others can then admit its successor.

**Test.** lab: `a_restored_quorum_beside_a_sound_site_does_not_leave_the_zone_dark`. Its scene was an expected failure before the fix. It waits until all sites serve the saved name, and requires that no warden has had to start its replica again, so it measures no time.

**What is left.** A replica whose data folder is empty still ends, and is tried again after 20 s. One that has lost its keys cannot pledge at all, and then only `serve_stale` helps ([the runbook](../docs/runbooks/last-sites.md)).

**Cost.** The replacement of one or two such sites begins about 3 s later. They answer meanwhile, which they did not before.
