# Earlier figures

These stood in the manual until the code had changed too much. [docs/performance.md](../docs/performance.md) has the present ones.

## A registry's full load

These are three alternating runs too. *Before* is `91a8ce8`, which lacks [the fixes of the known bugs](cost-of-the-fixes.md).

It was run at the earlier `112871e`, for four minutes and not twenty: 4 million delegations, 120,000 queries a second at each site, and 300 updates a second.
Two sites are hostile, every replica is replaced twice, and one is killed.

    septet-lab larkspur --seconds 240 --scale 1

| | Before | After | Aim |
|---|--:|--:|---|
| From send to third acknowledgment, p99, ms | 74, 106, 70 | 82, 75, 77 | under 100 |
| The slowest update, ms | 268, 252, 228 | 285, 275, 275 | 2,000 |
| Updates lost, of 72,000; answers wrong, stale, marked or refused | none | none | none |
| Queries lost, % | 0.005, 0.049, 0 | 0, 0, 0 | under 0.1 |
| Queries' p99, ms | 32, 80, 4.1 | 17, 11, 12 | under 2: **missed** |
| A replica's peak memory, GB | 1.84, 1.85, 1.84 | 1.91, 1.88, 1.94 | 2.1 |
| Replicas' CPU, s | 2,422, 2,353, 2,305 | 2,462, 2,420, 2,425 | |
| From nothing to a signed zone, s | 179, 144, 148 | 170, 149, 153 | 300 |

The whole twenty minutes ran once at `46861b7`, on 26 cores of another machine, with `septet-lab larkspur --scale 1`. There is no run of `91a8ce8` beside it.

| | Measured | Aim |
|---|---|---|
| From send to third acknowledgment, p99 | 55 ms | under 100 ms |
| The slowest update | 484 ms | 2 s |
| Updates lost, of 360,000; answers wrong, stale, marked or refused | none | none |
| Queries lost, of 720 million | none | under 0.1% |
| Queries' p99 | 5.0 ms | under 2 ms: **missed** |
| A replica's peak memory | 2.14 GB | 2.1 GB: **missed** |
| From nothing to a signed zone | 109 s | 300 s |

## Before those

None of these was measured again after those fixes. Where they count marked answers, a site would now refuse.

All are of commit `f29949c`, on 32-core virtual machines that ran all seven sites and the load, unless they say otherwise. Their hosts
had other tenants. Each link gives the command, the worse runs and those of earlier commits.

**A registry's full load**: `septet-lab larkspur`. For twenty minutes, 4 million delegations, 120,000 queries a second
at each site and 300 updates a second. Two sites are hostile, every replica is replaced twice, and one is killed.
One run, on a Xeon; three of earlier commits had a p99 of 51 to 73 ms ([more](larkspur.md)).

| | Measured | Aim |
|---|---|---|
| From send to third acknowledgment, p99 | 74 ms | under 100 ms |
| The slowest update | 415 ms | 2 s |
| The worst registrar's p99 | 259 ms | |
| Updates lost; answers wrong, stale or marked | none of 360,000; none | none |
| Queries' p99 | 1.33 ms | under 2 ms |
| That of those that may wait at a fence | 7.31 ms | |
| Queries lost | none of 720 million | under 0.1% |
| From nothing to a signed zone | 135 s | 300 s |

![Time to save an update, over the twenty minutes](../docs/larkspur/update-time.svg)

**Beside the peers**, in turns, with 4 million delegations on a Xeon: `peers/compare DIR` ([more](query-crew.md)).
The last row is from `septet-lab recovery` ([more](recovery-speed.md)).

| | Septet | Knot 3.2 | NSD 4.6 | Aim |
|---|--:|--:|--:|---|
| Thousands of answers per CPU-second, at 120,000 a second | 167 to 175 | 86 to 91 | 61 to 69 | twice Knot: missed, at 1.98 |
| The same flat out, where a bare UDP echo gives 231 to 278 | 180 to 230 | 87 to 115 | 87 to 101 | missed, at 1.85 |
| Memory | 1.83 GB; 2.03 at its peak under the full load | 5.3 GB | 8.6 GB | 2.1 GB |
| From a start to the first answer | 2.0 to 2.2 s; 8.5 s under the full load | 127 s | 198 s | 10 s |
| From an empty disk to the first answer | 6.3 to 6.6 s, two sources lying | 42 s | | half of Knot's |

