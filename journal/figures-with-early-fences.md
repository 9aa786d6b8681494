# Figures with early fences and an outside clock

Commit `3b3787d3` has [early fences](early-fences.md), group commit, [an outside clock](outside-clock.md) and a serial period by default. Its leaders still take turns.
Against 0.2.0 (`304cc859`), an update between continents takes 130 ms less at the median. Its p99 gains less, the replicas use 1.3 to 1.4 times the CPU, and all but one of the measured targets are missed.

## Method

All seven sites, their witnesses, the timekeeper and the load shared one virtual machine that ran nothing else: 32 AMD EPYC cores, 128 GB, Linux 6.18 and one ext4 disk.
The two commits ran in turn, three times each, with no warm-up. The host held back the machine's cores for at most 0.11% of their time.

    cargo build --release --locked -p septet -p septet-lab
    B="target/release/septet-lab bench"; S="--size 20000 --updates 300"
    M="--delays deploy/world.csv"; T="--clock timekeeper"
    $B $S $M $T --seconds 30 --qps 1000 --refresh 105s               # a
    $B $S $M $T --seconds 15 --qps 1000 --algorithm 13               # b
    $B $S    $T --seconds 10 --qps 1000                              # c
    $B $S $M $T --seconds 10 --qps 120000 --asked 1                  # d
    $B $S $M $T --seconds 10 --qps 120000 --asked 1 --mirrors 1      # e
    $B $S $M --clock peers --seconds 10 --qps 1000 --asked 1         # f
    $B --size 200000 --updates 10000 $M $T --seconds 10 --qps 0      # g

The 20 registrars are in Washington, and `--asked 1` asks only Dallas. Every run has the same seed.
In case a, `--refresh 105s` schedules a recovery every 15 s. The report does not count recoveries, so it does not show how many took place.
0.2.0 has no `--clock`, so it ran without `$T`, and did not run case f. **Its sites on one machine are taken as never paused, so its query times here are not those of its default.**

In all 39 runs every update was saved, no answer was wrong or stale, and no query failed or was lost. A cell lists the three runs in order.

## Updates

| Case | Commit | Median, ms | p99, ms | Slowest, ms | All replicas' CPU, s |
|---|---|--:|--:|--:|--:|
| a. The map | 0.2.0 | 586, 586, 584 | 726, 712, 730 | 833, 767, 834 | 65, 60, 58 |
| | `3b3787d3` | 456, 456, 454 | 671, 647, 645 | 820, 738, 756 | 85, 87, 77 |
| b. Algorithm 13 | 0.2.0 | 584, 586, 582 | 696, 698, 694 | 755, 756, 751 | 31, 31, 28 |
| | `3b3787d3` | 521, 524, 522 | 640, 633, 640 | 678, 681, 687 | 39, 45, 40 |
| c. No delay | 0.2.0 | 22.4, 20.2, 20.5 | 30.5, 29.8, 29.8 | 36, 55, 36 | 52, 48, 48 |
| | `3b3787d3` | 18.5, 19.6, 18.3 | 26.6, 28.0, 26.2 | 34, 36, 32 | 55, 58, 54 |
| d. A flood at a site | 0.2.0 | 585, 584, 584 | 695, 694, 702 | 756, 760, 750 | 27, 26, 25 |
| | `3b3787d3` | 454, 451, 453 | 633, 644, 661 | 698, 738, 691 | 28, 28, 28 |
| e. A flood at a mirror | 0.2.0 | 586, 586, 585 | 696, 698, 693 | 755, 759, 755 | 19, 19, 17 |
| | `3b3787d3` | 451, 457, 453 | 621, 647, 625 | 693, 698, 706 | 20, 21, 21 |
| f. Asking peers | `3b3787d3` | 449, 451, 445 | 608, 612, 609 | 621, 621, 620 | 20, 20, 19 |
| g. 10,000 a second | 0.2.0 | 658, 657, 650 | 833, 862, 843 | 923, 927, 896 | 139, 133, 129 |
| | `3b3787d3` | 570, 566, 565 | 877, 855, 851 | 952, 911, 924 | 145, 147, 143 |

In case g an update cost a replica 215, 204 and 198 µs in 0.2.0, and 221, 228 and 219 now. Its p99 has not improved.
The CPU of cases a to e includes asking the timekeeper, which 0.2.0 did not do. No run separates that from the other changes.

## Answers

These times of `3b3787d3` are in ms, and leave out queries for a name in the midst of its update. Each counts from when the query was due, so it includes the load's own lag in sending.

