# How fast updates are saved

An update is saved when its registrar has the third acknowledgment. All figures are from 32-core virtual machines
(AMD EPYC, unless said otherwise) that ran all sites and the load, and whose hosts had other tenants. "Steal" is how long the cores waited
for the host, in all, during a run and its setting up. [slow-leaders.md](slow-leaders.md) has the attacks, and
[fairness.md](fairness.md) the overload.

## Against the baseline

Commits `6dc0466` and `f29949c` in turn on one quiet machine, each with its own `septet-lab`, at 300 updates a second.
Every run is listed, in the order of the seeds S = 1, 2, 3. All updates were saved, and no answer was wrong or marked.

    target/release/septet-lab bench --size 1000000 --seconds 20 --seed S
    target/release/septet-lab bench --size 20000 --seconds 10 --delay-ms 25 --seed S

| | 1 million, no delay: baseline | Now | 25 ms between sites: baseline | Now |
|---|--:|--:|--:|--:|
| p50, ms | 23, 24, 24 | 27, 27, 28 | 225, 228, 230 | 200, 201, 202 |
| p99, ms | 163, 276, 333 | 42, 41, 42 | 255, 265, 273 | 230, 232, 232 |
| Max, ms | 351, 440, 496 | 50, 50, 50 | 322, 273, 280 | 233, 236, 236 |
| Worst registrar's p99, ms | 293, 422, 494 | 42, 42, 43 | 297, 269, 278 | 233, 234, 234 |
| Stale answers | 2, 1, 1 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Query p99, ms | 2.9, 1.0, 1.0 | 1.2, 1.0, 1.1 | 1.1, 1.1, 1.2 | 38, 37, 35 |
| CPU of all replicas, s | 105, 104, 103 | 94, 91, 96 | 27, 27, 30 | 33, 33, 34 |
| Peak MiB a replica | 728, 717, 712 | 756, 751, 762 | 121, 120, 123 | 218, 220, 228 |
| Setting up, s | 45, 45, 45 | 42, 40, 43 | 3, 3, 3 | 3, 3, 3 |
| Steal of both commands, s | 8, 9, 19 | 16, 4, 23 | | |

- With no delay the p99 is a quarter to an eighth of the baseline's, and the target of 100 ms is met. The median is 4 ms worse.
- At 25 ms the median and the p99 are a tenth lower, although updates now also wait for fences and their
  acknowledgments are signed. The target of 400 ms is met. Queries for changing names wait at those fences, and
  that is the queries' p99. The replicas take a fifth more CPU there, and nearly twice the memory.

Earlier, at `542f5d9`, the p99 was 44, 41 and 42 ms beside the baseline's 224, 360 and 406, and at 25 ms it was 230, 239 and 230.
At `3cb9fa5` the p99 at 1 million was 263, 215 and 206 ms, no better than the baseline's, and a replica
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
| **`f29949c`**, on a Xeon | 60 s | all 300,000 | 57 | 127 | 298 | 19 | 624 | 2 |
| Earlier: `97828c6` | 60 s | all 300,000 | 133 | 972 | 1,241 | 19 | 762 | 247 |
| Earlier: `3cb9fa5` | 60 s | all 300,000 | 103 | 287 | 494 | 19 | 898 | 244 |
| Earlier: `63ed33a` | 12 s | all 60,000 | 51 | 142 | 185 | 19 | 711 | 9 |

One run each. The rate is sustained. In the latest run no answer was wrong, stale or marked, and the queries' p99 was 10 ms.
A busy host leaves little to spare: at `97828c6` 7,516 of 420,000 answers were marked, and the queries' p99 was 216 ms.
The steal of the last two rows includes other runs around them.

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
