# Bug H34: between continents, updates are late around faults

**Partly fixed.** A model that wrote none of the code found it at commit 82180db4. With the delays of `deploy/world.csv`, 24 of 216 random seeds had an update wait for over 2 s beside five sound sites.
With the stable leader, 15 of the 120 seeds from 982000000 did. No other promise broke.

## The causes

We read 14 of those 15 runs, with a build that logged each vote, each certificate, and what was added to each deadline. Most had two causes. On the map a change of term takes about a second, so little else may go wrong beside it.

| Cause | Runs | Fix |
|---|--:|---|
| A restarted replica gave a silent site 1.5 s to [say what it remembers](bug-23-restored-quorum.md), the time for the two farthest sites | 7 | Each peer gets the time for its own distance, and at least 400 ms. Nothing changes where all delays are equal |
| Restarts, pauses and slow routes were taken for packet loss, which added 1 to 2.7 s to every deadline for the next 10 s | 6 | A restart is no stall. Stalls count only while some link beside the leader's has stalled in the last 1.5 s (`pacemaker/jitter.rs`) |
| Sites stood in different views, since certificates were lost with a link or reached a replica that was still starting. Simplex repeated one after 0.5 s, or fetched one in each round trip | 4 | A peer that listens again is sent the open certificates and votes (`consensus/stragglers.rs`) |
| The first sites to vote after a restart quit a chair that was about to start, or that had no quorum yet | 5 | No deadline runs while a quorum lacks only starting sites (`pacemaker/hold.rs`) |

The fixes were measured only together.

## What failed first

- **The hold ended with the first finalization.** The blocks behind that one had waited as long, so all sites quit at once. Their deadlines now stay.
- **The hold made a loss of power at the chair worse.** A block is flushed only once it is notarized, but its proposal is a vote and is flushed at once. So a restarted chair can stand on a block that nobody has, and the others now waited for it.
  Such a chair quits by itself, and the others follow if a quorum needs its vote.
- **We expected the back-off,** as in bug 43. It was zero in every run that we read.

## The results

| Seeds | Failed before | After |
|---|--:|--:|
| The 14 that we read | 14 | 2, with a build that still had the first two faults above |
| 30 others on the map, from 982000200 | 7 | 4, all among those 7 |
| The first 100 far seeds, half of them on smaller maps | Not run | 3, with that early build |

So the fixes about halve the failures, by a small sample. All these runs were made before [links returned sooner](bug-h29-late-after-a-cut.md).
Of the four on the map, two are the open cause below, one shows the warden's wait of [bug H35](bug-h35-long-waits-after-faults.md), and 982000230 was not read.

The main job on the map is no slower: at 300 updates a second the median is 321 ms before and after, and the p99 457 and 453 ms.

Far sites now have seeds of their own, from 96,000,000,000. Half draw the map, and half a random one. They do not yet join the tests' new seeds, since some fail.

## The cost

- After five or more sites were restored from backups, a near site that remembers has less time to say so: 400 ms and not 1.5 s between Frankfurt and London. That is what it has under the default table. A later answer still convicts the disk.
- With a third fault, a hostile leader gets one fresh deadline when the last site of a quorum has started.
- Sites with old disks rejoin up to 11 D + 250 ms later, since the others quit that much later.
- Rare losses of packets lengthen deadlines less often. An honest chair still keeps its seat as 1% loss begins.

## What is still open

A site that restarts beside a silent site on the far side of the earth still waits 1.5 s before it votes. If its vote is needed, the update then has half a second left, and takes about one.
A shorter wait could let restored sites outvote the one that remembers. `known_bug_h34_a_far_site_that_restarts_beside_a_silent_one_votes_in_time` shows it.

## The tests

`far_sites_that_restart_together_beside_a_silent_one_keep_the_two_seconds` has two scenes, and both break the 2 s with the build from before. The pacemaker's rules have `no_deadline_runs_while_a_quorum_is_starting`,
`stalls_lengthen_no_deadline_once_they_have_ended_or_if_they_were_restarts` and `a_chair_that_has_lost_its_block_quits_and_is_followed_if_its_vote_is_needed`.
