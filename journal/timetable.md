# What a block costs between far sites

## The problem

On the map at 300 updates a second, a replica made 48 blocks a second and took 0.6 cores, where 0.2.0 took 0.27. Four fifths of that were links, votes, leases and seals. The p99 of an update was not to rise.
A block took 34 writes to sockets, 4.7 flushes, 21 steps of the publisher and 140 wake-ups. A quarter of the CPU was the kernel switching and waking threads, and all else ran on cold caches.

[Small messages already shared a packet](block-cost.md) with the next vote of the same block. But between far sites a dozen blocks are in flight, and their messages come at unrelated moments.

**The floor.** With no computing, an update from Washington is saved 294 ms after its block is proposed: the third acknowledgment is Frankfurt's, which is signed at 248.5 ms.
At each hop one sender completes a receiver's quorum. So a site must receive three packets for a block at once, and all else could come in one packet from each peer. With five for renewals and heartbeats, that is about 14.
It must flush twice, and the publisher has three things to do that an update waits for: release, fence and publish.

## How it was measured

Seven real sites, `septet-lab bench --delays deploy/world.csv --updates 300 --registrars 20 --size 20000 --qps 0 --refresh off --clock timekeeper`, read at London over 5 s.
The machine's load average was 150, and one program's CPU varied by a fifth from run to run. **Only the counts, and the pairs that ran within a minute, are reliable.** The changes were built together, so each one's gain is read from the threads and frames that it alone touches.

| For each second | Before | After |
|---|--:|--:|
| Cores, in one pair | 0.57 | 0.42 |
| Wake-ups | 6,790 | 4,270 |
| Writes to peers | 1,600 | 870 |
| Flushes | 220 | 130 |
| System calls | 12,300 | 8,400 |
| An update's median, ms | 321 | 320 |

The real p99 was the machine's noise, 359 against 437 ms. In the simulator, over three seeds, the median stayed at 322 ms, and the p99 with denials was 587 to 604 against 598 to 604.

## What was built

| Change | Gain, in µs for an update, of 1,860 |
|---|--:|
| The publisher reads what no update waits for with its next step: 1,080 wake-ups a second became 210. Its steps also allocate less | 214 on its thread, and 35 for waking it |
| Messages wait for as long as they would be early, and no block is forwarded to a punctual site | About 125, in links and `epoll` |
| Versions share the store's flushes, and blocks those of their journal | 31 on the store's thread, and 36 in flushes |
| A writer tests a waiter's condition (`Watched::once`), so that the threads for resharing, following and outages sleep through blocks | About 25 |
| The copies of a certificate are dropped without decoding, and bytes that have been read need no timer | About 20 by the profile, which the noise hid |

**The timetable** (`protocol/src/timetable.rs`) works out from the table of delays when each receiver's quorum is complete. A message that would be early waits until 4 ms before that, and one that would be late waits for the last site's. None waits over 20 ms.
A vote also never waits beyond the slowest route of as many hops, which the deadlines allow for. So the bound needs no new slack, and hostile sites that vote to some and not to others gain nothing that they lacked.

If a site were dead, the sixth would complete each quorum, and its holds would cost up to 20 ms a hop. So a replica goes by the timetable only while all votes to notarize have been punctual for a second, and drops it when it gives a leader up.

**Forwarding.** A site sent each notarized block to all that had not voted 10 ms later. Tokyo and Sydney never have, so they got five or six copies of every block. A copy now waits until the vote is overdue by the timetable.
It leaves at once if the term ends, so sites still enter a term within one delay of each other. A site that was late once gets its copies as before, for a second.

**The store** takes the versions of half a delay together, which is 82 ms on the map. A proof of a name that has just changed, and so a guard's answer for it, waits 41 ms more on average.
A new serial, roster or key period is stored at once, so the SOA, denials at guards, transfers and handovers wait no longer. Near sites store as before.

**The publisher** dawdles only between far sites, while a version is on its way and its lease is ample, and for 15 ms at most. It does not while queries wait for grants, or mirrors hold subleases.
A lease message counts from when it came, or the wait would shorten the leases and look like a longer route.

The slowest simulated update under faults, with one seed and 120 updates a second, in ms:

| | Before | After |
|---|--:|--:|
| The chair and its deputy play `grind` | 1,770 | 1,560 |
| `withhold` | 1,589 | 1,567 |
| `slow-leader` | 602 | 603 |
| `equivocate` | 575 | 576 |
| Both are killed | 1,154 | 1,156 |
| London and Sao Paulo are killed | 956 | 957 |
| One `slow-fence` and one `silent` | 870 | 881 |
| A recovery every 3 s | 555 | 544 |

## Not built

| Option | It would gain | Why not |
|---|---|---|
| A longer gap between blocks | In one run a stall had lengthened the gap, to 7 blocks a second, and a site took 0.22 cores. So a block costs about 4.5 ms, and 0.27 cores need a gap of about 55 ms | The p99 rises by as much as the gap |
| Paying for that on the critical path | We had hoped for some of the 56 ms above the limit of 276 | 18 of them are the round for shares, and 21 the gap. The rest is three flushes with their witnesses, and the lab's timers |
| Sealing several versions in one batch | About 80 µs | All sites must cut the batches alike, so one could be closed only by a later block. The last seals would then wait whenever ordering stands still |
| The publisher on the links' thread | Its wake-ups | It frees old versions and signs acknowledgments, which would hold up votes at the peak |
| One flush for a vote to notarize and another block's vote to finalize | About 40 µs at three sites of seven | At the others some receiver needs each vote at once |
| No certificates while all are punctual | About 20 µs more | They would have to be kept, and sent when the chair is given up |

## What stands in the way

After these changes London's 1,360 µs were: links 220, the pipeline 150, Simplex 140, clients and intake 140, flushes and the witness 115, the publisher 110, signing 110, and a long tail. No function has over 4%.
What does not depend on blocks is already about 0.19 cores. **So 0.27 cores at 48 blocks a second would leave 1.7 ms for a block,** of which signatures alone take about 0.9 on cold caches. That target and the present p99 exclude each other on this machine.

At 5,000 updates a second there are 19 blocks a second, whose packets of signing are large and are not held. The links' thread and the publisher then took 46 µs for an update, of which about 8 are the pool's and signing's work on that thread.
