# The figures of 0.3.0

These are the runs behind [docs/performance.md](../docs/performance.md). They compare commit `6fc5fd87`, called 0.3.0 here, with 0.2.0 (`304cc859`). Later commits of the release were not measured.
An update between continents takes 45% less time at the median. An update's CPU time has not fallen, and at low rates between continents it is 2.3 to 2.6 times as high. **Nearly every measured target is missed.**

## Method

All seven sites, their witnesses, the timekeeper and the load shared one virtual machine that ran nothing else: 32 AMD EPYC cores without AVX-512 IFMA, 128 GB, Linux 6.18 and ext4.
A process could open 20,000 files, and `net.core.rmem_max` was 4 MiB. The two commits ran in turn, with no warm-up and with the seeds 1, 2 and 3. No run is left out.

    cargo build --release --locked -p septet -p septet-lab
    B="target/release/septet-lab bench --seed $SEED --clock timekeeper"; M="--delays deploy/world.csv"
    S="--size 20000 --updates 300 --qps 1000"; L="--size 200000 --qps 0"
    $B $S $M --seconds 30 --refresh 105s                                  # a: the map
    $B $S $M --seconds 10 --algorithm 13                                  # b: algorithm 13
    $B $S    --seconds 12                                                 # c: no delay
    $B $L $M --seconds 10 --updates 10000 --registrars 1000               # d: the peak on the map
    $B $L    --seconds 8  --updates 3000  --registrars 3000               # e: many registrars
    $B $L    --seconds 6  --updates 20000 --registrars 400                # f: overload
    $B $S $M --seconds 15 --hostile 2=grind --hostile 6=grind             # g: a hostile chair and deputy
    $B $S $M --seconds 12 --kill-at 4 --kill-at 4                         # h: sites 6 and 7 are killed
    $B $M --size 20000 --updates 300 --seconds 10 --qps 120000 --asked 1  # i: a site's full load of queries

0.2.0 has no `--clock`, and ran without it. **Its sites are then taken as never paused, so its query times here are not those of its default.** It did not run cases h and i.
In all 48 runs no saved update was missing, no update was refused, no answer was wrong, stale or marked, and no query was answered with an error.

**The host was busy in bursts.** "Stolen" is the steal time in `/proc/stat`, as a share of the cores' time during a case and its set-up. A star marks a run with over 1%.
Over whole rounds, the host itself reported waits of 6.3, 0.05 and 21% for 0.2.0, and of 4.8, 12 and 0.9% for 0.3.0. Cases d to f of 0.2.0 have only one quiet run each, so the comparisons there are weak.

## Updates

A cell lists the runs in order. A dash stands for an update that was not saved within 10 s.

