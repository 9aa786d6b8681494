# What a mirror costs under updates, and why it is not twice as cheap as Knot

All runs were on ten cores of an EPYC whose load was 70 to 130 on 32 cores. CPU times there are up to twice those of a quiet machine, and tails mean little.

## The roofline

`perf` on a mirror at 100,000 queries and 300 updates a second, from 2,000 sockets:

| | Share of its CPU time |
|---|--:|
| `sendmmsg`. Almost half of that is the delivery to the client, which on loopback the sender pays for | 49% |
| `recvmmsg`, `poll` and waking | 14% |
| Answers, in user space | 21% |
| The link's thread: asks, views and changes | 16% |

`peers/compare --size 100000 --workers 2 --updates 300`, in thousands of answers per CPU-second, two runs each. Knot and NSD got no updates, and no replica was replaced meanwhile.

| Offered a second | Replica | Mirror | Knot | NSD | A bare echo | Echo over Knot |
|--:|--:|--:|--:|--:|--:|--:|
| 30,000 | 28, 30 | 51, 51 | 39, 38 | 37, 36 | 72, 68 | 1.8 |
| 100,000 | 55, 50 | 55, 88 | 63, 64 | 54, 62 | 110, 116 | 1.8 |
| 200,000 | 64, 53 | 82, 78 | 78, 82 | 65, 63 | 131, 122 | 1.6 |

In the last two rows the cores ran out, and all but the echo lost queries, the mirror most.

A server that only echoes gives less than twice Knot here. With lingering an echo does better below saturation, but not flat out. So no change to Septet's own code reaches that aim at the rates where it matters.
[The crew's journal](query-crew.md#what-the-kernel-can-be-spared) has tried what ordinary sockets offer: io_uring, no IP ID, smaller replies and other buffers gained nothing, and segmentation needs many replies to one port.
This kernel refuses AF_XDP. Knot's own share grows with the zone while Septet's hardly does, which is why a replica came close to twice with 4 million delegations.

## Fewer asks

A thread asked after its first batch, read the few datagrams that had come since, and waited 250 µs to ask for those. It now asks once it has emptied its sockets, or after 250 µs.
At 80,000 a second the link's thread took 16% less, and the site with its mirror gave 56,500 and 55,200 answers per CPU-second against 53,200 and 53,500.

## Delay

At 20,000 a second a referral took 0.35 ms at a replica and 1.3 ms at a mirror, with a p99 of 2.3 to 2.5 ms against 4.6 to 7.7. An ask wakes four threads in turn, and a query that just misses one waits for two.

`experiments/mirrors/shorter-linger.patch` counts the wait for the reply as part of the linger. Three later rounds, at a load of 50:

| | Median, ms | p99, ms | Answers per CPU-second, of the site with its mirror |
|---|--:|--:|--:|
| A replica | 0.31, 0.29, 0.32 | 1.7, 1.4, 1.8 | |
| A mirror | 0.89, 0.92, 1.15 | 3.6, 4.5, 12.7 | 25,700, 26,000, 22,900 |
| With the patch, on a later commit | 0.80, 0.84, 0.82 | 3.1, 2.8, 2.9 | 23,000, 21,800, 22,300 |

It costs about a tenth more CPU time and still adds over 1 ms, so it is not in use.
With it, and with replicas and mirrors replaced every 14 s under 300 updates a second, seven mirrors lost and refused none of 840,000 queries.

On a quiet EPYC of 32 cores, `peers/builds --updates 300` then tried `linger_us = 0`, which leaves out all the sleep that the patch shortens:

| | At 20,000 a second: answers per CPU-second | Median and p99, ms | At 120,000 | Median and p99, ms |
|---|--:|--:|--:|--:|
| A replica | 21,000 | 0.32, 2.6 | 69,000 | 0.47, 3.1 |
| A mirror | 41,000 | 0.91, 3.7 | 101,000 | 2.3, 6.3 |
| A mirror that never lingers | 34,000 | 0.77, 3.65 | 101,000 | 1.8, 5.6 |

So lingering is not what makes the tail, and the patch stays out.

At 120,000 a second the delay has another cause. The lead answers all that one reply covers before it reads again, so the next ask leaves only then, and the lead is idle until its reply.
The nearer the lead is to saturation, the more queries gather in each such cycle. `experiments/mirrors/ask-while-answering.patch` reads and asks after each batch. Medians of five runs in turn, on the busy machine with no updates:

| | At 50,000 a second: answers per CPU-second | Median and p99, ms | At 100,000 | Median and p99, ms |
|---|--:|--:|--:|--:|
| As it is | 73,500 | 1.6, 4.0 | 90,500 | 4.4, 13 |
| With that patch | 69,000 | 1.1, 3.7 | 80,600 | 2.1, 16 |

It halves the median at the higher rate. But it costs 6 to 11% of the answers per CPU-second, makes the replica answer more asks, and these runs show no gain in the p99. Mirrors are there for
capacity, and 2 ms is little beside a resolver's round trip, so it is not in use. No test was run with it.

## Has the replica become slower?

A mirror gives 1.8 times a replica's answers per CPU-second, which looked like a regression of the replica. It is none: the replica's time includes ordering and signing the updates.
Release builds in turn on the busy machine, with `peers/builds --ask replica --updates 300`, in thousands:

| Offered a second | `9c93cd50` | `f608172a` |
|--:|--:|--:|
| 30,000 | 27, 27, 25 | 30, 28, 28 |
| 120,000 | 69, 69, 67 | 73, 69, 70 |

## A hundred mirrors

`experiments/mirrors/run many`: four sites on five cores, and the mirrors on five others, with no queries. The updates' median and p99 in ms, in three rounds of 10 s at 300 a second:

| | No delay | Cores of the replica | 25 ms between sites |
|---|---|--:|---|
| No mirror | 24 and 48, 17 and 38, 16 and 137 | 0.6 to 0.7 | 150 and 184, 151 and 184, 158 and 832 |
| All follow | 27 and 56, 29 and 58, 25 and 156 | 1.1 to 1.2 | 161 and 316, 165 and 262, 163 and 225 |
| Ten start empty, and one is frozen | 29 and 63, 20 and 45, 28 and 135 | 1.1 to 1.3 | 158 and 225, 158 and 196, 163 and 246 |

Empty and frozen mirrors cost nothing more than sound ones. But the p99 rose by over 10% in most rounds. No update waits for a mirror, and in the simulator it does not rise, so the likely cause is
that 200 more processes and half a core of the feed compete with four sites. That was not shown, and needs mirrors on another machine.

Most of the feed's time goes to pushing every view to every mirror. Idle mirrors could do with ten a second. That was not built, since it would help only this benchmark.
