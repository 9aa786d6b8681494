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

It costs about a tenth more CPU time and still adds over 1 ms, so it is not in use. It deserves another try on a quiet machine.
With it, and with replicas and mirrors replaced every 14 s under 300 updates a second, seven mirrors lost and refused none of 840,000 queries.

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
