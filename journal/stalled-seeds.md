# Nine seeds in which updates were not saved again

**The problem.** Nine of 2,000 seeds (100000 to 101999) broke the promise that updates are saved within 10 s once
2f + 1 sites are sound. We expected several causes in the replica, such as timeouts that stay long after an outage.

**The cause** was one, and it was in the simulator. In every run:

1. A site loses its whole disk, and its warden begins candidate 2.
2. The warden restarts before the roster names that candidate. It finds only folder 2, and takes it for active.
   That guess is harmless: the replica reports that the roster does not name it, and the recovery goes on.
3. The simulator asked whether the *warden's* active incarnation was damaged, and so held the site to be repaired.

The site then counted as sound although it had no vote and no share. The simulator also ruins at most f sites at a
time by the same question, so it went on to ruin one more. No quorum was left, and the cluster was right to stop.

| Seed | Sites | Counted as sound, with no vote | The other sites that were lost or hostile |
|---|---|---|---|
| 100298 | 7 | 2 | 1, 4 |
| 100343 | 7 | 3 | 5, 7 |
| 100419 | 4 | 2 | 1 |
| 100634 | 4 | 3 | 2 |
| 100708 | 7 | 4 | 1, 6 |
| 100998 | 7 | 1 | 4, and 5 lies in signing |
| 101051 | 7 | 7 | 1, 5 |
| 101333 | 7 | 4 | 3, 7 |
| 101412 | 4 | 4 | 1 |

**The options** for when a lost disk stops being a fault:

| When | Verdict |
|---|---|
| The new incarnation tells its warden that it is in force | It would excuse a replica that is named and never finds out |
| A roster names its number | Wrong, since numbers are used again after the loss of a disk |
| The warden takes it for active, and any replica has stored a roster that names its identity | Chosen |

The limits of 2 s and 10 s are unchanged. The check now leaves out only a site whose warden runs an incarnation that
no stored roster has named, in place of one that was damaged. All nine seeds pass. The test is
`a_lost_disk_is_a_fault_until_the_roster_names_a_successor` in `crates/lab/src/sim/disk_faults.rs`.

**Left as it is.** The restarted warden replaces its first candidate with a second, which loads the zone once more.
The site is one of the f faults for that much longer.
