# What the fixes of known bugs cost

These are three alternating runs of each commit on a machine with 32 cores of an EPYC, which ran nothing but the seven sites and the load. Commit `03dc6d0` has most fixes
of [the bugs](README.md#bugs), with the rules by which [sites refuse what they cannot vouch for](../docs/serving.md#outages), and `91a8ce8` has none.

    septet-lab bench --size 20000 --seconds 12 --qps 10000 [--delay-ms 25] [--dead 2] [--hostile 6=slow-fence --hostile 7=slow-fence]

| | Updates' p99, ms: before | After | Queries' p99, ms: before | After | Replicas' CPU, s: before | After |
|---|--:|--:|--:|--:|--:|--:|
| No delay | 30, 29, 28 | 88, 37, 32 | 1.1, 1.1, 1.0 | 22, 6.3, 6.0 | 96, 97, 93 | 90, 103, 101 |
| 25 ms between sites | 177, 183, 177 | 181, 204, 182 | 23, 22, 23 | 33, 33, 31 | 48, 50, 47 | 54, 57, 59 |
| The same, two sites dead | 211, 202, 206 | 201, 201, 213 | 19, 20, 20 | 30, 30, 30 | 33, 33, 34 | 37, 37, 39 |
| The same, two sites `slow-fence` | 311, 307, 314 | 310, 314, 314 | 26, 26, 25 | 154, 153, 154 | 36, 35, 37 | 38, 40, 40 |

In the first two runs of `03dc6d0` the machine's cores waited 43 and 20 s for their host, and in the other four at most 4 s.
In all runs every update was saved, and no query was lost, refused or answered wrongly. The queries' p99 has risen because
[a denial now waits](bug-07-serial-falls-in-denials.md) for each version that is being published, so it misses the aim of 2 ms.
[The promise check](promise-check.md) counts the refusals under each fault.

The first two rows were measured again at `bd8e745`, where each stored batch waits for one more flush, that of [its seal](bug-94-cold-candidate-erases-a-history.md). Again no update was lost and no query failed.

| | Updates' p99, ms: before | After | Queries' p99, ms: before | After | Replicas' CPU, s: before | After |
|---|--:|--:|--:|--:|--:|--:|
| No delay | 33, 37, 34 | 38, 36, 41 | 1.0, 1.0, 0.9 | 4.9, 6.5, 4.9 | 94, 92, 92 | 98, 99, 100 |
| 25 ms between sites | 175, 177, 176 | 178, 177, 180 | 23, 22, 22 | 31, 30, 31 | 46, 47, 47 | 53, 54, 54 |

And again at `2e6dc80`, which has format 6. Outcomes there tell [the room in a quota](bug-31-own-order.md), and finalizations [pass the flushes of votes](bug-171-slow-disk-refuses-everything.md).
No update was lost and no query failed. These runs have no handover, so they do not show [its extra flush](bug-240-restart-forgets-a-handover.md).

| | Updates' p99, ms: before | After | Queries' p99, ms: before | After | Replicas' CPU, s: before | After |
|---|--:|--:|--:|--:|--:|--:|
| No delay | 44, 39, 41 | 68, 45, 40 | 1.2, 1.3, 1.5 | 4.1, 5.2, 5.8 | 99, 95, 96 | 106, 107, 108 |
| 25 ms between sites | 179, 181, 180 | 182, 183, 180 | 22, 22, 22 | 32, 31, 32 | 51, 51, 52 | 59, 59, 59 |

And last at `f3991fd`, with the same outcome.

| | Updates' p99, ms: before | After | Queries' p99, ms: before | After | Replicas' CPU, s: before | After |
|---|--:|--:|--:|--:|--:|--:|
| No delay | 26, 29, 30 | 34, 30, 27 | 0.9, 1.0, 1.0 | 3.9, 3.7, 3.3 | 92, 96, 93 | 102, 104, 101 |
| 25 ms between sites | 177, 178, 178 | 177, 179, 183 | 22, 22, 23 | 32, 33, 34 | 45, 49, 48 | 55, 55, 53 |
