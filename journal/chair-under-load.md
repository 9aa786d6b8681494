# The chair behind a backlog

## The problem

On seven machines, 10,000 updates a second beside the full query load [collapsed with no fault](where-the-time-goes.md), while a quarter of the cores were idle. The chair's counters and the sites' logs show three steps.

1. Before anybody had quit, blocks fell from 36 to 15 a second. The chair's congestion control answered a late block with a longer gap. That suits a cost for each block, as of a slow disk.
   But here the cost was for each update, so a longer gap made a larger block, which was later still.
2. Deadlines counted only distance, so the sites quit the chair. Each new one began with about 6,500 updates in one block, on connections that had been idle, and was quit too. Some drew complaints for updates that had waited 5 s in a fair queue.
3. With six blocks a second nothing overlapped, a seal took 1.8 s, and the limit on unsealed work then allowed less than the load.

## The rules

They are in `mempool/crowds.rs`, and [latency.md](../docs/latency.md#under-heavy-load) has their numbers.

- **A crowd is worked off in small blocks,** every 15 ms, whatever the congestion gap says. The chair still adds no block to one that is late.
- **Deadlines grow with what waits, while the chair is new or gets work done.** A silent chair and a deputy get nothing.
- **A backlog that gets its share draws no complaint,** however old it is.
- **Far sites may have half as much again unsealed:** 22,000 updates on the map. At 1.8 s to a seal that is 12,000 a second. A hostile chair can put as much more work ahead of an update.

Each registrar counts only for a part of a crowd and of the work, so one key buys a hostile chair no time.

## What it costs and gains

The simulator has no cost of computing and no slow start of TCP, so it shows mainly the price. These are the slowest updates in ms, on the map at 10,000 a second from 100 registrars, one run of 3 s each.

| Scene | Before | Time for any chair with a crowd | Only while it is new or at work, and the larger limit |
|---|--:|--:|--:|
| The chair is killed | 1,159 | 1,587 | 1,151 |
| The chair and its deputy censor from the start of the load | 1,644 | 2,526 | 1,861 |
| They withhold their blocks | 1,697 | 2,875 | 1,980 |
| The sites run in turn, for 50 ms each | 1,875, and the chair falls | Not run | 1,532, and it stays |

The middle column failed because a chair that stops makes the very crowd that excuses it. A chair that turns hostile in mid-load keeps its excuse for up to half a second, and one that goes on with a fifth of the work gets all 1.5 s. We did not run those.

Real processes ran on seven cores that compilers used too, with the chair and its deputy silent. The two builds differ in other changes as well, and the cores were saturated, so these runs decide nothing.

| Updates a second | Before: median; p99 | After |
|---|--:|--:|
| 7,000 | 2,424; 4,092 | 3,027; 8,952 |
| 6,000 | 2,584; 4,683 | 2,395; 3,705 |
| 6,000 | 5,826; over 1% unsaved, and three changes of the chair | 3,139; 7,712, and one |

From proposal to finalization took about 950 ms after the change and 630 before, and signing took less. So on full cores the queue has moved into ordering. We did not measure each rule by itself.

## Options that lost

- **Let each site measure how late it is itself.** That would cost nothing on fast machines. But most of the time is lost before a block is read, in TCP and in the wait for a core, and the chair decides when it sends.
- **Lengthen deadlines by the rate of saved updates.** That rate is zero as a peak begins and after a change of the chair, which are the two moments that need it.
- **Keep the first block of a term large,** so that it holds all that waited. It saves two hops where links and cores are free, and was what the voters could not take in time.

## A wrong guess

We expected starved cores on one machine to reproduce the collapse. They did not, at 5,000 to 10,000 a second: all round trips grew too, and deadlines already allow for that. The collapse needs links that are quick while the work on blocks is slow.

## A chair that does not read its clients

With those rules, [the next run on seven machines](where-the-time-goes.md) had a chair that read only half of the registrars' sockets. It ordered 6,800 updates a second in blocks that were not full, and kept its seat.
Each site passed on 1,600 updates a second, all sites the same ones, and a chair owes only what it has been sent. So that budget, which was meant to spare an honest chair copies, was also all that a hostile one had to do.

**The rule** is in `mempool/oversight.rs`. An update is *left out* if for a whole turnaround it was due, the chair had room for its registrar, and the chair's blocks were finalized. Those updates have a second budget, of 26,000 a second.
The chair then has them, and owes them like any other. A chair without room gets no more copies than before, and nor does a new one until it has had a turnaround for its backlog. One registrar gains no new way to frame a chair, since it still owes only what it was sent.

These are the median and the slowest update in ms, from one simulated run each, with signed acknowledgments. The option `--deaf` keeps the load from one site. No chair fell unless the table says so.

| Scene | Before | After |
|---|--:|--:|
| A deaf chair, D = 25 ms, 6,000 a second for 2 s | 2,325; 5,276 | 291; 351 |
| The same at 4,000 a second for 11 s | Not run | 301; 357 |
| A deaf chair on the map, 10,000 a second from 3,000 registrars for 3 s | 5,135, and 29% not saved within 10 s | 704; 1,029 |
| No fault on the map, 10,000 a second from 100 registrars | 775; 884 | 774; 884 |
| The same, and the chair and its deputy censor | 1,313; 2,298, and the chair falls | 1,382; 2,316, and it falls |
| The sites run in turn for 50 ms each, on the map at 8,000 a second | 1,427; 2,068 | 1,297; 1,768 |
| Links that are too thin: 96 KiB a delay, D = 100 ms, 5,000 a second | 984; 2,671, and one chair falls | 984; 2,651, and one falls |

The updates that go again, one for each registrar, now have a limit for each message. With thousands of registrars that are owed something they could have exceeded what the lane allows.

**What it costs.** A chair that has the updates and is merely slow gets up to six copies of each, 18 MB a second at 10,000 updates, and must hash them. It is also held to its whole backlog now, so it falls if that outlasts [the allowance](#the-rules).
The simulator has no cost of computing, and we did not run real processes. So we do not know whether the slow chair of the seven machines would have kept up or fallen.

**Options that we did not build.** A larger single budget would send an honest chair six copies of every update. Passing on only after a block that was not full would spare a slow chair the copies, but a hostile one could make few and full blocks.
