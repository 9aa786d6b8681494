# How fast updates are saved

An update is saved when its registrar has the third acknowledgment. All figures are from quiet 32-core virtual
machines (AMD EPYC) that ran all sites and the load, and whose hosts had other tenants. They are of commit `3cb9fa5`
unless said. [slow-leaders.md](slow-leaders.md) has the attacks, and [fairness.md](fairness.md) the overload.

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
