# The round of bug fixes at level 10

This page sums up the work on the bugs of commit 82180db4 and of the stable leader. Each bug has its own file, and [the known issues](../docs/known-issues.md) list all that is open.

## Found and fixed

| | Fixed | In part | Open |
|---|---|---|---|
| The stable leader's known faults | K89, K90, K91 | K97 to K102: see [the review](review-of-changed-tests-at-level-10.md) | |
| All sites stop | H1 to H10, and [a block that kills](bug-800-block-that-kills.md) | | |
| Lost changes and wrong answers | H11 to H24, H26, 784 | H25, K4, 31 | K3, K7, K15, 100 |
| Late updates and refused queries | H27, H28, H49, H50, 58, 773 | H29 to H35, 32, 102, 272, 781 | H36, 54, 246 |
| Runbooks and the status | H37 to H41, H43, H44, H46 to H48 | H42, H45 | 53, 698 |
| The first 31 new ones | 28 | 2027, 2031, 2037 | |

Models that wrote none of the code found the new ones, 29 on the programs and two by reading. Fifteen were in `follow`, `undo` and backups, which nobody but their authors had tested.
The stable leader's work had already mended H37, and the part of H6 that exhausted memory.

**Five were caused by fixes.** The queue of glue for H2 caused 2030 and 2031. The rule on overdue updates caused [2034 and two faults beside it](bug-2034-overdue-updates-hold-up-all.md). Five more were cases that a fix had missed.
The fixes of those ten, and those of `undo` and backups, have had no tester of their own.

**The work on limits and late updates** brought 39 more, numbered from 2150. Models that wrote none of the code found 29 on the programs, and the others came from tests and from the fixes' authors.
Of all these, 29 are fixed. Ten were caused by that work's own fixes: three by [precedence](bug-31-precedence.md), one by a [limit on referrals](bug-2212-hosts-below-deep-cuts.md), one by the page that tells of a deadly block, and 2270 to 2274 by the fixes of dates, history and imports, or by cases that those had missed.
Two fixes were undone for that: the limit on referrals, and a pipeline's [reserve of bytes](bug-2262-reserved-bytes-slow-a-load.md). The fixes of 2260 to 2274 have had no tester of their own.

## The checks

These are of the first fixes.

The programs had the profile `ci`, and ran on one machine of 32 cores.

**A thousand new seeds,** 9400000000 to 9400000999, broke no promise on commit 5f4e80af. Six of them dropped a repeated vote, as [bug K89](bug-k89-vote-not-on-disk.md) needs. The rest ran on commit 0958c615.

**The test of stuffed blocks** on real processes passed 20 times in 20, each on four cores of its own. The runs took 3.0, 3.3, 3.6, 4.0, 4.1, 4.4, 4.5, 4.5, 4.5, 4.6, 4.7, 5.3, 5.5, 6.1, 6.5, 11.0, 12.2, 12.8, 14.5 and 14.7 s. Before the fix it took 39 s and 200 s, and then failed.

**Two records under faults** showed no lost update and no wrong answer. Both broke promises of time.

| Record | Updates; queries; faults | Late or refused |
|---|---|---|
| experiments/recorder on the map, seed 1101, with `seats,lopsided,succession,surge` | 10,746; 116,236; 81 | 39 of 2,934 verdicts took over 2 s, and up to 2.5 s, beside two faults or just after them. A guard was late as in bug 340, and once more by D8 |
| Near sites, with kills, cuts, pauses and power cuts of two sites and of all | 1,790; 26,750; 6 | Six verdicts took 2.1 s just after all sites had restarted. 42 of 130 queries in an outage were refused, many at sites that were cut off |

They did not check the secrecy of shares, hostile sites, pauses with the clocks, rescues or upgrades.

**The main job,** one run each:

| Command | Median, ms | p99 | Slowest | |
|---|--:|--:|--:|---|
| `septet-lab larkspur --seconds 240` | 17 | 54 | 432 | All 72,000 saved, and no answer wrong, stale or lost. The queries' p99 of 2.13 ms misses its target of 2 |
| `septet-lab bench --delays deploy/world.csv --clock timekeeper` | 314 | 331 | 339 | All 6,000 saved |

Nothing ran on separate machines, or above 300 updates a second. So what the rule on overdue updates does to an honest chair at 10,000 a second is known only from the simulator.