| Case | Version | Stolen, % | Median, ms | p99, ms | Slowest, ms | Not saved |
|---|---|--:|--:|--:|--:|--:|
| a | 0.2.0 | 0.03, 0.02, 19 | 586, 586, 638\* | 732, 724, 807\* | 818, 837, 885\* | 0, 0, 0\* |
| a | 0.3.0 | 21, 0.02, 0.06 | 348\*, 318, 320 | 439\*, 404, 373 | 622\*, 529, 537 | 0\*, 0, 0 |
| b | 0.2.0 | 0.017, 0.06, 13 | 584, 586, 607\* | 696, 698, 731\* | 753, 756, 781\* | 0, 0, 0\* |
| b | 0.3.0 | 5.5, 0.03, 0.02 | 420\*, 411, 413 | 442\*, 430, 433 | 474\*, 471, 476 | 0\*, 0, 0 |
| c | 0.2.0 | 0.02, 0.03, 2.0 | 20, 22, 22\* | 31, 30, 33\* | 65, 38, 40\* | 0, 0, 0\* |
| c | 0.3.0 | 1.3, 0.016, 0.06 | 22\*, 18, 20 | 30\*, 28, 28 | 38\*, 68, 33 | 0\*, 0, 0 |
| d | 0.2.0 | 2.9, 0.14, 25 | 831\*, 686, 4,585\* | 1,843\*, 1,010, –\* | 2,201\*, 1,218, –\* | 0\*, 0, 13,810\* |
| d | 0.3.0 | 0.17, 0.44, 5.5 | 403, 392, 573\* | 694, 661, 1,050\* | 829, 731, 1,292\* | 0, 0, 0\* |
| e | 0.2.0 | 6.5, 0.011, 26 | 85\*, 70, 256\* | 139\*, 129, 633\* | 193\*, 184, 730\* | 0\*, 0, 0\* |
| e | 0.3.0 | 0.018, 0.16, 0.31 | 64, 67, 67 | 98, 105, 100 | 118, 132, 114 | 0, 0, 0 |
| f | 0.2.0 | 28, 0.03, 40 | 4,688\*, 400, 7,667\* | –\*, 1,439, –\* | –\*, 1,652, –\* | 20,138\*, 0, 48,943\* |
| f | 0.3.0 | 0.19, 29, 0.41 | 261, 2,206\*, 290 | 4,739, –\*, 5,126 | 4,898, –\*, 5,248 | 0, 8,741\*, 0 |
| g | 0.2.0 | 0.018, 0.03, 0.010 | 806, 799, 795 | 1,345, 1,350, 1,376 | 1,407, 1,411, 1,465 | 0, 0, 0 |
| g | 0.3.0 | 0.15, 0.06, 0.13 | 437, 436, 437 | 1,708, 1,411, 1,547 | 1,874, 1,553, 1,694 | 0, 0, 0 |
| h | 0.3.0 | 0.02, 39, 0.04 | 355, 570\*, 357 | 864, 980\*, 859 | 887, 1,008\*, 883 | 0, 0\*, 0 |
| i | 0.3.0 | 0.019, 39, 0.24 | 318, 531\*, 320 | 336, 651\*, 334 | 374, 667\*, 346 | 0, 0\*, 0 |

| Case | Version | Saved a second | The same in the load's second half | Honest replicas' CPU, s | A replica's CPU for an update, µs |
|---|---|--:|--:|--:|--:|
| a | 0.2.0 | 294, 294, 294\* | 301, 298, 305\* | 60, 63, 82\* | 978, 1,013, 1,323\* |
| a | 0.3.0 | 297\*, 297, 297 | 300\*, 296, 301 | 196\*, 142, 157 | 3,161\*, 2,286, 2,520 |
| b | 0.2.0 | 285, 284, 284\* | 298, 295, 306\* | 19, 21, 26\* | 984, 1,076, 1,333\* |
| b | 0.3.0 | 288\*, 288, 288 | 296\*, 295, 299 | 62\*, 47, 52 | 3,098\*, 2,339, 2,615 |
| c | 0.2.0 | 299, 300, 299\* | 303, 290, 304\* | 57, 61, 60\* | 2,265, 2,441, 2,410\* |
| c | 0.3.0 | 300\*, 300, 299 | 303\*, 290, 304 | 73\*, 60, 69 | 2,909\*, 2,396, 2,734 |
| d | 0.2.0 | 9,392\*, 9,371, 4,379\* | 10,148\*, 10,008, 5,737\* | 172\*, 160, 121\* | 268\*, 244, 403\* |
| d | 0.3.0 | 9,647, 9,668, 9,644\* | 9,801, 10,117, 10,334\* | 175, 175, 179\* | 267, 261, 269\* |
| e | 0.2.0 | 2,975\*, 2,976, 2,946\* | 3,006\*, 2,995, 3,085\* | 65\*, 52, 72\* | 391\*, 309, 437\* |
| e | 0.3.0 | 2,984, 2,985, 2,977 | 2,984, 3,000, 3,032 | 50, 56, 54 | 303, 334, 322 |
| f | 0.2.0 | 6,590\*, 17,939, 4,584\* | 6,406\*, 17,446, 5,093\* | 86\*, 157, 73\* | 329\*, 212, 354\* |
| f | 0.3.0 | 16,141, 7,024\*, 15,407 | 14,873, 5,022\*, 14,042 | 141, 113\*, 139 | 220, 277\*, 229 |
| g | 0.2.0 | 284, 284, 278 | 304, 300, 316 | 16, 19, 17 | 759, 886, 810 |
| g | 0.3.0 | 292, 291, 292 | 301, 295, 302 | 52, 50, 53 | 2,382, 2,284, 2,419 |
| h | 0.3.0 | 291, 291\*, 291 | 303, 293\*, 300 | 46, 55\*, 47 | 1,881, 2,285\*, 1,942 |
| i | 0.3.0 | 291, 287\*, 291 | 298, 288\*, 300 | 49, 59\*, 54 | 2,433, 2,979\*, 2,682 |