| Case | Referral, p50 | p99 | DS, p50 | p99 | Lag in sending, p99 |
|---|--:|--:|--:|--:|--:|
| a | 0.39, 0.39, 0.35 | 1.39, 1.38, 1.27 | 0.39, 0.39, 0.36 | 2.3, 1.9, 6.4 | 0.47, 0.48, 0.44 |
| b | 0.36, 0.41, 0.37 | 1.29, 1.57, 1.30 | 0.36, 0.41, 0.37 | 76, 79, 59 | 0.45, 0.55, 0.45 |
| c | 0.41, 0.44, 0.41 | 1.43, 1.46, 1.47 | 0.42, 0.46, 0.41 | 2.5, 2.6, 2.4 | 0.40, 0.42, 0.41 |
| d | 1.98, 2.01, 1.93 | 3.9, 4.3, 4.1 | 2.01, 2.03, 1.96 | 56, 69, 72 | 1.58, 1.57, 1.52 |
| e | 2.79, 2.85, 2.92 | 5.3, 5.5, 5.7 | 2.82, 2.88, 2.97 | 68, 79, 67 | 1.65, 1.66, 1.66 |
| f | 150, 149, 150 | 154, 154, 154 | 150, 149, 150 | 154, 154, 154 | 0.36, 0.34, 0.33 |

| Case | Denial, p50 | p99 | Denials over 5 ms, % | SOA, p50 | p99 |
|---|--:|--:|--:|--:|--:|
| a | 0.39, 0.40, 0.36 | 83, 78, 88 | 2.35, 2.05, 2.60 | 0.38, 0.39, 0.36 | 94, 58, 98 |
| b | 0.37, 0.42, 0.38 | 128, 130, 122 | 5.05, 5.08, 4.39 | 0.37, 0.41, 0.37 | 151, 153, 121 |
| c | 0.44, 0.47, 0.43 | 3.0, 3.1, 3.0 | 0.01, 0.07, 0.03 | 0.42, 0.46, 0.41 | 3.0, 3.6, 2.6 |
| d | 2.06, 2.09, 2.02 | 94, 102, 101 | 5.30, 6.33, 6.20 | 2.06, 2.11, 2.00 | 90, 102, 96 |
| e | 2.88, 2.97, 3.03 | 98, 104, 95 | 6.82, 8.32, 8.02 | 2.88, 2.97, 3.02 | 90, 100, 91 |
| f | 149, 150, 149 | 154, 154, 154 | 100, 100, 100 | 150, 149, 150 | 154, 154, 154 |

The shorter runs have more denials that wait. The cause was not looked for. They begin just after the founding, and are shorter than the serial period of 30 s.
0.2.0 does not report each kind of answer, so the comparison is of all queries together:

| Case | p50 in 0.2.0 | p50 now | p99 in 0.2.0 | p99 now |
|---|--:|--:|--:|--:|
| a | 0.28, 0.27, 0.27 | 0.39, 0.39, 0.36 | 179, 179, 179 | 23, 6, 29 |
| b | 0.27, 0.28, 0.27 | 0.37, 0.41, 0.37 | 184, 184, 184 | 88, 88, 80 |
| c | 0.24, 0.23, 0.23 | 0.42, 0.45, 0.41 | 2.5, 2.1, 2.2 | 2.5, 2.6, 2.5 |
| d | 0.62, 0.57, 0.55 | 2.01, 2.04, 1.96 | 155, 155, 155 | 59, 73, 75 |
| e | 2.26, 2.29, 2.07 | 2.82, 2.90, 2.97 | 158, 158, 157 | 73, 81, 70 |

## The targets

| Target, in ms unless stated | Aim | Measured | |
|---|--:|--:|---|
| An update on the map, median | 305 | 454 to 456 | Missed |
| Its p99 | 375 | 645 to 671 | Missed |
| The p99 with no delay | 20 | 26 to 28 | Missed |
| A referral, p50; p99 | 0.3; 1 | 0.35 to 0.39; 1.3 to 1.4 | Missed |
| A DS, p50; p99 | 0.3; 1 | 0.36 to 0.39; 1.9 to 6.4 | Missed |
| A referral at 120,000 a second, at a site | 0.8; 3 | 1.9 to 2.0; 3.9 to 4.3 | Missed |
| The same at a mirror | 0.8; 3 | 2.8 to 2.9; 5.3 to 5.7 | Missed |
| A DS at that rate, at either | 0.8; 3 | 2.0 to 3.0; 56 to 79 | Missed |
| Denials that wait over 5 ms | Under 1% | 2.1 to 2.6% | Missed |
| The SOA, p50 | 0.3 | 0.36 to 0.39 | Missed |
| With no outside clock, p50: the fourth round trip and 10 ms | 153 in Dallas | 149 to 150 | Met |

These runs had no secondaries attached, though the targets for answers ask for them.
They do not measure the targets with dead or hostile sites, slow disks, loss or separate machines, nor those for a guard, for a mirror against Knot, or for a query's wait after the third acknowledgment.
