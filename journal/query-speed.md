# What an answer costs, and where the full load stops fitting one machine

**Problem.** [The query path](query-path.md) gave 1.7 times Knot's answers per CPU-second, and the
target is 2. Its profile named three costs: the kernel, waking up, and cache misses in the trie.
[query-crew.md](query-crew.md) came after this, and has newer figures for cost, floods and growth.

Two machines appear below, both virtual, with 32 cores. The **EPYC** ran nothing else, and has a slow
kernel path: a bare echo costs it 6.8 µs. The **Xeon** was shared and overloaded (load 30 to 160), so
its latencies mean little, and its CPU times vary widely.

| Target | Measured | |
|---|---|---|
| Twice the answers per CPU-second of Knot or NSD | 1.9 times flat out and 1.5 at 120,000 a second (Xeon); 1.4 (EPYC) | **missed** |
| The share of a bare echo, flat out | 73% (Xeon), 76% (EPYC) | |
| Query p99 under 2 ms and loss under 0.1%, all on one machine | only without updates, or at half the queries (EPYC) | **missed** |
| A flood of a million a second, with updates under 2 s | updates at most 96 ms, but only 93% of the flood answered (EPYC) | **in part** |
| At most 2.1 GB at 4 million | 1.88 GB after a restart, 2.29 GB after the first signing (Xeon) | **in part** |
| From a kill to a fresh answer in under 10 s | 1.6 to 1.7 s, with the image in the page cache (Xeon) | met |
| First signing of 4 million in under 5 minutes | 244 s with the import, on the overloaded Xeon; one run | met |
| An answer costs at most 30% more at 20 million than at 1 | 11% more than at 4 million; the run at 1 million was too noisy | not settled |

## Against Knot, NSD and a bare echo

Four threads each, in turn. All the CPU time of Septet's replica counts, its part in an idle cluster
too. Thousands of answers per CPU-second.

EPYC, one run of each: `peers/compare DIR --size 200000 --seconds 2 --runs 1`

| | 120,000 a second | its p99 | 400,000 a second | lost | dnsperf, flat out | User, system µs |
|---|--:|--:|--:|--:|--:|--:|
| Septet | 96 | 1.2 ms | 124 | 0 | 112 | 1.3, 7.6 |
| Septet, no linger | 75 | 0.8 ms | 115 | 0 | 113 | 1.3, 7.6 |
| Knot 3.2 | 66 | 0.8 ms | 96 | 6.9% | 78 | 4.5, 8.4 |
| NSD 4.6 | 56 | 2.2 ms | 94 | 6.1% | 79 | 5.0, 7.7 |
| Echo | 94 | 1.3 ms | 140 | 0 | 146 | 0.0, 6.8 |

**On this machine the echo itself is under twice Knot**, so an answer that took no time at all would
miss the target there. Septet's own share is 1.3 µs against Knot's 4.5, and the kernel has 85% of its time. That
part of the profile is flat: its largest entry, queueing the reply at the client's socket, is 6%. UDP
segmentation offload needs equal replies to one socket, which real resolvers do not give. AF_XDP
would avoid the kernel's path, but the Xeon's kernel refuses it, so it was not built.

Xeon, 4 million delegations, every run: `peers/compare DIR --rates 120000 0`. The machine's load fell
from over 130 to 32 meanwhile. Septet's first run came first of all, seconds after another site's restart.

| | 120,000 a second | its worst p99 | dnsperf, flat out | User, system µs | Resident | Start |
|---|--:|--:|--:|--:|--:|--:|
| Septet | 79, 143, 134 | 9.2 ms | 168, 160, 187 | 1.4, 4.5 | 2.29 GB | 244 s, signing |
| Septet, no linger | 107, 117, 114 | 1.9 ms | 155, 178, 177 | 1.4, 4.3 | 1.88 GB | 1.7 s, restarted |
| Knot 3.2 | 89, 90, 75 | 3.4 ms | 86, 87, 87 | 6.3, 5.2 | 5.32 GB | 127 s |
| NSD 4.6 | 63, 64, 60 | 17 ms | 72, 71, 78 | 9.3, 4.5 | 8.57 GB | 275 s |
| Echo | 174, 155, 136 | 2.8 ms | 211, 243, 231 | 0.0, 4.3 | | |

## Lingering

Below saturation a thread is woken for nearly every query. So after a batch that was not full it
sleeps 250 µs, and then takes what has come. If that gathers fewer than three, it does not try again
for 6 ms, so a quiet site or a lone client is hardly delayed. The loser is `linger_us = 0` in
`site.toml`, and `peers/compare` runs both.

On the EPYC it gave 28% more at 120,000 a second, for 0.4 ms at the p99, and nothing at saturation.
On the Xeon the medians differ by 18%. The hope had been a doubling.

## Prefetching, and the allocator

A batch's lookups now go down the trie together, so that their cache misses overlap. That hashes each
name twice, which was simpler than carrying the hash along. SHA-1 and its wrapper are 2% of a query
thread's time, so multi-buffer hashing was not built. The allocator is mimalloc, which asks for huge
pages on every thread.