Except in cases d to f, the CPU time includes the queries, and for 0.3.0 asking the timekeeper.

**Case f looks like a regression.** The quiet runs of 0.3.0 saved 10 and 14% less than the quiet run of 0.2.0, and had a p99 of about 5 s against 1.4 s. Their median was lower, so the wait falls on a part of the updates.
[The last comparison](figures-with-the-stable-leader.md) pointed the other way: the quietest run of 0.2.0 saved 13,498 a second there, with a p99 of 5 s. We did not look for the cause.

## Answers

Times are in ms, and count from when a query was due, so they include the load's lag in sending. "Fenced" queries are those for the SOA, or for a name in the midst of its update.

| Case | Version | All, p50 | All, p99 | Fenced, p99 | Lag in sending, p99 | Lost, % |
|---|---|--:|--:|--:|--:|--:|
| a | 0.2.0 | 0.27, 0.29, 1.1\* | 179, 180, 184\* | 221, 223, 235\* | 0.51, 0.52, 7.2\* | 0, 0, 0\* |
| a | 0.3.0 | 1.4\*, 0.39, 0.44 | 11\*, 2.4, 3.0 | 231\*, 206, 211 | 3.1\*, 0.34, 0.40 | 0\*, 0, 0 |
| b | 0.2.0 | 0.27, 0.28, 0.56\* | 182, 182, 184\* | 271, 273, 267\* | 0.53, 0.54, 1.9\* | 0, 0, 0\* |
| b | 0.3.0 | 0.61\*, 0.40, 0.44 | 91\*, 49, 101 | 241\*, 258, 251 | 0.99\*, 0.38, 0.38 | 0\*, 0, 0 |
| c | 0.2.0 | 0.23, 0.24, 0.23\* | 2.2, 2.4, 2.5\* | 4.5, 5.0, 4.9\* | 0.42, 0.40, 0.40\* | 0, 0, 0\* |
| c | 0.3.0 | 0.52\*, 0.42, 0.49 | 2.7\*, 2.3, 2.6 | 3.0\*, 2.6, 3.0 | 0.48\*, 0.43, 0.47 | 0\*, 0, 0 |
| g | 0.2.0 | 0.22, 0.23, 0.22 | 159, 159, 159 | 315, 319, 319 | 0.47, 0.49, 0.55 | 0, 0, 0 |
| g | 0.3.0 | 0.43, 0.41, 0.44 | 80, 2.0, 2.2 | 325, 306, 327 | 0.41, 0.47, 0.47 | 0, 0, 0 |
| h | 0.3.0 | 0.40, 4.8\*, 0.41 | 6.8, 35\*, 66 | 239, 342\*, 241 | 0.38, 15\*, 0.35 | 0.001, 0.013\*, 0.003 |
| i | 0.3.0 | 1.9, 35\*, 2.3 | 4.7, 191\*, 4.1 | 159, 346\*, 159 | 0.99, 73\*, 1.0 | 0, 1.4\*, 0 |

The next table leaves out queries for a name in the midst of its update.

