# Figures with the stable leader

Commit `c21d28ca` has [the stable leader](stable-leader.md). Against 0.2.0 (`304cc859`), an update between continents takes about 250 ms less at the median and 270 ms less at the p99. The replicas use 2.9 times the CPU for that.
With no delay it is no faster at 300 updates a second, and it saves more under overload. Two hostile sites raise its p99 more than that of 0.2.0. **Every measured target is missed, and one case failed on both commits.**

## Method

All seven sites, their witnesses, the timekeeper and the load shared one virtual machine that ran nothing else: 32 AMD EPYC cores without AVX-512 IFMA, 128 GB, Linux 6.18 and ext4.
The two commits ran in turn, three times each, with no warm-up. **The host was busy.** It held back the machine's cores for 5.0, 0.7 and 7.0% of their time in the rounds of 0.2.0, and for 5.2, 6.2 and 6.1% in those of `c21d28ca`.
In [the last comparison](figures-with-early-fences.md) that was 0.11% at most. It is not known which cases of a round bore the loss.

    cargo build --release --locked -p septet -p septet-lab
    B="target/release/septet-lab bench --clock timekeeper"; M="--delays deploy/world.csv"
    S="--size 20000 --updates 300 --qps 1000"; L="--size 200000 --qps 0"
    $B $S $M --seconds 30 --refresh 105s                        # a
    $B $S $M --seconds 10 --algorithm 13                        # b
    $B $S    --seconds 12                                       # c
    $B $L $M --seconds 10 --updates 10000 --registrars 3000     # d
    $B $L    --seconds 8  --updates 3000  --registrars 3000     # e
    $B $L    --seconds 6  --updates 20000 --registrars 400      # f
    $B $S $M --seconds 15 --hostile 2=grind --hostile 6=grind   # g

There are 20 registrars unless stated, and on the map they are in Washington. Every run has the same seed. In case g, sites 2 and 6 are the first chair and its deputy.
In case a, `--refresh 105s` schedules a recovery every 15 s. The report does not show how many took place.
0.2.0 has no `--clock`, so it ran without it. **Its sites on one machine are taken as never paused, so its query times here are not those of its default.**
A round began no further case after 175 s, so 0.2.0 ran case g only in its second round, which was the quiet one.

In all 40 runs no saved update was missing, no answer was wrong or stale, and no query failed or was lost. Cases d to f had no load of queries. A cell lists the runs in order.

## Updates

A dash stands for an update that was not saved within 10 s.

| Case | Commit | Median, ms | p99, ms | Slowest, ms | Not saved |
|---|---|--:|--:|--:|--:|
| a. The map | 0.2.0 | 588, 587, 585 | 738, 737, 722 | 833, 847, 807 | None |
| | `c21d28ca` | 348, 335, 336 | 465, 452, 469 | 645, 641, 635 | None |
| b. Algorithm 13 | 0.2.0 | 590, 583, 584 | 726, 700, 698 | 773, 755, 756 | None |
| | `c21d28ca` | 415, 420, 419 | 436, 442, 436 | 477, 485, 444 | None |
| c. No delay | 0.2.0 | 20.7, 23.0, 20.6 | 35.8, 33.2, 29.2 | 63, 41, 35 | None |
| | `c21d28ca` | 21.2, 22.3, 21.7 | 32.3, 35.2, 30.6 | 58, 41, 37 | None |
| d. The map, 10,000 a second | 0.2.0 | 1,080, 957, 872 | – | – | 6,619, 8,430, 8,234 |
| | `c21d28ca` | 1,017, 3,170, 2,093 | – | – | 8,496, 8,720, 8,972 |
| e. No delay, 3,000 a second | 0.2.0 | 85, 71, 127 | 234, 111, 328 | 310, 125, 387 | None |
| | `c21d28ca` | 83, 76, 86 | 128, 115, 129 | 159, 139, 166 | None |
| f. No delay, 20,000 a second | 0.2.0 | 2,694, 702, 3,832 | –, 5,052, – | –, 5,403, – | 3,437, 0, 8,558 |
| | `c21d28ca` | 248, 289, 365 | 4,755, 5,173, 5,613 | 4,931, 5,249, 5,728 | None |
| g. Two hostile sites | 0.2.0 | 794 | 1,316 | 1,404 | None |
| | `c21d28ca` | 436, 438, 437 | 1,602, 1,631, 1,722 | 1,767, 1,798, 1,887 | None |

