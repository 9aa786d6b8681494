# Bug 246: five sites with slow disks hardly finalize a block

**Open.** It costs time. No wrong answer and no loss was seen. The causes are known, and a fix is proposed below.

**How it showed.** In `HARSH=1 power-cuts.py` (seed 9440607), changed so that each site took 0, 60 or 150 ms on average to flush its votes. After a power cut five sites returned, and no update was saved in 60 s.
About ten blocks were finalized together every 15 to 30 s. In between the sites had no leases, and served on pledges.

It takes no power cut. Two sites were killed and five restarted, with 60, 150 and 150 ms at three of them. In 48 s the log moved three times. A build from before the fixes of [bug 171](bug-171-slow-disk-refuses-everything.md) and [bug 245](bug-245-backlog-of-a-slow-disk.md) moved twice, so those did not cause it.

**Causes.** They were found in the promise check's scenario `five-slow`, with a build that logged each view and each call of `Backoff::limit`. Views took 0.4 to 1.7 s, where the settings allow about 0.2 s.
All five votes are needed, so a notarized block is not finalized if one site has given its view up. The back-off should cure that, and has two faults.

1. **It is taken back for the end of a slowness that has not ended.** That rule came with [bug 43](bug-43-long-timeouts.md), in `consensus/slowness.rs`. One slow sample makes a site slow, and 300 ms without one make it well again.
   Every site cut its addition to 120 ms four times in 35 s, from 0.6 to 1.7 s. The limit of four for each site allows five sites twenty such cuts, and each finalization renews them.
   The scenario slows only the files of votes, which the probe of the disk does not write. Whether the stray slow samples were probes or round trips was not found out.
2. **It grows slowly.** A view that has timed out counts as having overrun its addition and the slack, however long it really took. So the addition is 120, 360, 840 and 1,800 ms, with three views for each step, and each of those views takes a second or more.

| Build and scene | Updates not saved in 10 s, of four | At site 4 |
|---|---|---|
| Unchanged | 2 | The first view was finalized after 26 s. |
| A block on time takes nothing back | 3 | The cuts went on. |
| The end of a slowness takes nothing back, two runs | 1 and 0 | Up to 12 s passed without a finalization while the timeouts grew. Then at most 4 s did. |
| Unchanged, with all files of the three sites slow | 2 | Nothing was taken back, and yet the first view was finalized after 27 s. |

**Proposed fix,** not tried. Neither half is enough alone.

1. Count the end of a slowness only if the site was slow in most samples since the timeouts began to grow. A stray sample then ends nothing.
2. Count a view that timed out, but was then notarized, with the time that it really took. One step then gives enough. It still takes f + 1 leaders, but a single long stall must not leave long timeouts behind.

Both can bring back the long waits of bug 43, so they need its tests and an attack. Removing the rule about slownesses would bring those waits back for certain.

**Test.** `known_bug_246_timeouts_grow_long_enough_although_sites_seem_slow_and_well_by_turns`, in `consensus/timer.rs`, shows the first cause. Each view takes 1.2 s, and every 4 s one of three sites seems slow for a moment.
Every view is given up for 55 s. Its control, without those moments, takes 15 s, which is the second cause. The test's bound of 20 s allows for that, and a fix of the second cause should lower it.
The simulator did not show the bug in four seeds, with 1 ms between the sites and all files of those three as slow: updates never stopped for 12 s.