`experiments/query-speed/run`, on the Xeon, with no sockets. Nanoseconds an answer, the median and
range of five rounds. Rounds with and without prefetching alternate; the allocators and sizes do not.

| Delegations | glibc | prefetched | mimalloc | **prefetched** |
|---|--:|--:|--:|--:|
| 100,000 | 1,058 (883-1,574) | 1,133 (827-1,474) | 1,320 (783-1,745) | 1,599 (1,225-1,894) |
| 1 million | 3,101 (1,977-4,734) | 1,984 (1,364-2,174) | 2,575 (2,372-3,412) | 1,838 (1,077-2,304) |
| 4 million | 1,789 (1,735-5,100) | 1,041 (899-1,876) | 1,188 (1,151-1,219) | 805 (792-881) |
| 20 million | 3,672 (2,001-4,692) | 1,703 (1,172-2,537) | 1,635 (1,632-1,668) | 895 (891-901) |

From a million on, prefetching saves 29% or more. On a zone that fits the cache it costs a little.
Only the last two rows of mimalloc have ranges narrow enough to compare sizes by.

Megabytes after reading the image, and after 600,000 leaves have changed:

| Delegations | glibc | mimalloc |
|---|--:|--:|
| 100,000 | 45, 81 | 113, 134 |
| 1 million | 380, 631 | 507, 545 |
| 4 million | 1,576, 2,270 and rising | 1,795, 1,876 and level |
| 20 million | 7,372, 10,694 and rising | 8,404, 8,612 and level |

glibc starts smaller, but what the reading threads allocated is not reused by the thread that applies
changes. mimalloc wins at a registry's size, and costs a small zone 50 to 70 MB.

A whole replica of 4 million (Xeon, four sites, idle) holds 1.87 GB after a restart, and 2.30 to 2.35 GB
in the incarnation that first signed the zone. A thread that forced the allocator to collect won back
under 10% at 300,000 delegations, and was dropped. [memory.md](memory.md) has what helped.

## Seven replicas and their load on one machine

EPYC, one run of each: `septet-lab bench --seconds 8 --qps 120000 --refresh off`, with 100,000
delegations and 300 updates a second unless the row says otherwise. The query p99 leaves out those
that may wait at a fence. "Waiting" is the share of its time that a query thread was ready to run and
had no core, from `/proc/PID/task/TID/schedstat`.

| | Query p50 | p99 | Lost | Cores: replicas, load | Waiting | Saved p99 |
|---|--:|--:|--:|--:|--:|--:|
| `--updates 0` | 0.6 ms | 1.9 ms | 0 | 9.0, 8.5 | 2% | |
| `--qps 60000`, default refresh | 0.6 ms | 1.5 ms | 0 | 11.6, 4.9 | | 43 ms |
| As it is (the host took 6% of the cores) | 12 ms | 186 ms | 2.7% | 14.7, 9.1 | 23-43% | 70 ms |
| No huge pages | 1.5 ms | 74 ms | 0 | 15.5, 9.2 | 17-28% | 61 ms |
| `--workers 3` | 1.9 ms | 172 ms | 0 | 15.7, 8.9 | 22-42% | 57 ms |
| `--workers 4` | 2.0 ms | 612 ms | 0 | 16.4, 8.4 | 20-49% | 57 ms |
| Query threads pinned | 1.7 ms | 165 ms | 0.6% | 15.0, 9.1 | 18-30% | 52 ms |
| Query threads at nice -10 | 0.9 ms | 16 ms | 0 | 15.1, 8.9 | 7-11% | 57 ms |

The queries alone fit. The updates add six cores of work, and then query threads and clients queue for
cores, although a fifth of the machine is idle on average. A query thread is busy for 60% of its time,
so waiting for 40% is the end. `--favour-queries` does what the last row did by hand, and the same for
the clients, which has not been measured. A real site has neither six other replicas nor its clients
on its cores.

`larkspur --size 400000 --seconds 30`, with a recovery every two seconds, had no wrong, stale or marked
answer and saved every update (p99 325 ms, maximum 447 ms). It lost 2.8% of the queries, with a p99 of 237 ms.

**The waiting room has one thread.** In one run (`--size 1000000 --workers 4`) it was at 100% in two
replicas, whose query threads did less than half of their usual work: most of their queries seem to
have waited for a lease. The query p99 was 1.1 s. On this machine one thread cannot send 120,000
replies a second. Since then each query thread has [a room of its own](waiting-room.md).

## A flood

EPYC, one run of each: `septet-lab bench --qps 1000000 --asked 1 --workers N`, for 10 and 8 seconds.

| Threads | Answered a second | Lost | Saved p99 | Maximum |
|---|--:|--:|--:|--:|
| 6 | 699,000 | 30% | 60 ms | 96 ms |
| 12 | 929,000 | 7% | 61 ms | 80 ms |

No answer was wrong, stale or marked, and the updates were not held up.
