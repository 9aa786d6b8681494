# Bug 246: five sites with slow disks hardly finalize a block

**Fixed.** It cost time. No wrong answer and no loss was seen.

**How it showed.** In `HARSH=1 power-cuts.py` (seed 9440607), changed so that each site took 0, 60 or 150 ms on average to flush its votes. After a power cut five sites returned, and no update was saved in 60 s.
About ten blocks were finalized together every 15 to 30 s. In between the sites had no leases, and served on pledges.

It takes no power cut. Two sites were killed and five restarted, with 60, 150 and 150 ms at three of them. In 48 s the log moved three times. A build from before the fixes of [bug 171](bug-171-slow-disk-refuses-everything.md) and [bug 245](bug-245-backlog-of-a-slow-disk.md) moved twice, so those did not cause it.

**Causes.** They were found in the promise check's scenario `five-slow`, with a build that logged each view and each call of `Backoff::limit`. Views took 0.4 to 1.7 s, where the settings allow about 0.2 s.
All five votes are needed, so a notarized block is not finalized if one site has given its view up. The back-off should cure that, and had two faults.

1. **It was taken back for the end of a slowness that had not ended.** That rule came with [bug 43](bug-43-long-timeouts.md), in `consensus/slowness.rs`. One slow sample made a site slow, and 300 ms without one made it well again.
   Every site cut its addition to 120 ms four times in 35 s, from 0.6 to 1.7 s. The limit of four for each site allows five sites twenty such cuts, and each finalization renews them.
   The scenario slows only the files of votes, which the probe of the disk does not write. But the slow sites' probes were slow about once a second, probably as they waited for the storage's lock. Nearly all such spells lasted under 0.8 s.
2. **It grew slowly.** A view that had timed out counted as having overrun its addition and the slack, however long it really took. So the addition was 120, 360, 840 and 1,800 ms, with three views for each step, and each of those views took a second or more.

| Build and scene | Updates not saved in 10 s, of four | At site 4 |
|---|---|---|
| Unchanged | 2 | The first view was finalized after 26 s. |
| A block on time takes nothing back | 3 | The cuts went on. |
| The end of a slowness takes nothing back, two runs | 1 and 0 | Up to 12 s passed without a finalization while the timeouts grew. Then at most 4 s did. |
| Unchanged, with all files of the three sites slow | 2 | Nothing was taken back, and yet the first view was finalized after 27 s. |

**Fix.**

1. The end of a slowness counts only if that was seen for 0.9 s.
2. A view counts with the time that it really took too long, and no less than before. The most is twice its addition and 210 ms, at the default delays. So the addition can be 420, 2,100 and 8,820 ms.
   The first step is what a block on time leaves anyway. Disks are probed from then on, and so before timeouts get long. It still takes f + 1 leaders.

**Tests,** in `consensus/timer.rs`. Each view takes 1.2 s, for two minutes, and views must never be given up for 10 s in a row.

| Test | Without the fix | With its first half | With its second half |
|---|---|---|---|
| `timeouts_grow_long_enough_within_a_lap_of_slow_views` | 15 s | 15 s | Passes |
| `timeouts_grow_long_enough_although_sites_seem_slow_and_well_by_turns`, where every 4 s a site seems slow for a moment | 55 s | 15 s | 52 s |

The simulator did not show the bug in four seeds, with 1 ms between the sites and all files of those three as slow.

**The case, run again.** `five-slow` missed one update of four without the fix, and held in all of four runs with it (seeds 1 to 4). The cores were shared and very busy.
A copy that sends one update after another for 45 s missed the 10 s for 5 of 14 updates without the fix, in two runs. With it, it did for 1 of 76, in six runs.

**What slow disks still cost.** A view takes a second or more, and two in seven have no leader, so an update takes 2 to 6 s. The first ones wait for a lap of views while the timeouts grow, which can take over 10 s.
A longer spell of slow probes, or a view that a lagging site sees on time, still takes a site's addition back now and then. It grows again in three to six views.
With all files of the three sites slow, the first two updates took over 10 s in each of two runs, and one of the eleven later ones did.
`known_bug_246_five_sites_save_updates_in_time_although_three_have_slow_disks` shows 3.4 s in the simulator, with flushes of 300 ms. With 150 ms it gives 1.9 s.

**Cost.** Timeouts get long after fewer views. And the end of a slowness that only showed in spells of under 0.9 s no longer takes them back.
Both widen what is open of bug 43: after a slowness that probes and round trips do not show, a hostile leader can use one long timeout.

**Attempts to break it.** By its author:

- Run: `neither_two_leaders_nor_one_stall_beside_them_make_timeouts_long`. Two leaders whose views last a minute add nothing. With one such view of a third leader they add 420 ms, where it was 120.
- Run: the simulator's tests of bugs 43, 54, 171 and 245, and those with a bound of 2 s, all unchanged.
- Read: a throttle's pause is not counted as overrun. A site that feigns a slowness needs 0.9 s for it, and has no more turns than before.

By another, as two hostile leaders, in the simulator. With two faults and sound links no update took over 2 s.

- Run: `sim --search`, 55 plans at the default delay, and 125 at 100 ms from `worst.txt`. The slowest updates took 644 and 1,928 ms. That is a short search, of eight core-minutes.
- Run: `sim --measure`, 34 pairs of runs with the fix and with a build from before it (`e6f5600`). Leaders were slow, withheld or equivocated, beside pauses, slow disks, handovers, longer routes or 1% loss.
  The slowest update took 1,608 ms with either build.
- Run: the same with two sites as `slow-leader,withhold`, and `--delay-ms 80 --loss 1 --updates 20 --seconds 15`, in seeds 11 to 30. Loss is a further fault, for which the 2 s are not promised.
  An update took over 2 s in five seeds before the fix, and in seven with it: 14, 15 and 29 are new, and 22 is gone. The mean of the slowest fell from 2,016 to 1,949 ms, and the worst from 2,900 to 2,535 ms. So these runs show no trend.
  With that loss on the map of `world.csv`, one seed took 2.4 s with either build.
- Read: it still takes a third leader's overrun to add anything. But after one long stall of such a view, each of two hostile leaders can use 300 ms more than before, for a lap. At a delay of 100 ms the bound has no room for that. No run was aimed at it.