| Case | Commit | Saved a second | Honest replicas' CPU, s | A replica's CPU for an update, µs |
|---|---|--:|--:|--:|
| a | 0.2.0 | 294, 295, 295 | 69, 65, 65 | 1,119, 1,058, 1,055 |
| | `c21d28ca` | 297, 297, 297 | 196, 188, 189 | 3,160, 3,015, 3,025 |
| b | 0.2.0 | 284, 283, 284 | 25, 21, 21 | 1,240, 1,080, 1,036 |
| | `c21d28ca` | 288, 288, 288 | 58, 62, 60 | 2,875, 3,058, 2,970 |
| c | 0.2.0 | 300, 300, 300 | 57, 63, 58 | 2,248, 2,493, 2,318 |
| | `c21d28ca` | 300, 300, 299 | 72, 71, 72 | 2,843, 2,802, 2,848 |
| d, whose CPU times are not valid | 0.2.0 | 4,724, 4,614, 4,645 | 0.2, 0.2, 0.2 | 0, 0, 0 |
| | `c21d28ca` | 4,620, 4,576, 4,559 | 16, 72, 34 | 31, 179, 70 |
| e | 0.2.0 | 2,976, 2,976, 2,968 | 64, 56, 70 | 384, 334, 420 |
| | `c21d28ca` | 2,981, 2,977, 2,975 | 59, 56, 60 | 355, 338, 358 |
| f | 0.2.0 | 8,908, 13,498, 8,331 | 104, 138, 94 | 274, 234, 300 |
| | `c21d28ca` | 16,058, 15,184, 14,710 | 139, 136, 133 | 217, 224, 232 |
| g | 0.2.0 | 286 | 16 | 766 |
| | `c21d28ca` | 292, 292, 291 | 50, 55, 53 | 2,276, 2,498, 2,436 |

The CPU of cases a to c and g includes the queries, and for `c21d28ca` asking the timekeeper. In cases e and f, the quiet round of 0.2.0 comes close to `c21d28ca`, so the host may explain much of the difference.

**Case d failed on both commits, because the lab ran out of file descriptors.** Of 100,000 updates, 7 to 9% were not saved, and the lab could not open `/proc` to read the CPU times.
Its proxy had two sockets for each of the registrars' 18,000 delayed connections, all in one process. On another machine, with a limit of 20,000 files and 1,500 updates a second for 14 s, it logged "Too many open files", and the median was 4.8 s.
Each site's proxy now has a process of its own, and the same run then saved every update with a median of 0.9 s, on seven busy cores. The lab also refuses more registrars than its limit allows.

## Answers

These times are in ms. Each counts from when the query was due, so it includes the load's own lag in sending. The first table is of `c21d28ca`, and leaves out queries for a name in the midst of its update.

| Case | Referral, p50 | p99 | DS, p50 | p99 | Denials over 5 ms, % | Lag in sending, p99 |
|---|--:|--:|--:|--:|--:|--:|
| a | 1.43, 0.99, 1.11 | 9.0, 6.1, 7.5 | 1.43, 0.98, 1.11 | 8.8, 6.5, 7.6 | 6.9, 2.6, 4.1 | 3.8, 2.4, 2.9 |
| b | 0.49, 0.58, 0.58 | 1.8, 3.4, 2.8 | 0.49, 0.59, 0.59 | 60, 68, 2.6 | 4.7, 5.3, 0.4 | 0.46, 1.26, 0.97 |
| c | 0.50, 0.51, 0.51 | 1.7, 2.0, 1.7 | 0.52, 0.53, 0.53 | 2.8, 3.2, 2.8 | 0.07, 0.25, 0.09 | 0.48, 0.74, 0.53 |
| g | 0.41, 0.44, 0.43 | 1.5, 1.8, 1.8 | 0.41, 0.44, 0.43 | 56, 2.1, 76 | 4.4, 1.1, 4.4 | 0.46, 0.45, 0.43 |

