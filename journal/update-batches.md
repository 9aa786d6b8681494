# The batch as the unit of an update's work

## The problem

At 0b12a65 and 3,000 updates a second, an update cost each replica 606 µs. A replica checked each signature as it came, signed each acknowledgment by itself,
and passed every update on to six peers that already had it. Blocks came every 25 ms whatever the load, and each cost 7 ms.

## What was built

**Signatures are checked when they are needed.** An update from a connection whose last update was genuine waits unchecked until a leader fills a block, a voter
judges one, 10 ms have passed, or 64 have gathered. Then all are checked [eight at a time](simd.md). A thread that gathered for a fixed time would have added that time to
every update, and a wake-up. A stranger's update is still checked at once, in its own source's turn, and one forgery sends a connection back to that path.

**One signature acknowledges a version.** Its outcomes are the leaves of a Merkle tree, and each reply carries its path. A client verifies each root once.
A reply grows by 32 bytes for each doubling, and a receipt is still checked offline ([the format](../docs/receipts.md)).

**An update that was sent to every site is not passed on,** unless it has waited 3 D + 50 ms outside any block. One in each 100 ms is passed on all the same. Voters blame a
leader only for what they have told it, so with no gossip at all a censor would keep its turns. Updates from `nsupdate` are passed on at once, as before.

**The time between blocks follows the load,** from 8 ms up to 400 updates a second to 50 ms at 2,500. The rate leaves out refused updates and the busiest registrar, so that neither
can make others wait. We first meant to take the size of the parent block. But a hostile leader chooses that, and could have had its successor blamed as slow.

The gap is also at least as long as a block has lately taken from its proposal to its acknowledgments, up to 25 ms. We added that after a Larkspur run on a machine that was too
small for it lost 3.8% of its queries: the short gap took cores from them, and gained no time.

## Measured

One run each of 6 s, on 32 quiet cores, with 50,000 delegations and 400 registrars. **These figures are without SIMD.** We noticed only afterwards that such a
machine can be an EPYC of the third generation, which has no AVX-512, and the times for signing fit that.

| Threads for votes and links | 300 a second: cores of one replica | p99, ms | 3,000 a second: µs an update | p99, ms |
|---|--:|--:|--:|--:|
| 0b12a65, with 4 | 0.67, 0.67 | 41, 42 | 606 | 63 |
| 4 | 1.13 | 28 | 519 | 112 |
| 2, and leases on them too | 1.03 | 23 | 463 | 105 |
| 1 | 0.92 | 23 | 467 | 103 |
| 1, leases on it, and 1 thread for clients | 0.91 | 29 | 424 | 96 |

Beside Larkspur's queries and two hostile sites, for 20 s on 200,000 delegations, one run each:

| Threads | Gap | Answers per CPU-second | Median to save, ms |
|--:|---|--:|--:|
| 0b12a65, with 4 | 25 ms | 70,400 | 31 |
| 2 | 25 ms | 73,900 | 32 |
| 2 | 8 ms | 58,000 | 18 |
| 2 | By the load | 58,900 | 20 |
| **1** | **By the load** | **65,800** | **21** |

We first took two threads, so that a task that blocks by mistake would not hold up votes. The second table changed our mind. The store and the follower now have
threads of their own, as the leases and execution had.

At 300 a second, latency and CPU conflict: three times the blocks take the p99 from 41 ms to about 25, and cost half as much CPU again. We expected the
changes above to halve the cost at 3,000 a second. They took off a quarter.

## Where the cost lies now

From one replica's profile with SIMD, at 1,800 updates a second on a busy machine, before [execution was made cheaper](execution-cost.md). It is flat.

| | Share |
|---|--:|
| Execution, assembly and the tries | 21% |
| Threshold signing, of which two thirds is dalek on the nonces | 20% |
| Wake-ups and polling | 19% |
| Clients' connections, with their system calls | 11% |
| Links and Simplex | 11% |
| Flushes | 6% |
| SIG(0) | 4% |
| The mempool, leases and acknowledgments | 6% |

A block costs 7 to 8 ms whatever it holds: about 66 messages each way, four flushes and a seal. The next steps are to seal several blocks at once, and to join a
connection's two tasks, which take four turns for each update.

## At the end of that work

The README has three runs of 76d6b2b against 0b12a65. With two sites dead and 30,000 queries a second at each other, the p99 was 31, 34 and 47 ms, against 284, 265 and 269 at the
baseline 6dc0466. With no fault, on that noisier machine, it was 55, 44 and 34 against 51, 56 and 49. All of the following are single runs on 32 cores without AVX-512.

| | Result | Aim |
|---|---|---|
| 10,000 a second for 12 s, on 300,000 delegations | All saved, median 192 ms, p99 9.4 s | |
| 15,000 and 20,000 a second | About 7,900 and 6,700 a second are saved. The replicas take 25 of the 32 cores | 20,000 |
| Two sites killed at 10,000 a second, 25 ms apart | All saved, the slowest in 8.8 s | 2 s |
| Beside 10,000 refused attempts a second, on 16 cores | p99 397 ms. Over 1% of the racers' own valid updates were not saved in 10 s | Twice the usual |
| Larkspur for 8 minutes, at dbf4f22 | p99 99 ms, slowest 234, worst registrar's p99 208; no answer wrong or marked; 1.96 GB | 50 and 100 ms |
| The same | The machine was too small: 3.8% of the queries were lost, and their p99 was 308 ms. It was not run again with fewer threads | |
| First signing of 4 million, in that run | 200 s. On 1 million, 0b12a65 took as long as this code | 60 s |
