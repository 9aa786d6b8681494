# A contended lock cost its threads their share of the cores

## The problem

On seven machines at 10,000 updates a second, beside 120,000 queries a second, a chair on a slow host read only half of its registrars' sockets.
Its extra threads for connections each ran 10% of the time, and waited for a core 76% of it. Query threads of the same priority ran 33% and waited 61%. A fair scheduler should have given both the same ratio.

## The cause

On Linux 7.3, a thread that calls `sched_yield` loses the rest of its time slice. Two processes shared one core for 2 s, and one of them yielded every 300 µs. It got 0.21 s, and the other 1.79 s.

We traced that call in one replica for 4 s, with four sites on four cores, at 7,000 updates a second from 3,000 registrars.

| Threads | Calls | From |
|---|--:|---|
| Execution, assembly and bulk work | 3,670 | Idle workers of rayon |
| Connections | 180 | `parking_lot`'s locks in the mempool: that for checking a batch, and the pool's |
| Votes | 25 | The same, mostly the pool's |

At about 3 ms each, 45 calls a second cost the connections' threads about as much as all the CPU time that they got. That this is what happened on the seven machines is an inference.

## What was changed

The mempool and every `Watched` value use the standard library's lock, which spins briefly and then sleeps (`follower/src/runtime/mutex.rs`). A second trace showed no call from the threads for connections or votes. **The gain has not been measured.**

## Then the whole replica

The idle workers of rayon still yielded, 32 times before each sleep. An earlier try with a preloaded library had decided nothing, since all sites were short of cores together, and then only the CPU for an update counts.
The harm shows when one site is slower than the others. So we pinned one replica of four to a single core, at 6,000 updates a second from 3,000 registrars, 50 ms apart. The machine was very busy. These are two alternating runs each.

| At the slow replica | With `sched_yield` | Without |
|---|---|---|
| The threads that assemble run; wait for a core, in cores | 0.09; 3.2 and 3.9 | 0.08; 0.5 and 0.5 |
| The threads for connections | 0.22; 1.5 and 1.7 | 0.20; 1.3 and 1.3 |
| A final block waits for execution, ms | 85, 473 | 54, 43 |
| It waits for assembly and is assembled, ms | 179, 437 | 134, 130 |
| CPU for an update, µs | 165, 177 | 155, 169 |

The pools are used only for large blocks, which a site has just when it is behind. So that site gave its cores to its clients, and fell further behind.

**The sandbox no longer allows `sched_yield`.** The call fails at once, and rayon, `parking_lot` and the standard library ignore its result and go on to sleep. The alternatives were a fork of rayon, or a pool of our own for five call sites.

- With all four sites overloaded at 10,000 a second, three alternating runs saved 7,307, 6,784 and 5,199 a second with the call, and 7,380, 6,940 and 4,145 without. Other jobs took much of the cores in the last pair. So it does not raise the highest rate.
  An update took 7 to 12% less CPU, and the median of those that were saved was longer in all three.
- A loop that spins until another thread has finished a few instructions now spins out its time slice if that thread was preempted on the same core.
- A replica without a sandbox still yields.
