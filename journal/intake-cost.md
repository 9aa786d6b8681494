# What an update costs before its block and after its outcome

It follows [flat-batches.md](flat-batches.md).

## The problem

At 8,000 updates a second on the map, the way from the socket to a block and from the outcome to the acknowledgment took 56 µs of a replica's 200. The aim was 25.
Besides, a cluster that is offered five times its best rate should save 90% of that.

## The floor

Registrars send plain RFC 2136, and most of 3,000 have one update open. So nearly each update has a read of its own, and six in ten have a write.

| µs on this Xeon | What |
|--:|---|
| 10 | The read, the write and `epoll`, as measured. On loopback a write includes the receiver's TCP |
| 4 | SIG(0): 83 additions in eight lanes, and SHA-512 |
| 2 | Parsing, two hashes and the acknowledgment's tree |
| 6 | Two turns, the pool and the books, if each took a third of what it does (estimated) |
| **22** | **All** |

## What was built, and what each gained

    septet-lab bench --size 300000 --qps 0 --refresh off --delays deploy/world.csv --updates 8000 --registrars 3000

Seven sites and the load had 16 virtual cores with priority, on a machine whose load average was 100 to 250. Each figure is one profile of 5 or 6 s, in µs for an update.
Threshold signing, which none of this touches, took 30.5 before and 32.1 after.

| Change | Part | Before | After |
|---|---|--:|--:|
| Tables of 19.5 KiB for 4,096 keys, in place of 48 KiB for 1,024 (`simd/src/table.rs`) | SIG(0) | 9.9 | 7.4 |
| | Of which without a table, or making one | 4.3 | 0.4 |
| The queue is ranked for gossip only if a scan finds an update that may go (`mempool/gossip.rs`) | Choosing gossip | 1.5 | 0.4 |
| A connection's memory is fetched during the turn before its own (`listener/footprint.rs`) | Turns at the chair | 15.0 | 12.2 |
| | Turns at another site | 14.6 | 11.4 |

The last change was switched on and off every 13 ms within one run, so its figures share their noise. The fetching itself takes 1.1 of them.
The tables may take 78 MiB, and not 48. In the first 10 s from rest they gain nothing, since making them takes 110 µs each.

These have no figures of their own:

- A voter parses the updates that it lacks sixteen at a time, and keeps what the search for repeats needs. That search used to parse them again, for 1.7 µs at a site that lacked most. Execution still parses them. An update that is in the pool was always parsed and checked once.
- A sender that comes back for an outcome needs no second signature check (`mempool/answered.rs`). That costs every update about 0.25 µs.
- A stranger's updates that are turned away share a turn and a packet.
- The set of proposed updates has a faster hash, and a connection has one queue of replies less.

**The parts gained 6.5 µs, and the aim is missed by far.** The whole was 56 before and 57 after, but those runs differ: in the first, the lab's proxy was saturated and a site lacked many of its connections. No quiet comparison of the whole was made.

## What stands in the way

| µs at the chair | What |
|--:|---|
| 12.5 | The kernel |
| 14 | Turns, with the digests of a batch. No function has over 0.6, but for the fetching |
| 7.4 | SIG(0) |
| 7.4 | Admission: parsing 2.2, four lookups in the books 2.5, and the pool's six tables 2 |
| 6.6 | Settling: the outcome, the room in the quota, the signature and the mailbox |
| 3.8 | Filling a block, which looks at each update in flight about ten times |
| 5 | Peers' gossip, and booking executed blocks |

All but the kernel and SIG(0) is single cache misses. Other sites fill no blocks, and spend 4.7 on the chair's debts.

## The overload

    septet-lab bench --sites 4 --size 100000 --qps 500 --refresh off --registrars 3000 --seconds 15 --updates N

The sites and the load had separate virtual cores, with priority. Each figure is one run. The rate is that of the load's later part.

| Cores a site | Offered a second | Programs | Saved a second | Wait for a block, ms | Refused queries of 30,000 |
|--:|--:|---|--:|--:|--:|
| 2 | 15,000 | After | 15,039 | 106 | 0 |
| 2 | 65,000 | Before | 7,786 | 3,520 | 158 |
| 2 | 65,000 | After | 13,538 | 1,360 | 0 |
| 1 | 8,500 | With the first two fixes | 6,996 | 523 | 19 |
| 1 | 38,000 | Before. A replica stopped | 384 | 5,262 | 221 |
| 1 | 38,000 | With the first two fixes | 284, 1,481 | 2,433, 2,107 | 327, 44 |
| 1 | 38,000 | After | 1,241 | 2,325 | 2 |

The gain is from bugs [2070](bug-2070-a-batch-passes-the-share.md), [2071](bug-2071-a-pause-lets-a-flood-in.md) and [2072](bug-2072-callers-use-up-the-descriptors.md). With 1,500 registrars, and sites and load on six cores together, both programs saved 6,870 a second of 35,000.

The first row used 81% of the cores, so the best rate is about 18,000. **So with two cores about 75% of it is saved, at 3.6 times that rate, and the aim of 90% is missed.** The times after the load were not measured.

**With one core a site the cluster still collapses.** It executes 5,200 a second, but most senders have given up by then. The connections' thread gets 0.3 of that core, and a round of 3,000 connections then takes longer than a client bears silence.
A client that has dialled again is a stranger, whose updates are checked one by one. That took 21 of the thread's 59 µs for an executed update, and choosing a connection to close took 9.

## Options that were not built

- **Asking only five sites for a reply.** It would save two sites 14 µs. But the nearest five, which include the chair, would save nothing.
- **Longer naps.** By the registrars' distribution, 10 ms would save a sixth of the reads, and add 4 ms to the median wait.
- **A base table of 10 bits.** It saves 6 of 83 additions, and each start would take 3 ms more.
- **Shrinking a client's window when links time out.** An outage would then slow the return of every backlog.
- **Batches for strangers that were only turned away.** An update in a batch earns its source credit before its check.
- **A cheaper load.** With four sites an update cost its process 63 µs, of which 34 were system calls, and no other function had over 4.

## Wrong guesses

- We took repeated parsing for a large part. It happens only at a site that lacks the updates.
- We took the loss of huge pages for a cause, after seeing replicas with a tenth of their heap in them. Those of the benchmark had 70 to 80%.
- We expected the gain of prefetching to be too small to measure. It was the largest.
