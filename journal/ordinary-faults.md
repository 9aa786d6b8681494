# Ordinary faults on the map

The aim: on `deploy/world.csv`, every update is saved within 2 s while two sites are killed, paused, cut off or flush 100 ms slower, and while they return.

## In the simulator

Four pairs of sites had each fault for 15 s, at 60 updates a second and with a recovery every 6 s. This was before [the new order of leaders](leader-order.md). No sound site refused a query.

| Fault | Slowest update, in ms |
|---|--:|
| Killed | 1,512 |
| Paused | 1,353 |
| Cut off | 1,357 |
| Slow flushes | 1,788 |

One run with the new order, at 3,000 updates a second and with Dallas and Washington paused for 8 s, gave 1,449 ms.
With 1% loss and 300 updates a second, the p99 was 1,650 ms. The simulator has no congestion control, and the kernel at hand no netem, so BBR was not run.

## Leaders that vote late

Slow flushes cost most. Such a leader proposes just too late in every lap, and seldom lags by the round trip after which it is passed over.
A replica now times its own votes, and its peers give up its turns at once when it says that they are late (`consensus/late_votes.rs`).
Peers could instead pass over a leader whose last turn timed out, but a hostile predecessor might bring that about.

| Slow sites | Slowest update before | After one late vote | After three in a row |
|---|--:|--:|--:|
| Dallas and Washington | 1,821 | 1,236 | 1,349 |
| London and Tokyo | 1,835 | 1,564 | 1,678 |
| Washington and London | 1,494 | 1,494 | 1,591 |

These are single runs, and the last column also has the journal that flushes less often. One late vote is quicker, but a reviewing model found that a hostile leader could cause it with a large block. So it takes three.

## With real processes, short of cores

**This is not solved.** All runs were on a machine with a load of about 100 on 32 cores.

At 3,000 updates a second on ten shared cores, Dallas and Washington were paused for 8 s. The cluster kept up during the pause. When they returned, fetched 13 MB each and began their recoveries,
the slowest updates took 5.0 and 7.6 s in two runs. On cores that builds used too, some took over 10 s. The simulator shows no such thing, and sound leaders proposed up to 400 ms late, so the likely cause is a lack of cores.

On four cores, at 25 ms and 300 updates a second, three sites were paused for a minute. The registrars kept sending, so about 18,000 updates were open. In the 20 s after the pause the sites refused most denials and many or most
queries for the DNSKEY, and replies took up to 1.3 s. That is [bug 70](bug-70-dark-under-overload.md). The threads of all sites used this much time in the whole run:

| Threads | Running, in s | Waiting for a core |
|---|--:|--:|
| Votes, links and small batches | 41 | 281 |
| Clients' connections | 36 | 211 |
| Pledges, and executing blocks again for them | 27 | 155 |
| UDP | 18 | 116 |
| Leases | 12 | 69 |
| The transfer port | 12 | 65 |
| The mempool | 11 | 60 |
| Execution, assembling and large batches | 16 | 163 |

**A lower priority for the backlog did not help.** With niceness 8 for execution, signing, the mempool, gossip, storing, following and resharing, more queries were refused, in one run of each. With niceness 5 on the map, both runs collapsed.
The guess was that execution takes the cores, and it has under a tenth of them. The next things to try are to execute no block again for a pledge while a quorum is heard, and to make open updates cheaper at their connections.
These runs were before the client learnt to hold updates back while the sites are full.

## What returning sites cost the others

The same scene was run again on ten cores: the map, 3,000 updates a second, a recovery every 6 s, and Dallas and Washington paused for 8 s. The load alone takes seven cores. Builds ran beside it, so equal runs differ by a factor of two.
No sound site refused a query in any run.

| | Slowest update in each run, in s |
|---|---|
| Before, all sites on the same cores | 2.9 |
| Before, the two on three cores of their own | 1.6 |
| With no blocks forwarded to sites that are away, on the same cores | 2.7, 3.1, 3.2 |
| The same, on cores of their own | 3.6, 1.8 |

So forwarding less showed no gain in time. It was kept for the bytes: an absent site was sent each block six times.

**Bug 460.** The logs then showed a cause in the protocol. While two sites are away, every other vote is needed, and so each leader gets more time. A returning site passes certificates on at once, which made it count as present,
but it votes only when it has caught up. The five thus lost their extra time just when the cores were busiest. In both logs two sound leaders' views timed out within 1.5 s, and one vote to give up is then enough to keep a block from being finalized.
A site now counts as away for 5 s after a silence, if that makes exactly two. The simulator does not show this, since computing is free there.

**No lease for a holder that is late from the start** was built and [not kept](../experiments/late-holders/late-from-the-start.patch). In six scenes of the simulator it took up to 100 ms off the slowest query, and at most 29 ms off the slowest update, which was 1,259 ms.

The fix of bug 460 was not measured on real processes.

**Beside two hostile sites** nothing new was built. A search of half a core-hour on the map, with the present order of leaders, found 2,418 ms. That is far less effort than found 2,651 ms, so it shows no gain.
Giving no lease to a leader whose view has just timed out was rejected by argument: one of the two can stay just inside its timeout and keep its lease, so it would gain about one delay.
