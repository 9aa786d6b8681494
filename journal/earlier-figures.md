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
