# How fast updates are saved

An update is saved when its registrar has the third acknowledgment. All figures are from quiet 32-core virtual
machines (AMD EPYC) that ran all sites and the load, and whose hosts had other tenants. They are of commit `3cb9fa5`
unless said. [slow-leaders.md](slow-leaders.md) has the attacks, and [fairness.md](fairness.md) the overload.

## Against the baseline

Commit `6dc0466` and this one in turn on one machine, each with its own `septet-lab`, at 300 updates a second.
Every run is listed, in the order of the seeds S = 1, 2, 3. All updates were saved, and no answer was wrong.

    target/release/septet-lab bench --size 1000000 --seconds 20 --seed S
    target/release/septet-lab bench --size 20000 --seconds 10 --delay-ms 25 --seed S

| | 1 million, no delay: baseline | Now | 25 ms between sites: baseline | Now |
|---|--:|--:|--:|--:|
| p50, ms | 25, 23, 22 | 32, 29, 29 | 227, 229, 223 | 206, 203, 201 |
| p99, ms | 277, 198, 348 | 263, 215, 206 | 257, 260, 254 | 239, 240, 237 |
| Max, ms | 435, 405, 507 | 441, 402, 376 | 285, 272, 310 | 263, 263, 257 |
| Worst registrar's p99, ms | 420, 368, 468 | 397, 381, 353 | 285, 268, 307 | 252, 258, 256 |
| Stale answers | 2, 3, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Query p99, ms | 3.2, 1.0, 0.9 | 1.5, 1.2, 1.0 | 1.2, 1.1, 0.9 | 35, 36, 34 |
| CPU of all replicas, s | 116, 99, 92 | 101, 83, 82 | 30, 31, 25 | 34, 30, 29 |
| Peak MiB a replica | 724, 734, 712 | 964, 980, 962 | 114, 118, 114 | 319, 292, 307 |

- At 25 ms the median is 11% lower and the p99 7%, although updates now also wait for fences and their
  acknowledgments are signed. The target of 400 ms is met. Queries for changing names wait at those fences, and
  that is the queries' p99.
- With no delay the median is 6 ms worse, and the p99 is within the baseline's range: no gain can be claimed.
- A replica's peak memory is 190 to 240 MiB higher.

## More delegations

| Delegations | p50, ms | p99, ms | Runs |
|--:|--:|--:|---|
| 20,000 | 29 | 43 | one of 12 s |
| 100,000 | 23 | 34 | one of 12 s, at `63ed33a` |
| 1 million | 32, 29, 29 | 263, 215, 206 | those above |

**At 1 million these runs miss the target of a p99 under 100 ms.** The median hardly grows, so the tail is stalls, of
up to 0.4 s. Their cause was not found. The load begins the moment that the first signing ends, so one suspect is
seven replicas writing that out to one disk. Longer runs at 4 million had a p99 of 51 ms
([recovery-speed.md](recovery-speed.md)). 20 million was not run here. The cause was found later, and removed:
see [freeing.md](freeing.md).

## 5,000 a second

    experiments/update-speed/run load results.jsonl --more "--size 100000" --only 5,000

| Commit | Length | Saved | p50, ms | p99, ms | Max, ms | Cores, all replicas | Peak MiB a replica |
|---|--:|--:|--:|--:|--:|--:|--:|
| `63ed33a` | 12 s | all 60,000 | 51 | 142 | 185 | 19 | 711 |
| `3cb9fa5` | 60 s | all 300,000 | 103 | 287 | 494 | 19 | 898 |

The target is met. Around the longer run the cores waited 244 s in all for their host, against 9 s around the
shorter. Whether that, the length or the commit made it slower is not known.

## Where the time goes

The mean of each stage at one replica, in ms, from `/metrics`. At `63ed33a`, one run of 12 s each.

| Between sites | A second | Waiting | Ordering | Queued | Executing | Signing | Assembling | Sealing | Storing | Releasing |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 300 | 10 | 7 | 0 | 0 | 1 | 0 | 1 | 1 | 0 |
| 0 | 5,000 | 16 | 12 | 3 | 1 | 12 | 3 | 3 | 3 | 1 |
| 25 ms | 3,000 | 60 | 64 | 0 | 0 | 47 | 5 | 56 | 3 | 1 |

## More sites

    experiments/update-speed/run sites results.jsonl --more "--size 20000 --seconds 10"

300 updates a second. One run each, three at a time, each on 10 cores.

| Sites | No delay: p50, ms | p99, ms | Max, ms | 25 ms: p50, ms | p99, ms | Max, ms |
|--:|--:|--:|--:|--:|--:|--:|
| 4 | 29 | 64 | 79 | 198 | 233 | 260 |
| 7 | 32 | 71 | 88 | 204 | 245 | 266 |
| 10 | 37 | 60 | 144 | 217 | 255 | 291 |
