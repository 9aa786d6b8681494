# How fast updates are saved

An update is saved when its registrar has the third acknowledgment. All figures are from 32-core virtual machines
(AMD EPYC) that ran all sites and the load, and whose hosts had other tenants. "Steal" is how long the cores waited
for the host, in all, during a run and its setting up. [slow-leaders.md](slow-leaders.md) has the attacks, and
[fairness.md](fairness.md) the overload.

## Against the baseline

Commits `6dc0466` and `542f5d9` in turn on one machine, each with its own `septet-lab`, at 300 updates a second.
Every run is listed, in the order of the seeds S = 1, 2, 3. All updates were saved, and no answer was wrong.

    target/release/septet-lab bench --size 1000000 --seconds 20 --seed S
    target/release/septet-lab bench --size 20000 --seconds 10 --delay-ms 25 --seed S

| | 1 million, no delay: baseline | Now | 25 ms between sites: baseline | Now |
|---|--:|--:|--:|--:|
| p50, ms | 23, 23, 23 | 27, 26, 27 | 225, 225, 226 | 201, 202, 200 |
| p99, ms | 224, 360, 406 | 44, 41, 42 | 254, 259, 257 | 230, 239, 230 |
| Max, ms | 383, 519, 563 | 61, 48, 50 | 289, 292, 312 | 233, 250, 238 |
| Worst registrar's p99, ms | 380, 503, 542 | 48, 43, 44 | 285, 289, 302 | 233, 246, 234 |
| Stale answers | 0, 3, 1 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Query p99, ms | 2.8, 0.9, 1.0 | 1.4, 1.0, 1.0 | 1.0, 1.0, 1.0 | 39, 36, 35 |
| CPU of all replicas, s | 105, 102, 101 | 98, 90, 92 | 27, 27, 27 | 33, 34, 32 |
| Peak MiB a replica | 744, 737, 730 | 753, 768, 765 | 107, 114, 114 | 225, 221, 233 |
| Setting up, s | 47, 45, 45 | 39, 41, 40 | 2, 3, 3 | 2, 2, 3 |
| Steal, s | 14, 14, 7 | 0, 5, 2 | 0, 0, 0 | 1, 0, 0 |

- With no delay the p99 is a fifth to a tenth of the baseline's, and the target of 100 ms is met. The median is 4 ms worse.
- At 25 ms the median and the p99 are a tenth lower, although updates now also wait for fences and their
  acknowledgments are signed. The target of 400 ms is met. Queries for changing names wait at those fences, and
  that is the queries' p99. The replicas take a fifth more CPU there, and twice the memory.

Earlier, at `3cb9fa5`, the p99 at 1 million was 263, 215 and 206 ms, no better than the baseline's, and a replica
peaked at 980 MiB. [freeing.md](freeing.md) has the cause.

## More delegations

    target/release/septet-lab bench --sites 4 --qps 10000 --resolver-processes 4 --size N

One run of 20 s each at `0e4d0d8`, at 300 updates a second, with four sites since the disk would not hold seven of the
largest. That one is the slot of 25 s without a recovery in [recovery-speed.md](recovery-speed.md).

| Delegations | p50, ms | p99, ms | Max, ms | Query p99, ms | Peak MiB a replica | Setting up, s |
|--:|--:|--:|--:|--:|--:|--:|
| 100,000 | 23.9 | 37.4 | 42 | 0.8 | 272 | 3 |
| 1 million | 24.7 | 39.5 | 89 | 0.9 | 710 | 21 |
| 4 million | 25.1 | 39.6 | 53 | 1.2 | 1,794 | 79 |
| 19.2 million | 24.4 | 40.8 | 50 | 2.0 | 8,251, recoveries included | 415 |

From 1 to 19.2 million the updates' p99 grows by 3%, where the target allows 30%, and their median not at all.

## 5,000 a second

    experiments/update-speed/run load results.jsonl --more "--size 100000" --only 5,000

| Commit | Length | Saved | p50, ms | p99, ms | Max, ms | Cores, all replicas | Peak MiB a replica | Steal, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| **`97828c6`** | 60 s | all 300,000 | 133 | 972 | 1,241 | 19 | 762 | 247 |
| Earlier: `3cb9fa5` | 60 s | all 300,000 | 103 | 287 | 494 | 19 | 898 | 244 |
| Earlier: `63ed33a` | 12 s | all 60,000 | 51 | 142 | 185 | 19 | 711 | 9 |

One run each. The rate is sustained, but with little to spare: in the latest run 7,516 of 420,000 answers were marked,
and the queries' p99 was 216 ms. Its tail is three times that of the one before. Both met a busy host, so we cannot
say whether the commit is to blame. The earlier rows' steal includes other runs around them.

## Where the time goes

The mean of each stage at one replica, in ms, from `/metrics`. At `542f5d9`, in runs of 20, 10 and 50 s.

| Between sites | A second | Waiting | Ordering | Queued | Executing | Signing | Assembling | Sealing | Storing | Releasing |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 300 | 14 | 5 | 0 | 0 | 1 | 0 | 1 | 2 | 0 |
| 25 ms | 300 | 56 | 60 | 0 | 0 | 27 | 1 | 51 | 1 | 0 |
| 25 ms | 3,000 | 58 | 62 | 8 | 0 | 43 | 5 | 57 | 3 | 1 |

## More sites

    experiments/update-speed/run sites results.jsonl --more "--size 20000 --seconds 10"

300 updates a second, at `3cb9fa5`, and not repeated since. One run each, three at a time, each on 10 cores.

| Sites | No delay: p50, ms | p99, ms | Max, ms | 25 ms: p50, ms | p99, ms | Max, ms |
|--:|--:|--:|--:|--:|--:|--:|
| 4 | 29 | 64 | 79 | 198 | 233 | 260 |
| 7 | 32 | 71 | 88 | 204 | 245 | 266 |
| 10 | 37 | 60 | 144 | 217 | 255 | 291 |