| Case | Version | Referral, p50 | p99 | DS, p50 | p99 | Denial, p50 | p99 | Denials over 5 ms, % | SOA, p50 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| a | 0.3.0 | 1.3\*, 0.39, 0.44 | 7.4\*, 1.3, 1.6 | 1.3\*, 0.39, 0.44 | 8.2\*, 1.3, 1.8 | 1.4\*, 0.40, 0.44 | 36\*, 32, 38 | 5.0\*, 1.2, 1.3 | 1.3\*, 0.39, 0.45 |
| b | 0.3.0 | 0.61\*, 0.40, 0.44 | 3.0\*, 1.3, 1.6 | 0.62\*, 0.40, 0.44 | 46\*, 2.4, 85 | 0.63\*, 0.40, 0.45 | 123\*, 99, 129 | 3.7\*, 2.9, 5.8 | 0.61\*, 0.39, 0.44 |
| c | 0.3.0 | 0.51\*, 0.42, 0.48 | 1.7\*, 1.4, 1.6 | 0.51\*, 0.43, 0.49 | 2.8\*, 2.4, 2.5 | 0.54\*, 0.44, 0.51 | 3.3\*, 2.8, 3.1 | 0.12\*, 0.02, 0.05 | 0.54\*, 0.43, 0.50 |
| g | 0.3.0 | 0.43, 0.41, 0.44 | 1.8, 1.5, 1.8 | 0.43, 0.41, 0.44 | 25, 1.6, 1.7 | 0.44, 0.41, 0.45 | 122, 1.9, 2.1 | 3.6, 0.62, 0.46 | 0.42, 0.41, 0.44 |
| h | 0.3.0 | 0.40, 4.8\*, 0.41 | 1.4, 30\*, 1.4 | 0.41, 4.8\*, 0.41 | 2.5, 29\*, 38 | 0.40, 4.8\*, 0.41 | 75, 36\*, 116 | 1.9, 49\*, 3.5 | 0.41, 5.3\*, 0.40 |
| i | 0.3.0 | 1.9, 35\*, 2.3 | 3.7, 188\*, 4.0 | 1.9, 35\*, 2.3 | 4.0, 187\*, 4.0 | 1.9, 35\*, 2.3 | 57, 190\*, 4.0 | 1.5, 100\*, 0.30 | 1.9, 35\*, 2.3 |

The last comparison could not say why a referral took over 1 ms in case a. Here it does so only in the run that lost a fifth of its CPU time, and takes 0.4 ms in the quiet ones, so the host explains most of that.

## The first version, Knot and NSD

A second machine of the same kind ran `6fc5fd87` in turn with `6dc0466`, the first version that worked, which has no `--delays`. To save time, both were built with `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`. A release of 0.3.0 has one unit, so this may slow it.
Neither had `--clock`.

    B="target/release/septet-lab bench --seed $SEED --size 20000 --registrars 400 --qps 100 --seconds 6"
    $B --updates 300                  # j
    $B --updates 3000                 # k
    $B --updates 300 --delay-ms 25    # l
    peers/compare DIR --size 100000 --updates 300 --rates 120000 --runs 1    # 0.3.0 only, once in each round

| Case | Version | Stolen, % | Median, ms | p99, ms | Slowest, ms | Saved a second | Replicas' CPU, s |
|---|---|--:|--:|--:|--:|--:|--:|
| j | 6dc0466 | 3.7, 3.3, 0.25 | 27\*, 33\*, 25 | 67\*, 109\*, 65 | 100\*, 146\*, 100 | 299\*, 299\*, 299 | 31\*, 31\*, 31 |
| j | 0.3.0 | 9.7, 0.41, 0.95 | 32\*, 20, 22 | 212\*, 37, 63 | 240\*, 43, 95 | 299\*, 299, 299 | 27\*, 29, 30 |
| k | 6dc0466 | 2.0, 1.1, 9.4 | 44\*, 45\*, 76\* | 152\*, 183\*, 349\* | 219\*, 242\*, 403\* | 2,984\*, 2,981\*, 2,918\* | 69\*, 67\*, 66\* |
| k | 0.3.0 | 0.03, 0.06, 11 | 61, 62, 84\* | 96, 99, 435\* | 117, 116, 514\* | 2,980, 2,981, 2,870\* | 35, 36, 42\* |
| l | 6dc0466 | 2.3, 0.22, 1.1 | 238\*, 230, 230\* | 299\*, 283, 281\* | 315\*, 313, 302\* | 289\*, 288, 288\* | 17\*, 15, 15\* |
| l | 0.3.0 | 0.03, 0.15, 0.47 | 130, 131, 131 | 149, 148, 147 | 154, 156, 152 | 293, 294, 293 | 21, 22, 22 |

Every update was saved and none was missing, and no answer was wrong or lost. `6dc0466` gave one stale answer in each of the first and third runs of case j, and 0.3.0 gave none.
Most runs of `6dc0466` have a star. Case j shows no clear difference, and its p99 for 0.3.0 is worse than in case c, which had 20 registrars and another build.

Under 0.4% of the CPU time was stolen during `peers/compare`. Every server answered all 120,000 queries a second, and no answer was found wrong or marked.