In case a a referral is about three times as slow at the median as in the last comparison, and the load itself sent late. In 0.2.0 its lag was 0.5 to 0.6 ms. These runs do not separate the host's part from the code's.
We later found no cause in the code. Since `3b3787d3` a UDP query's path has only gained one comparison and a short time slice for the clock's thread, and a recovery leaves no query thread with a lower priority.
On seven busy cores, the median was 0.34 to 0.63 ms with no updates, 0.70 to 0.77 with 300 a second, and 1.4 to 1.8 with a recovery every 3 s as well. The load's own lag rose too.
A query wakes four threads in turn, so its time follows how soon the machine runs them, and the stable leader keeps the machine busier. The two commits have not been compared on a quiet host.
The next table is of all queries together, and then of those that may wait at a fence: for the SOA, or for a name in the midst of its update.

| Case | p50 in 0.2.0 | p50 now | p99 in 0.2.0 | p99 now | Fenced, p99 in 0.2.0 | Now |
|---|--:|--:|--:|--:|--:|--:|
| a | 0.29, 0.29, 0.28 | 1.45, 1.00, 1.11 | 179, 179, 180 | 10.7, 7.7, 9.6 | 221, 219, 224 | 232, 225, 225 |
| b | 0.30, 0.28, 0.27 | 0.49, 0.59, 0.59 | 183, 183, 183 | 92, 95, 3.5 | 268, 267, 263 | 235, 250, 245 |
| c | 0.23, 0.24, 0.23 | 0.52, 0.53, 0.52 | 2.3, 2.5, 2.3 | 2.8, 2.9, 2.8 | 5.6, 5.2, 4.5 | 3.3, 3.2, 2.9 |
| g | 0.22 | 0.41, 0.45, 0.44 | 162 | 93, 3.0, 97 | 329 | 319, 325, 325 |

## The targets

| Target, in ms unless stated | Aim | Measured | |
|---|--:|--:|---|
| An update on the map, median | 305 | 335 to 348 | Missed |
| Its p99 | 375 | 452 to 469 | Missed |
| The p99 with no delay | 20 | 31 to 35 | Missed |
| A replica's cores in that case | 0.3 | 0.84 to 0.85; in 0.2.0, 0.67 to 0.75 | Missed |
| The CPU for an update at 10,000 a second on the map | 0.4 of 0.2.0's | Case d failed. In cases e and f, 0.8 to 1.0 of the same round's | Not measured |
| The highest rate with a p99 of 250 | 25,000 a second | The p99 is 115 to 129 at 3,000, and about 5,000 at 20,000 | Missed |
| The p99 with a hostile chair and deputy | 1,200 | 1,602 to 1,722 | Missed |
| A referral, p50; p99 | 0.3; 1 | 1.0 to 1.4; 6.1 to 9.0 | Missed |
| A DS, p50; p99 | 0.3; 1 | 1.0 to 1.4; 6.5 to 8.8 | Missed |
| Denials that wait over 5 ms | Under 1% | 2.6 to 6.9% | Missed |

No rate between 3,000 and 20,000 was tried with no delay. These runs had no secondaries, floods, dead sites, slow disks, loss or separate machines.

## The first form of the stable leader

It was measured earlier in the same way, also on a noisy host, against the code just after `3b3787d3`, whose leaders took turns. The cells give the range of the runs.

| Case | Median, ms | p99, ms | With leaders in turn: median | p99 |
|---|--:|--:|--:|--:|
| The map | 342 to 343 | 426 to 451 | 456 to 458 | 665 to 676 |
| Algorithm 13 | 410 to 418 | 423 to 456 | | |
| No delay | 19 to 22 | 28 to 32 | | 29 to 31 |
| 10,000 a second | 415 to 442 | 755 to 899 | | 921 to 1,199 |

Its replicas used 228 to 241 s of CPU on the map. The hosts differed, so small differences from the tables above show nothing.
