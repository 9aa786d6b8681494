# Bug 392: a backlog made the cluster slower

## The problem

Offered more than it can save, a cluster saved a third to two thirds of its best. A profile and the code showed four causes.

- The thread that votes went through all waiting updates for each block and each tick, and checked most signatures. In overload that was 45% of its time.
- Once a second all waiting updates were judged against the new version, under a lock that this thread needs.
- A sender that came back for the verdict on an update which another site had taken was no longer *proven*. Its next updates were checked singly, at 49 µs each and not 9.
- A connection had two tasks. So an update took up to four turns, and each turn read the thread's CPU clock twice.

## What was built

1. **The fair queue is merged lazily** (`Walk` in `mempool/fairness.rs`). A leader drops a registrar as soon as it has no room. A voter drops one as soon as it can learn
   no more from it. Blocks and charges of censorship are the same as before. The time since which a leader has had work can come out later, if it passed over a registrar's first update.
2. **Gossip looks at the first thousand** that are in no block. Behind those, an index finds the updates that were sent to one site only. In an overload, only samples of the others go, even
   when a block has just shortened the queue. Deadlines have an index too.
3. **The tick has a thread of its own,** and takes most signature checks with it. A leader or a voter still checks what is unchecked at that moment, which is about 64 at most.
   Its sample of a block's unknown signatures is now one batch.
4. **The backlog is judged outside the lock,** 256 updates at a time (`mempool/settling.rs`).
5. **A sender stays proven for 64 copies** of saved updates after each new update. Copies prove nobody, and a forgery still ends it.
6. **A connection has one task,** whose parts wake each other within one turn. Turns under 100 µs are timed by the wall clock (`listener/stopwatch.rs`).

## Measured

    septet-lab bench --sites 4 --size 20000 --qps 0 --refresh off --registrars 400 --seconds 8 --updates N

Release builds of `7de63bb8` without and with this change took turns on six virtual cores with AVX-512 IFMA. **Other work shared those cores, at a load average of 60 to 200.**
So the counts and shares mean more than the rates. Each row is one pair of runs. Those at 12,000 were before the two mistakes below were put right.

| Offered a second | Saved in all, before | After | Saved a second late in the run, before | After | Bytes between sites for each, before | After |
|--:|--:|--:|--:|--:|--:|--:|
| 3,000 | all | all | 3,014 | 3,011 | 2,369 | 2,327 |
| 7,000 | all | all | 6,247 | 6,096 | 3,024 | 2,964 |
| 12,000 | 51,811 | 68,824 | 2,667 | 3,192 | 4,696 | 3,754 |
| 12,000 | 55,851 | 68,570 | 2,665 | 3,687 | 4,545 | 3,915 |
| 30,000 | 39,822 | 54,176 | 2,120 | 2,405 | 7,192 | 5,194 |

The changes were not built one by one. These figures from `perf` each belong mostly to one of them. Changes 4 and 5 have none of their own.

| Change | Figure | Before | After |
|---|---|--:|--:|
| 1 to 3 | The mempool's own functions on the voting thread, as a share of all CPU at 12,000 | 9.6%, 8.0% | 1.7%, 1.3% |
| 3 | The voting thread and the signing pool, as a share at 3,000. Most of this has only moved | 51%, 51% | 46%, 43% |
| 6 | Reads of the CPU clock for an update at 3,000 | 6.3 | 0.6 |
| 6 | All system calls of the clients' threads for one | 8.6 | 2.8 |
| 6 | Those threads' share of all CPU | 23%, 23% | 20%, 20% |

## What failed, and what is left

- **Below overload no gain in CPU could be shown.** At 3,000 an update cost 244 and 261 µs before, and 253 and 289 after. The load generator, which is unchanged, cost 15% more
  in the latter runs. We had expected far more from the system calls. What remains on the clients' threads is flat: hashes, allocation, and parsing each message five times.
- **The aim of 90% in overload is missed.** At five times its best the cluster still saves only about 40% of that. Turning an update away costs an estimated 10 to 20 µs, in turns
  that compete with execution for cores, and the load generator takes over a quarter of the CPU. An update must be parsed and hashed first, since it may already have an outcome.
- Full sites still admit different updates, so many are checked again when their senders come back for the verdict.
- Not reading from a busy connection would cost nothing. We did not build that, because queries would wait behind the updates, and the backlog would only move into the sockets.
- At first the one task waited in the queue of a [rush](rush.md) as a whole, with its queries and pings. A clerk that joins a rush now gets a task of its own again.
- At first a voter parsed the start of every block to see whether it was light. The cost was already known.
- A voter still walks through a registrar's updates that came by gossip, if one that it passed on itself is behind them. That registrar's share bounds this.

## With far too few cores, some things got worse

Seven sites on the same six shared cores were offered 15,000 updates a second for 8 s by 100 registrars, which is about ten times what they saved.
These are all five pairs of runs. No answer was wrong, and no saved update was missing.

| | Before | After |
|---|---|---|
| Saved in all, thousands | 9.9, 17.6, 21.6, 17.3, 16.9 | 7.5, 13.3, 18.1, 20.9, 13.4 |
| Queries for absent names that were refused, % | 3.0, 0.5, 6.5, 0, 0.5 | 12.7, 7.9, 4.4, 6.2, 3.4 |
| The median time of such queries, ms | 34, 45, 39, 24, 68 | 81, 80, 93, 111, 68 |
| A small registrar's slowest update, s | 10 (not saved), 8.7, 9.8, 8.4, 7.2 | 7.6, 5.7, 6.8, 4.9, 6.5 |
| Until updates took their usual time again, s | 11.4, 10.4, 8.4, 11.0, 10.9 | 12.0, 9.3, 9.1, 8.1, 8.9 |

The cause has not been found. One guess is that the clients' threads used to wait for the pool's lock, and now take those cycles from execution and signing.
If so, the cure is a limit on their share of the CPU while they turn updates away. The aim of 3 s for recovery is missed. The load's senders go on trying for 10 s.

## On 32 cores

Three alternating runs without IFMA, on new seeds, of `septet-lab bench --size 50000 --registrars 400 --refresh off --qps 1000 --updates N`, for 10 s,
or 15 s at 3,000. They include the cheaper signing. The host was contended during the first pair. No answer was wrong.

| Offered each second | | `9c93cd50` | `38449058` |
|--:|---|---|---|
| 300 | p99, ms | 37, 40, 25 | 40, 30, 39 |
| 3,000 | p99, ms | 160, 109, 130 | 108, 101, 115 |
| 3,000 | Replicas' CPU, s | 167, 144, 142 | 122, 112, 132 |
| 12,000 | Saved each second | 3,714, 5,106, 6,154 | 5,652, 5,869, 8,019 |
| 30,000 | Saved each second | 4,276, 4,532, 4,673 | 5,586, 5,386, 5,935 |

`septet-lab larkspur --seconds 240` ran once at `38449058`, in that first pair, with its load generator 986 ms late at the p99. All 72,000 updates were saved and no answer
was wrong, but the p99 was 289 ms, the slowest update took 2,157 ms, and 6.5% of queries were lost. `9c93cd50` was not run beside it.