| Server | Thousands of answers per CPU-second | p99, ms | Memory, GB |
|---|--:|--:|--:|
| A replica | 71, 71, 66 | 7.24, 7.34, 7.57 | 0.46 after signing |
| A replica that does not linger | 72, 72, 69 | 7.24, 7.37, 7.47 | 0.19 after a restart |
| A mirror | 109, 103, 105 | 7.70, 8.16, 7.86 | 0.12 |
| Knot 3.2.6 | 68, 64, 62 | 1.15, 0.99, 1.24 | 0.14 |
| NSD 4.6.1 | 63, 62, 58 | 1.49, 1.60, 1.70 | 0.34 |
| A bare UDP echo | 101, 95, 95 | 1.27, 1.15, 1.13 | |

[In 0.1.0](earlier-figures.md#queries), with 500,000 delegations, the p99 was 3.0 ms at a replica and 5.9 ms at a mirror. We did not look for the cause of the rise.

## The targets

"Not measured" means not in these runs. [where-the-time-goes.md](where-the-time-goes.md) has the runs on seven machines, and other files have simulated figures for some of those rows. No run had secondaries attached, which the targets for answers ask for.

| Updates on the map, in ms | Aim | Measured | |
|---|--:|--:|---|
| The median | 305 | 348\*, 318, 320 | Missed |
| The p99 | 375 | 439\*, 404, 373 | Missed in two runs of three |
| The p99 once any two sites are gone | 600 | Case h does not separate it from the crash | Not measured |
| The slowest as they crash | 1,100 | 887, 1,008\*, 883 | Met for one pair, which does not include the chair |
| The p99 over a minute of any attack | 1,200 | 1,708, 1,411, 1,547, over 15 s of one attack | Missed over that time |
| The slowest beside any two hostile sites; at a handover | 1,800; 2,000, both simulated | 1,874, 1,553, 1,694 on real processes | The first is missed in one run; the second is not measured |
| A query's wait after the third acknowledgment | 100; 200 with algorithm 13 | | Not measured |
| The p99 with no delay | 20 | 30\*, 28, 28 | Missed |
| Slow disks, 1% loss, a cut link, seven machines, and registrars in other cities | 2,000 | | Not measured |

| Answers on the map, in ms | Aim | Measured | |
|---|--:|--:|---|
| A referral, p50; p99 | 0.3; 1 | 1.3\*, 0.39, 0.44; 7.4\*, 1.3, 1.6 | Missed |
| A DS, p50; p99 | 0.3; 1 | 1.3\*, 0.39, 0.44; 8.2\*, 1.3, 1.8 | Missed |
| A referral at a site with 120,000 queries a second | 0.8; 3 | 1.9, 35\*, 2.3; 3.7, 188\*, 4.0 | Missed |
| The same at a mirror | 0.8; 3 | | Not measured on the map. With no delay, the p99 of all queries was about 8 |
| Denials that wait over 5 ms, % | Under 1 | 5.0\*, 1.2, 1.3 | Missed |
| The SOA, p50 | 0.3 | 1.3\*, 0.39, 0.45 | Missed |
| With no outside clock, p50 | The fourth round trip and 10 | | Not measured |
| A guard's denial, p50 | The third round trip and 5 | | Not measured |
| A mirror's answers per CPU-second, to Knot's | 1.5; 2 at 4 million names | 1.60, 1.61, 1.69 with 100,000 names | The first is met, without a timekeeper; the second is not measured |

| Cost | Aim | Measured | |
|---|--:|--:|---|
| A replica's CPU for an update at 3,000 a second, to that of 0.2.0's quiet run | 0.4 | 0.98 to 1.08 | Missed |
| The same at 10,000 a second, with 1,000 registrars and not 3,000 | 0.4 | 1.07 to 1.10 | Missed |
| The same with algorithm 13 | 0.5 | | Not measured |
| Its serial part | 5 µs | | Not measured |
| A replica's cores at 300 a second, between near sites; on the map | 0.3; 0.3 | 0.72 to 0.87; 0.68 to 0.93, both with queries | Missed |
| The highest rate with a p99 of 250 ms | 25,000 a second | At least 3,000, and under 20,000 | Missed |
| Written to disk for an update | 1 kB | | Not measured |
| Ten minutes of 10,000 a second from one registrar; a race of 30,000 a second; five times the best rate; a site that returns; a cluster that heals | | | Not measured |