Larger zones were measured only at earlier commits: [a recovery of 6 GB](recovery-speed.md#six-gigabytes), and
[answers](query-crew.md#growth) and [updates](update-speed.md#more-delegations) at some 20 million delegations.

**Updates**, at commit `76d6b2b`, in three alternating runs of 8 to 15 s on 32 cores of an EPYC without AVX-512, with 400 registrars ([more](update-batches.md)).

| | Each run | At `0b12a65` | Aim |
|---|--:|--:|---|
| p99 at 300 a second, ms | 25, 32, 26 | 42, 42, 40 | 25 |
| p99 in the first 15 s of Larkspur's two hostile sites, beside its queries, ms | 175, 160, 159 | 253, 250, 307 | |
| p99 at 3,000 a second, ms | 105, 105, 103 | 88, 64, 73 | |
| A replica's CPU for an update at 3,000 a second, µs | 437, 450, 418 | 673, 621, 633 | a third: missed |
| A replica's cores at 300 a second | 0.90, 0.91, 0.91 | 0.69, 0.70, 0.64 | half: missed |

**Earlier**, at commit `44f5883`, in runs of 10 s on 16 or 32 cores of an EPYC: `experiments/update-speed/brief`. The rows with a star are of
`ff8fbd6`. Every update was saved, and no answer was wrong, stale or marked ([more](update-path-measured.md)).

| | p99 of each run, ms | At `0b12a65` | Aim |
|---|--:|--:|---|
| 300 a second | 59, 41, 44 | 72, 72, 62 | under 100 ms |
| The same in the first 10 s of Larkspur's two hostile sites | 170, 158, 185 | 336, 297, 288 | |
| The same in the first 10 s of two that run `slow-fence` | 196, 184, 190 | 415, 406, 417 | |
| 300 a second, 25 ms between sites | 190, 186, 186 | 238, 243, 237 | 190 ms |
| 5,000 a second | 243, 173, 193 | 82, 120, 138 | sustained |
| 5,000 a second from one registrar\* | 356, 167, 160 | not sustained | sustained |
| 300 a second, while one registrar moves 30,000 names\* | 56, 55, 58 | 97, 89, 89 | twice the usual 39 |
| The same beside the worst of eight hostile registrars | 74, 72, 74; on 16 cores\* 123, 125, 91 | | the same: missed on 16 cores |

| Two sites attack 3,000 updates a second, 25 ms apart | The slowest of each run, ms | Aim |
|---|--:|---|
| `stuff` | 499, 490, 474 | 800 ms |
| `starve` | 272, 246, 259 | the same |
| `grind,slow-fence` | 854, 902, 871 | the same: missed |

**Longer runs**, at `f29949c`, before the update path was rewritten, on an EPYC ([more](update-speed.md), [on separate machines](separate-machines.md),
[fairness](fairness.md)): `experiments/update-speed/run SUITE FILE`.

| | p99 of each run, ms | Aim |
|---|--:|---|
| 300 a second, on a million names | 42, 41, 42 | under 100 ms |
| The same at the baseline, `6dc0466`, the first whole version | 163, 276, 333 | |
| 300 a second, 25 ms between sites | 230, 232, 232 | under 400 ms |
| The same on seven machines of 4 cores | 354 | the same |
| The same with two of them down | 368; 507 to 1,113 if the two are cut off or have bad disks | missed under those |
| 5,000 a second, for a minute, on a Xeon | 127 | sustained |
| 300 a second, while one registrar moves 100,000 names | 63, 60; on a Xeon 61 | twice the usual 40 |
| The same beside 10,000 mostly refused attempts a second | 478, 445, 457 | the same: missed |

On the Xeon, of 20,000 updates a second it saves 4,967 and tells the rest to come again, and the queries' p99 is then 321 ms.

**Under attack**, also at `f29949c`, from its first moment, at 25 ms between sites: three runs at 300 updates a second, each on 8 cores of a Xeon, and one
at 3,000 a second, on an EPYC's 32. Every update was saved, no answer was wrong or stale, and one run had 27 marked. **3,000 a second
needs those cores**: on half as many, an earlier commit broke the 2 s even with no attack ([more](slow-leaders.md)).

| Two sites run | p99, ms | Max, ms | Saved a second | p99 after 30 s, ms | At 3,000 a second: max, ms | Saved a second |
|---|--:|--:|--:|--:|--:|--:|
| nothing | 251 to 260 | 330 | 99.5% | 257 to 266 | 346 | 99.3% |
| `silent` | 274 to 288 | 335 | 99.5% | 256 to 271 | 411 | 99.3% |
| `slow-leader` | 559 to 635 | 864 | 99.5% | 254 to 274 | 1,082 | 99.3% |
| `withhold` | 626 to 937 | 1,213 | 99.6% | 245 to 256 | 1,484 | 99.3% |
| `revoke` | 301 to 318 | 428 | 99.6% | 238 to 254 | 449 | 99.4% |
| `censor` | 358 to 456 | 681 | 99.6% | 250 to 424 | 834 | 99.4% |
| `equivocate` | 462 to 495 | 740 | 99.6% | 346 to 550 | 670 | 99.0% |
| `bad-shares` | 245 to 263 | 341 | 99.6% | 245 to 276 | 336 | 99.3% |
| `bad-dealing`, with recovery | 258 to 298 | 402 | 99.6% | 257 to 317 | 461 | 99.4% |
| `slow-fence` | 390 to 399 | 622 | 99.5% | 343 to 364 | 719 | 99.4% |
| `forge-referral` | 246 to 263 | 319 | 99.6% | 246 to 274 | 372 | 99.3% |
| `replay` | 241 to 256 | 322 | 99.6% | 241 to 257 | 442 | 99.3% |
| `false-ack` | 264 to 271 | 308 | 99.6% | 262 to 271 | 376 | 99.4% |
| `bad-chunks`, with recovery | 270 to 290 | 389 | 99.5% | 262 to 305 | 453 | 99.4% |
| `flood` | 468 to 562 | 935 | 99.5% | 253 to 311 | 1,234 | 99.3% |
| `withhold,flood` | 796 to 1,023 | 1,530 | 99.5% | 263 to 556 | 1,323 | 99.3% |
| `withhold,slow-fence` | 654 to 1,086 | 1,500 | 99.5% | 349 to 455 | 1,588 | 99.3% |

## Updates under faults and attacks, with small blocks

Times are in ms. The simulator's are the worst that [a searching attacker](searching-attacker.md) found in 41 core-hours, at three commits.
The machines' are of [one run each](separate-machines.md#between-continents), on seven machines with the delays of `world.csv`, from Washington,
at 300 updates a second with rolling recovery. Their TCP used BBR, except where CUBIC is named. Their first four rows are of commit cc62793, and the rest of dbf4f22.

| | Simulator, D = 25 | D = 100 | The map | Seven machines on the map |
|---|--:|--:|--:|--:|
| No fault, p99 | 180 | 626 | 784 | 783 |
| The same while names keep coming and going | 203 | 727 | 927 | 954 |
| Slowest under attack | 791; 873 when idle | 1,940 | 2,651 | 1,839 |
| The same at a handover | 729 | 2,032 | 2,792 | 1,752 |
| Slowest with two sites killed | | 923 | 1,515 | 2,259 and 2,375; CUBIC 1,541 |
| Slowest with two cut off | | | | 1,896 |
| Slowest with two slow disks | | 1,153 | 1,698 | 2,285 and 1,792 |
| With 1% packet loss, slowest | | 4,287 | 2,005 | 1,551 |
| The same with packets of 1,500 bytes, and not 60,000 | | | | 3,238; CUBIC 42,906 |

The machines met only the lab's fixed attacks, and in all rows but the first their registrars kept adding and deleting eight names. The simulator's rows for faults
are single runs. It charges four delays for every lost packet, and has no [congestion control](congestion-control.md), which can delay a block for longer than the slack.
**On that map, whose longest delay is 164 ms, the 2 s hold with no fault. With two sites down they held with CUBIC and not with BBR. They did not always hold with two slow disks,
and in the simulator not under the worst attack.**

## With large blocks, before the first release

### Updates

These are three alternating runs of each commit, with new seeds, on 32 virtual cores of an EPYC without AVX-512 IFMA. It ran nothing but the seven sites and the load.
*Before* is `9c93cd50`, and *now* is `9de60ba4`. The CPU time is that of all seven replicas.

    septet-lab bench --registrars 400 --seconds 10 OPTIONS

| Options | Updates' p99, ms: before | Now | CPU, s: before | Now |
|---|--:|--:|--:|--:|
| `--size 20000 --updates 300 --qps 100` | 31, 26, 25 | 26, 23, 25 | 72, 64, 64 | 44, 43, 44 |
| `--size 50000 --updates 3000 --qps 100` | 109, 105, 99 | 100, 94, 90 | 99, 92, 88 | 63, 61, 59 |
| `--size 20000 --updates 300 --delay-ms 25` | 177, 179, 178 | 172, 171, 172 | 31, 30, 30 | 25, 23, 24 |

Every update was saved, and no query was lost or answered wrongly. Offered 18,000 a second for 15 s on 500,000 names, that machine saved 14,100 to 15,100 a second.

**In an overload**, on a like machine shortly before `88234a40`, with one run each. A probe asked for referrals meanwhile, and no answer was wrong.

    septet-lab bench --refresh off --qps 10 OPTIONS

| Options | Saved a second, in the second half | Referrals' p99, ms |
|---|--:|--:|
| `--size 1000000 --registrars 400 --seconds 60 --updates 18000` | 13,100 | 4 |
| `--size 50000 --registrars 100 --seconds 8 --updates 26000` | 15,200 | 118 |
| `--size 50000 --registrars 100 --seconds 12 --updates 40000` | 12,400 | 10 |
| `--size 100000 --registrars 400 --seconds 8 --updates 45000` | 15,000 | 115 |
| `--size 50000 --registrars 100 --seconds 12 --updates 95000` | 9,100 | 43 |

**Between continents**, with the lab's delays and no real TCP over distance, at `4daf2342` on a like machine:

    septet-lab bench --registrars 400 --size 200000 --qps 100 --updates 10000 --delays deploy/world.csv --seconds 15 --kill-at 7 --kill-at 7

| Two sites are killed at 10,000 updates a second | Three runs |
|---|--:|
| Updates' p99, ms | 1,072, 1,096, 1,108 |
| The slowest, ms | 1,212, 1,220, 1,270 |
| Updates unsaved or missing; wrong answers | none |
| Queries lost, % | 0.045, 0.101, 0.011 |

### A registry's full load

Four minutes of 4 million delegations, 120,000 queries a second at each site, and 300 updates a second, all on 32 cores of an EPYC without IFMA.
Two sites are hostile, every replica is replaced twice, and one is killed. Each commit ran once, and the host took more time from the first.

    septet-lab larkspur --seconds 240 --scale 1

| | `9c93cd50` | `dc4adf3e` | Aim |
|---|--:|--:|---|
| Updates' median, ms | 28 | 19 | |
| Their p99, ms | 97 | 125 | 50: **missed** |
| The same after the first 30 s | 87 | 62 | |
| Updates unsaved; wrong answers | none | none | none |
| Queries lost, % | 0.008 | 0.021 | under 0.1 |
| Queries' p99, ms | 59 | 37 | |
| Idle cores | 7.0 | 9.2 | 8 |

Three more runs shortly before `dc4adf3e` had a p99 of 97, 110 and 161 ms. [One cause of the tail](larkspur.md#where-the-tail-of-a-four-minute-run-comes-from) has been removed since, and the run was not repeated.

### Guards and mirrors

These are from a busy EPYC, where a bare UDP echo gave only 70,000 to 130,000 answers per CPU-second. The journal has the methods for [guards](guard-speed.md) and [mirrors](mirror-speed.md).

| | Measured | Aim |
|---|---|---|
| A guard's answers per CPU-second, at 20,000 and at 35,000 a second | 25,000 and 30,000, with a median of 3 to 4 ms | 50,000: **missed** |
| A mirror's, at 30,000 a second and 300 updates a second | 51,000: 1.8 times a replica's, 1.3 times Knot's and 1.4 times NSD's | 90% of a replica's. Twice Knot's: **missed** |
| What a mirror adds to a referral, at 20,000 a second | 0.6 to 1 ms at the median, and 2 to 11 ms at the p99 | under 1 ms: **missed** |
| The cores of a replica with 100 mirrors that get no queries | 1.1 to 1.3, against 0.6 with none | under 2 |
| The updates' p99 with those mirrors on the same machine | 45 to 156 ms, against 38 to 137 | within 10%: not shown |
| A flooded site's answers on the map, with updates against without | 83% | 90%: **missed** |

## The manual before 0.3.0

This was docs/performance.md until [0.3.0 was measured](figures-of-0-3-0.md). Its "current design" is that of commit `c21d28ca`.

Only [the first section](#with-the-stable-leader) is of the current design. **Every other figure was measured on 0.1.0 or a commit before it, and not since.**
[The list of targets](targets.md) says which aims 0.1.0 met, and [sizing.md](../docs/sizing.md) what a site needs.

Except under [Seven machines](#seven-machines), all seven sites and the load shared one virtual machine that ran nothing else. It had 32 EPYC cores **without AVX-512 IFMA**, 128 GB and one disk.
Each run had a release build, default settings and checked answers. An update's time counts from when it was due until its third acknowledgment.
The older figures for queries are those of sites that are [never paused](../docs/site.md#paused-machines). At others, each answer also waits for a round trip between sites.
A cell lists every run. No answer was wrong or stale, and no saved update was missing. Unless a row says otherwise, every update was saved and no query was lost.
Of the figures of 0.1.0, the full load and the cases `300`, `3000`, `signing` and `kill` ran on its final code, commit `f33bbf6e`. Unless stated, the others ran shortly before it, on commits since `f608172a`.
A star, after a figure or set apart for a whole cell, marks runs during or around which the host held back the machine's cores, for 1 to 4% of their time on average. For the other older figures that was under 0.4%.

### With the stable leader

These runs are of commit `c21d28ca`. They had 20 registrars in Washington, and the sites' witnesses shared the one disk. Between continents, the lab adds the round trips of [world.csv](../deploy/world.csv).
**The host was busy,** and held back the machine's cores for 5 to 6% of their time, and for 1 to 7% in the runs of 0.2.0. Each row changes this command as it says:

    septet-lab bench --size 20000 --delays deploy/world.csv --clock timekeeper --updates 300 --qps 1000 --seconds 10

| Updates | Median, ms | p99, ms | Slowest, ms | p99 in 0.2.0, ms |
|---|--:|--:|--:|--:|
| `--seconds 30 --refresh 105s` | 348, 335, 336 | 465, 452, 469 | 645, 641, 635 | 738, 737, 722 |
| `--algorithm 13` | 415, 420, 419 | 436, 442, 436 | 477, 485, 444 | 726, 700, 698 |
| `--seconds 15 --hostile 2=grind --hostile 6=grind`, the chair and its deputy | 436, 438, 437 | 1,602, 1,631, 1,722 | 1,767, 1,798, 1,887 | 1,316 |
| `--seconds 12`, without `--delays` | 21, 22, 22 | 32, 35, 31 | 58, 41, 37 | 36, 33, 29 |

| With `--size 200000 --qps 0`, and without `--delays` | Saved a second | Median, ms | p99, ms | A replica's CPU for an update, µs |
|---|--:|--:|--:|--:|
| `--updates 3000 --registrars 3000 --seconds 8` | 2,981, 2,977, 2,975 | 83, 76, 86 | 128, 115, 129 | 355, 338, 358 |
| `--updates 20000 --registrars 400 --seconds 6` | 16,058, 15,184, 14,710 | 248, 289, 365 | 4,755, 5,173, 5,613 | 217, 224, 232 |

With the delays, 3,000 registrars and 10,000 updates a second, **8 to 9% of the updates were not saved** within 10 s, and 7 to 8% in 0.2.0. The cause is not known, and may lie in the lab.

| Answers, except for a name that is changing | A referral's median, ms | Its p99, ms | Denials over 5 ms, % |
|---|--:|--:|--:|
| `--seconds 30 --refresh 105s` | 1.4, 1.0, 1.1 | 9.0, 6.1, 7.5 | 6.9, 2.6, 4.1 |
| `--algorithm 13` | 0.49, 0.58, 0.58 | 1.8, 3.4, 2.8 | 4.7, 5.3, 0.4 |
| `--qps 120000 --asked 1` † | 2.0, 2.0, 1.9 | 3.9, 4.3, 4.1 | 5.3, 6.3, 6.2 |
| The same with `--mirrors 1` † | 2.8, 2.9, 2.9 | 5.3, 5.5, 5.7 | 6.8, 8.3, 8.0 |
| `--clock peers --asked 1`, which asks Dallas † | 150, 149, 150 | 154, 154, 154 | 100, 100, 100 |

† These rows are [of commit `3b3787d3`](figures-with-early-fences.md), whose leaders took turns, on a quiet host.

**The aims for the run of 30 s are missed.** They are a median of 305 ms and a p99 of 375 ms for an update, and a p99 of 1 ms for a referral. In that run a replica uses 0.9 cores, which is 2.9 times as much as in 0.2.0.
[The journal](figures-with-the-stable-leader.md) has the other kinds of answer, the CPU times and each target.

### Updates

From here on, all figures are of 0.1.0 or earlier.

    experiments/figures/run target/release CASE...

[That script](../experiments/figures/run) has the options of `septet-lab bench` for each case. It uses 400 registrars of uneven size, and a new seed for each run.
On one machine the sites have `never_paused = true`. `--clock timekeeper` and `--clock peers` give them [the ways of real sites](../docs/site.md#paused-machines), and `--home SITE` puts the registrars beside another site than site 2.
`9c93cd50` is the last commit before the update path was rebuilt, and `6dc0466` the first version that worked. The CPU time is that of all seven replicas, in 10 s of load.

| Case | | 0.1.0 | `9c93cd50` | `6dc0466` |
|---|---|--:|--:|--:|
| `300` a second | Median, ms | 15, 15, 18 \* | 15, 14, 15 | 23, 24, 25 |
| | p99, ms | 24, 24, 65 \* | 27, 28, 28 | 57, 67, 60 |
| | CPU, s | 46, 44, 52 \* | 69, 65, 67 | 47, 50, 53 |
| `3000` a second | Median, ms | 64, 62, 70 \* | 67, 65, 67 | 39 |
| | p99, ms | 103, 98, 122 \* | 104, 100, 101 | 142 |
| | CPU, s | 64, 61, 67 \* | 94, 88, 91 | 110 |
| `25ms` one way, 300 a second | p99, ms | 173, 172, 172 | 178, 176, 176 | 269, 280, 284 |
| | CPU, s | 22, 21, 21 | 27, 26, 26 | 24, 26, 26 |
| `signing` 300,000 new names | Time, s | 10.3, 13.9, 11.5 \* | 14.0, 12.8, 13.0 | |
| | CPU, s | 224, 255, 231 \* | 352, 321, 330 | |
| A `script` of 10,000, with `update --parallel` | Time, s | 0.90, 0.92, 0.99 | | |

The starred runs did not alternate with those of the older commits. [Those that did](targets.md#in-turn-with-9c93cd50) had a p99 of 23 ms at 300 a second, and took 0.64 of the CPU of `9c93cd50` at both rates.
With `--algorithm 13`, the case `3000` takes 1.14 to 1.18 times the CPU of algorithm 15, and `signing` 1.4 times.

#### Between continents

These cases have the round trips of [world.csv](../deploy/world.csv), and the registrars are in Washington. The lab adds the delays. Real TCP over such distances [is slower](#seven-machines).

| Case | Median, ms | p99, ms | Slowest, ms |
|---|--:|--:|--:|
| `map-300`, for 20 s | 573, 572, 574 | 685, 684, 682 | 759, 743, 745 |
| The same at `9c93cd50` | 601, 603, 603 | 778, 780, 779 | 791, 797, 791 |
| `map-3000`, for 20 s | 599 | 760 | 843 |
| `map-10000`, for a minute | 667, 659 | 890, 875 | 1,009, 1,090 |
| The same on the final code of 0.1.0. The first run broke the 2 s, and lost 0.09% of queries | 858, 692 \* | **4,088**, 965 \* | **5,967**, 1,401 \* |
| `kill`: two sites die at 10,000 a second. 0.01 to 0.14% of queries were lost | 707\*, 681, 687 | 1,110\*, 1,098, 1,114 | 1,225\*, 1,171, 1,254 |
| `bulk`: one key moved a million names, at 11,100 a second. Others' updates | 624 | 756 | 854 |

The run that took 6 s was not diagnosed. Its host was busy, but so was that of the second, which was made because of it.

In `race`, sites are 100 ms apart, and 200 registrars make 10,000 attempts a second on the same names. All 100,000 attempts got a verdict, the last within 0.6 s of the load's end.
The slowest of the other updates took 706, 719 and 698 ms. At `9c93cd50` their median was 4.5 s, and 18% of the attempts got no verdict.

#### The highest rate, and overload

| No delay, a million names, for a minute | Saved a second | Median, ms | p99, ms | A replica's CPU for an update, µs |
|---|--:|--:|--:|--:|
| `"peak --updates 10000"` | 9,990 | 111 | 151 | 244 |
| `peak`, which offers 18,000 | 11,570 | 910 | 25% were not saved in 10 s | 292 |
| `"peak --refresh off"` | 11,450 | 980 | 26% were not saved in 10 s | 296 |

On 100,000 names, `overload` offered 40,000 and 90,000 a second for 8 s. In the second half the cluster saved 14,570 and 12,310 a second.
In these four overloaded runs, 0.05 to 0.34% of queries were lost or refused, and their p99 was 350 to 390 ms. [Bug 392](../docs/known-issues.md#too-little-cpu-memory-or-bandwidth) describes what users see then.

### Seven machines

Each site had a virtual machine of 8 EPYC cores with AVX-512 IFMA and 32 GB, on shared hosts whose speeds differed by a factor of three. Their traffic went through tunnels, which took about one of those cores.
The links used BBR, and had the round trips of [world.csv](../deploy/world.csv) and no added loss. 400 registrars were spread over four more machines in Washington, and the times are those of the worst of the four.
Each figure is from one run. Unless stated otherwise, the zone had 21 million delegations, packets had up to 60,000 bytes, and the build was an optimized one of `f33bbf6e` or of a commit with the same path for updates.
[The journal](the-peak.md) has the causes of the misses, and [sizing.md](../docs/sizing.md) what follows for a site.

    TIMING="--delays $PWD/deploy/world.csv" experiments/machines/found DIR SIZE HOST...    # then copy DIR to each machine
    experiments/machines/join DIR N NETWORK && septet site run --dir DIR/site-N            # at site N
    cd DIR && septet cluster-file --genesis genesis.json                                   # at load machine K
    septet-lab bench --cluster . --size SIZE --registrars 400 --part K/4 --begin-at TIME --updates 10000 --seconds 60

In the runs of the next three tables every update was saved, none was missing afterwards, and no answer of an honest site was wrong, stale or marked.

**10,000 updates a second between continents.** In the first two rows each replica was replaced every five minutes.

| Times in ms | Median | p99 | Slowest | Aim |
|---|--:|--:|--:|---|
| A minute, just after all sites have started | 668 | 942 | 1,125 | A p99 under 1 s |
| A second minute | 676 | 957 | 1,134 | The same |
| Frankfurt and London are killed after 20 of 40 s | 819 | 1,502 | 1,750 | 2 s at most |
| Dallas and Washington are, while Frankfurt is benched | 943 | 1,871 | 2,045 | The same: **missed** |

With packets of 1,500 bytes and a million names, the slowest update of a peak's first seconds took 1.9 and 2.5 s, and the p99 was then 0.8 s.
One key moved a million names at 10,700 a second, where the aim is 10,000. The other registrars' p99 was 826 ms meanwhile.

**Under full load, for a minute.** Each site also answered 120,000 queries a second. They were made on its own machine, which took 1.7 of its cores.
Frankfurt and Sao Paulo were hostile, with `3=bad-shares,equivocate,false-ack,bad-chunks 7=censor,replay,slow-leader,bad-chunks`, and each replica was replaced every five minutes.

| Updates a second | Median, ms | p99, ms | Slowest, ms | Queries lost at the worst honest site |
|---|--:|--:|--:|--:|
| 10,000, three runs | 894, 957, 959 | 1,918, 2,065, 2,011 | 2,323, 2,372, 2,314 | None, 0.7%, none |
| 5,000, with both hostile leaders benched already | 731 | 993 | 1,321 | 0.4% |
| 300 for 75 s, with one cold recovery and no other | 629 | 1,080 | 1,275 | None |

**The aim of 2 s is missed at 10,000 a second.** On another set of machines, which were slower, the slowest update took 2.7 to 4.5 s with a million names.
The recoveries during the three runs fell mostly on the hostile sites.

**Ordinary faults,** with a million names, packets of 1,500 bytes, 10,000 queries a second at each site, and a recovery every 20 s. A pause or a cut lasted for 15 of 36 s. The aim is 2 s.

| Times in ms | 300 updates a second | 3,000 |
|---|--:|--:|
| The slowest update while Dallas and Washington are paused, and return | 1,598 | 1,806 |
| While Frankfurt and London are cut off, and return | 1,571 | 1,737 |
| The same for Tokyo and Sydney | | 1,111 |
| The p99 while every machine loses 1% of what it sends | 1,284 | 4,005: **missed** |

The sound sites lost no query. But one more run with Tokyo and Sydney gave no times, and in it a sound replica stood still for 1.7 s and lost that time's queries.

| Recovery | Measured | Aim |
|---|--:|---|
| A warm one, with no load | 8 s | 20 s |
| At an honest site, during or soon after 10,000 updates a second | 15 to 44 s | |
| A cold one in Sydney under the query load, from sources of which two lie | 53 s | 30 s: **missed** |
| From a start in Sydney with an empty data folder until it serves, with no load | 31 s | |
| From a restart of all sites until all serve, with the files in the page cache | 4 s; 18 s just after a peak | 8 s |

The rest of this section is from [shortly before `b27520f6`](seven-machines.md). With 20 million names and 300 updates a second, a warm recovery took 9 to 18 s under the query load.
It raised a site's memory by 11%, and wrote 1 to 4% of the zone. The aims are 20 s, 25% and 5%.
With no added delay and 2 million names, the cluster saved 13,500 of 20,000 updates a second, where the aim is 50,000.

**Mirrors** of one site, each on such a machine, with 2 million names and 300 updates a second. `septet-lab ask` made each one's queries on its own machine for 8 s, and took about half of its cores.

| Mirrors asked | Queries a second to each | Answers a second from the first | From the first four | From all |
|--:|--:|--:|--:|--:|
| 1 | 420,000 | 338,000 | | |
| 4 | 420,000 | 322,000 | 1,414,000 | |
| 16 | 420,000 | 328,000 | 1,415,000 | 5,330,000 |
| 16 | 200,000 | 200,000 | 800,000 | 3,200,000, with none lost |

A mirror's own cores limit it. The replica spent a quarter of a core and 7 MB a second on all sixteen. In the last row a query's median time was 16 to 52 ms, and 17 ms with one mirror asked alone.

### A registry's full load

This is four minutes of 4 million delegations, 120,000 queries a second at each site, and 300 updates a second, on the one machine.
Two sites are hostile, every replica is replaced twice, and one is killed. The load begins as soon as the zone has been signed.

    septet-lab larkspur --seconds 240 --scale 1 --seed SEED

| | 0.1.0 | `9c93cd50`, on a like machine\* |
|---|--:|--:|
| Updates' median, ms | 22\*, 19, 19 | 28 |
| Their p99, ms | 92\*, 71, 69 | 97 |
| The same after the first 30 s | 73\*, 59, 59 | 87 |
| The slowest, ms | 277\*, 227, 263 | |
| Queries lost, % | 0.3\*, 0, 0 | 0.008 |
| Queries' p99, ms | 149\*, 14, 17 | 59 |
| Idle cores | 7.9\*, 9.1, 9.1 | 7.0 |
| A replica's peak memory, MiB | 1,894\*, 1,840, 1,824 | |

**The aim of a p99 of 50 ms is missed.** The slowest updates come as the attack begins, when the hostile leaders get their turns back, and at the kill.

### Queries

The figures are thousands of answers per CPU-second, with the worst p99 of the three runs. Septet also saved 300 updates a second, and a replica's CPU time includes that work.
Knot and NSD served the same 500,000 delegations with no updates. `net.core.rmem_max` was 4 MiB.

    peers/compare DIR --size 500000 --updates 300 --rates 30000 120000

| | 30,000 queries a second | p99, ms | 120,000 a second | p99, ms | Memory, GB |
|---|--:|--:|--:|--:|--:|
| A replica | 28, 30, 29 | 2.7 | 73, 73, 71 | 3.0 | 0.62 after signing, 0.32 after a restart |
| A mirror | 57, 58, 58 | 4.5 | 104, 97, 99 | 5.9 | 0.26 |
| Knot | 42, 40, 41 | 0.7 | 64, 65, 63 | 0.9 | 0.67 |
| NSD | 41, 37, 37 | 0.7 | 58, 61, 58 | 1.0 | 1.14 |
| A bare UDP echo | 67, 62, 64 | 0.8 | 97, 98, 96 | 1.0 | |

**A guard** gives 38,000 to 41,000 answers per CPU-second in six runs of the case `guard`, which sends it 35,000 queries a second and no updates. That of `9c93cd50` gives 17,300.
But its median time is 1.4 to 1.8 ms against 0.9. With 300 updates a second it gives 29,000 to 37,000, and loses none of 120,000 queries a second:

    peers/builds target/release --ask guard --workers 4 --rates 20000 35000 70000 120000 --updates 300

**A hundred mirrors** of one site, which get no queries, raise its replica's use of cores from 0.5 to 1.05. The updates' p99 stays at 21 or 22 ms, also while ten mirrors start empty and one is frozen.
That is from three rounds of `experiments/mirrors/run target/release many`, with four sites.

[serial.md](../docs/serial.md) says how many denials wait, [serving.md](../docs/serving.md#the-first-seconds-of-an-outage) what an outage costs, and [sync.md](../docs/sync.md#how-long-it-takes) how long a reconcile takes.
The journal has [the time of each command](commands.md). The cost of each attack and the twenty-minute load were last measured on [older code](earlier-figures.md).

### Where the limits lie

- **The rate of updates is limited by CPU.** At the highest rate the machine is 87% busy, and an update costs each replica about 290 µs. The signatures, hashes and system calls that it cannot avoid are estimated at 45 µs with IFMA, so the code is about six times above that floor, in part because this processor lacks IFMA.
  No one part dominates. Curve arithmetic takes a fifth of the machine, copying and allocating memory 8%, and BLAKE3 7%. Every site does all the work, so more sites do not help.
- **At low rates the cost is that of a block.** At 300 updates a second a replica uses 0.6 cores, of which the updates themselves explain an eighth. The rest goes to votes, flushes and waking threads.
- **Between distant sites the limit is the distance.** At 25 ms one way the median is 5.7 delays. About a tenth of that time remains with no delay.
- **Queries are limited by the kernel.** A mirror costs about as much as a program that only echoes datagrams.
