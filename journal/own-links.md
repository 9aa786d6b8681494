# Links of our own, and the pace of blocks

## The problem

A block cost a replica 9 to 13 ms where its packets, flushes and signatures need 1.3. A stable leader between continents made a block every 10 to 12 ms, so all replicas together took 235 s of CPU
for 30 s at 300 updates a second, where rotating leaders had taken 85. The aims were 0.3 cores for a replica at that rate, a p99 of 20 ms with no delay, and at most 5 ms of an update for each millisecond of a flush.

## How it was measured

`septet-lab bench --size 5000 --qps 0 --refresh off --workers 1 --updates 300`, with `perf stat` and `perf record` on one replica for 5 s. All seven sites shared four cores, on a machine with a load average of 80 to 140.
Each row is one run, and equal runs differed by a tenth. **The counts are reliable, and differences in CPU of under a tenth are not.**

Our first dozen runs were worthless. The first signing stalled the busy cores twice, the pacemaker took that for lost packets, and for 10 s it allowed only 15 to 20 blocks a second. Later runs skip the first 11 s.

## The pace

The simulator, on the map at 300 updates a second, with seed 1:

| Gap between blocks | Median, ms | p99, ms | The simulator's own time for all sites, s |
|---|--:|--:|--:|
| 12 ms, as it was | 343 | 443 | 40 |
| 16 ms | 345 | 446 | 34 |
| **20 ms** | 347 | 452 | 29 |
| 25 ms | 349 | 445 | 26 |

So far sites make 50 blocks a second and not 83, for 4 ms. At first that gap held at every load, and two tests with 20 updates a second found the slowest update 1 ms too slow.
So few updates make few blocks anyway, and the gap now reaches 20 ms only at 100 a second. It counts the busiest registrar too, since a registry that sends all through one key has the same costs.

## The links

A message used to pass commonware's rate limiter, its router's task, a peer's two mailboxes and its writer, and each was encrypted by itself. On the way in it passed five wrappers of ours,
each read set two timers, and a further task sorted it by sender. Two connections to one peer needed a made-up second key. Links were the largest part of a profile, at 22%.

Now `net/calls.rs` dials and answers, with commonware's handshake and encryption. One task writes all that waits for a connection as one frame. Another reads, and puts each message into its sender's queue in its lane.
All limits stayed: handshakes by address and at once, the budget, each lane's rate and bytes, the queues, and 10 s without a link for a peer that is cut off. These things differ:

- The budget and the rates count each message of a frame, and the reader waits between them. A short message is copied out of its frame, or it could keep megabytes in a queue that counts its few bytes.
- A sender no longer drops what exceeds a lane's burst. The receiver holds it up, as before.
- The limit on handshakes from one subnet is gone. It was 256 times that for one address.
- A call from the end that should not dial is always refused.
- Commonware's counters for each peer are gone, and with them the leak of [bug 59](bug-59-undiagnosed.md).
- Heartbeats leave with the renewals of leases, so that the peer wakes once for both.

| No delay | Blocks a second | Cores | ms a block | Writes to sockets a second | Median, p99, ms |
|---|--:|--:|--:|--:|---|
| Commonware's network | 69.5 | 0.407 | 5.85 | 2,691 | 24.4, 46.6 |
| **Our links** | 72.6 | 0.402 | 5.54 | 2,827 | 20.1, 37.7 |
| And seals wait up to 10 ms for another packet | 68.7 | 0.415 | 6.05 | 2,178 | 23.7, 44.9 |
| And the publisher on the links' thread, and writers that yield twice | 63.1 | 0.403 | 6.40 | 1,916 | 22.5, 42.1 |

Two clusters that ran side by side on the same cores, at 15 blocks a second, gave 0.175 cores before and 0.166 after. In both pairs the thread for votes and links took about a tenth less for a block.

In the end we alternated `d524e100`, which has the new pace, with `5e4c074d`, which has all of this. The machine was busier still, so blocks took longer and were fewer. These are a replica's cores in two runs each:

| | Before | After |
|---|---|---|
| No delay | 0.41 at 41 blocks a second, 0.39 at 44 | 0.39 at 43, 0.41 at 52 |
| Sites 25 ms apart, 34 to 37 blocks a second | 0.36, 0.37 | 0.36, 0.35 |
| Idle | 0.125, 0.109 | 0.091, 0.106 |

**The 0.3 cores and the p99 of 20 ms were not reached here.** The map could not be timed on real processes, since its delays and seven sites did not fit on those four cores.

**Our main wrong guess** was that packets and layers were most of the cost. We expected a third, and got about 5%. Dropping a quarter of the writes changed nothing that we could measure.
The profile stays flat: the kernel's switches take 16%, sockets 7%, Simplex 12%, signing 11%, execution and assembly 14% and the publisher 11%. The dearest function is the allocator's, with 5%, which we take for cache misses.
A replica runs a great deal of code once for each block, on caches that others have just emptied. **So only fewer blocks save much.**

The seals' packets therefore wait only between far sites. There each would wake the peer by itself, and 20 ms add little to a proof's 330. Between near sites a guard would notice them.

## Tried or considered, and left out

| Idea | Finding |
|---|---|
| The publisher, or the pipeline too, on the links' thread | A third fewer `futex` calls. In two pairs of clusters side by side, both together saved 6 to 12% of the CPU, at unequal rates of blocks. But a large fence or block would hold up every vote |
| Storing versions at most every 40 ms | 160 flushes a second and not 194, and no gain in CPU that we could measure. Proofs would wait that long |
| One seal for several versions | About an eighth of the CPU, by the profile. A follower fences only the names in a step, so a step may not span two versions (`Unsound::Leap`). Steps would need a new format, and each unsealed one a proof of its own |
| Journals that are overwritten | Files and flushes were 5% of the CPU on a real disk, so this saves 2 or 3%. Telling a crash from damage rests on files that only grow |
| Half as many heartbeats | Under a tenth of the packets. A dead bulk connection would be found 50 ms later |
| Fewer certificates | They already share the packet of a vote or a share. Checking votes and certificates is 3% of the CPU |
| Longer idle views | An idle replica took 0.09 cores on this machine, about half of it for ten empty blocks a second. Their pace is part of the bound on an update's time |

## A millisecond of flush

It still adds 7 ms. Six flushes lie in a row, [two for each vote](group-commit.md#why-a-vote-takes-two-flushes-in-a-row). Two designs would remove the leader's two, and neither was built:

- A chair sends its vote unflushed, and after a restart never proposes again in a term that its journal shows. That is safe as far as we can see. But a disk could then lack a vote that was sent,
  which promise D59, the simulator's checker and the model `flushes` all exclude, and every restart of a chair would end its term.
- A voter flushes its intent when the block arrives, before the leader's vote does. That keeps every promise. It needs a new record in the journal, and a scheme that signs only what an intent allows.
