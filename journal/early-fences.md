# Blocks are fenced and released while the sites vote on them

Between continents this takes the median update from 581 ms to 445 while leaders take turns, and from 468 to 338 under a stable leader.
A first attempt let two hostile sites or three slow disks get queries refused, and was not merged. This one lets the other sites' grants tell a query that a block cannot have been published.

D is the longest one-way delay. Times are in ms and in the simulator's virtual time, from Washington on `deploy/world.csv`, with seed 1, 40 updates a second for 10 s, the shared clock and the default serial period.
Each figure is one run. Those for a stable leader are of a build in which its timeouts were still being tuned. [The switches](../experiments/early-fences) give each row. Nothing here was timed on real processes.

## The problem

A site fenced a block only once it knew it to be final. Sydney learns that last, and its report must then cross the world again, long after the central sites have their three signature shares.
A model of the pipeline put 140 of an update's 576 ms on that.

A fence that goes up sooner depends on ordering, and cannot be taken back. A site must answer with two others silent, so it hears five, of which two may lie. If all that those know is "I have voted to finalize",
it can neither give the old answer nor make the new one. So a design can have only two of these, for *every* pair of hostile sites:

1. An update is published before five sites have said that its block is final.
2. After the third acknowledgment no site gives the old answer.
3. No query waits for ordering.

The product has the first two. It has the third against the one pair that could make a query wait for too long, and bounds the wait against the others.

## What each part gains

Median and p99 of an update.

| | Leaders take turns | A stable leader |
|---|--:|--:|
| Fence once final, as before | 581, 694 | 468, 479 |
| Fence early, release once final | 555, 664 | 450, 463 |
| Fence when notarized, release with the vote to finalize | 478, 629 | |
| And the two remotest sites fence on accepting | **445, 627** | 314, 396 |
| And three bystanders must have executed the block | 516, 630 | **338, 441** |
| The chosen row at 300 updates a second | | 343, 393 |
| Algorithm 13: before | 579, 692 | 469, 480 |
| Algorithm 13: the chosen row | 519, 657 | 406, 425 |

The tree as merged, which has other changes too, gives 458 and 631 while leaders take turns.
The second row was measured before a site counted its own release by early reports, and is by distance alone 388 under a stable leader. It is what a cluster gets while it releases nothing early.
A block that may not be fenced early holds up those behind it. The run at 300 a second had one under its load, which changed a record that all denials carry, and that is enough to set the p99. Its zone is small, and a larger one has fewer such blocks.

### What queries pay

Median and p99 among the queries that wait. No query for an unchanged name or the SOA waited.

| | A changing name | A denial | Denials that wait |
|---|--:|--:|--:|
| Turns, before | 37, 172 | 79, 172 | 3.1% |
| Turns, early | 41, 228 | 90, 259 | 3.6% |
| Stable, before | 37, 170 | 80, 170 | 3.1% |
| Stable, early | 57, 262 | 107, 271 | 3.9% |
| Stable, early, algorithm 13 | 39, 260 | 89, 280 | 5.3% |

These waits count from the query's arrival, which is mostly before the update is acknowledged. Where sites ask their peers for each query, a changing name took 252 and 421 before, and 246 and 368 after.

## Why the first attempt failed, and what mends it

Each cell has the longest wait of a query, and how many were refused. The limit is 1,612. Leaders take turns. The first attempt had no serial period.

| | No early fences | First attempt | Now |
|---|--:|--:|--:|
| A hostile leader leaves its block undecided, and the next wastes its view | 244, 0 | 1,655, 0 | 1,080, 0 |
| The same where sites ask their peers | 724, 0 | 1,913, **6** | 739, 0 |
| The worst of 116 searched plans, with either clock | | | 1,371, 0 |
| Three disks flush in 200 ms | 221, 0 | 1,748, 0 | 509, 0 |
| They flush in 900 ms | 221, 0 | 2,270, **202** | 445, 0 |
| Two sites are dead, and 1% of the packets are lost: four seeds | 1,305, 0 | 1,638, **2** | 1,428, 0 |

**The dependence is confined.** No block is fenced early that raises the serial or changes an NSEC3 record of the apex or its wildcard. A waiting query remembers the fact that holds it, and goes on when that is no longer fenced.
It used to wait for all that was fenced when it came, which may be undecided.

**Grants spare queries.** Each grant says how far its grantor had released when the ask came. If five that were asked for after a query's arrival are below a block, nobody had published it, and the query ignores its fence.
The fence itself stays, so this needs none of the generations that we had planned for taking it back. A block that no honest site has released holds a query for one round trip at most.

**Bystanders.** Under a stable leader that is not enough. By a count of its deadlines on the map, a hostile leader and a hostile deputy can hold a query for 1,800 ms, and a search of 56 plans reached 1,555.
But that is one known pair. So a version is published early only once three of the *other five* sites have executed it, and a query is spared if all five say that they have not.
If the pair is hostile, those five are honest and answer: a script that held a query for 1,272 ms then holds it for 458. If one of the five is hostile, the deputy is honest. The count for that is 1,550, a search of 50 plans reached 1,298, and the worst of six more that were written by hand 1,398.
The same rule covers slow disks, since their sites still answer. It cost 24 ms until [bystanders trusted themselves](a-bystander-trusts-itself.md), because the leader's own word no longer counts. While leaders take turns it would cost 71 and is not needed, so all seven count.

**Probation.** A failed leader gets grants of no length until the next block is final. Under a stable leader that took the slowest update of one attack from 2,154 ms to 1,887. While leaders take turns, we found no plan in which it mattered.
If a block that was released early is undecided, all sites go on probation, since a lease holder is then as dangerous as a deputy. An honest site's queries wait a round trip meanwhile.
At 1% loss, 11% of the queries for unchanged names then wait, where 4% did.

**Early release is turned off** while timeouts are lengthened, while fewer than five sites have been prompt for 5 s, and on tables for which ten hops would exceed a query's limit.
That last rule takes the mean of each site's longest delay for a hop. It is an estimate that agrees with the count on the map, and not a proof.

## Other decisions

**Floors do not rise with early fences** for a holder that has had grants all along. An early release names it instead. Otherwise a candidate, or a site on a slow disk, would lose its lease while a block is undecided.

**The release goes with the vote, not with the certificate.** A site that released on certifying could crash before the block was on its disk, and then pledge without it.

**A lease no longer implies that the log has been executed.** The quota hints, the delay of repeated updates and the port's `/fence` relied on that, and no test showed it. They now go by the lease as it stood before the oldest undecided fence.

**Even tables have no early fences.** The ordinary ones arrive with the signature shares there. At 25 ms the first attempt gained 4 ms, and made a changing name wait 57 ms in place of 14.

**Messages.** A site sends two lease messages for each block, as before, and a remote one three. What no version waits for goes with the next block's news.

## What failed, and wrong guesses

- A longer limit for queries, and a pause after each undecided block. The first loosens a promise, and the second leaves the first episode too long.
- A time limit on the early report. The site that publishes may be one of the two that do not answer.
- That the first attempt's 1,652 ms were made of leases, so that probation would mend them. Confining the fence did.
- Putting the leader *before* a failed view on probation whenever its block was not final yet. Beside two dead sites that made a quarter of all queries wait.
- Stopping early releases only once a quorum needs every site. With 1% loss, the blocks that were released just as two sites died got 18 queries refused.
- Having a site warn its peers a round trip before it gives a leader up, so that no released block is ever undecided. On paper it keeps the 24 ms, and adds over 100 to each failure of a leader. It was not built.
- Acknowledging before the second round of signing was not built either. With bystanders it gains Ed25519 nothing, since their reports come after the shares. Algorithm 13 would gain up to 68 ms.

## What is open

[A later change](lost-packets-and-leases.md) replaced the rule for prompt sites, and mended most of this.

Two dead sites beside 1% loss get queries refused where sites ask their peers: 1 to 4 in 10 s on three seeds without early fences. Under a stable leader one was refused with the shared clock too, which was not compared with a run without them.

## The tests

`protocol/tests/main/freshness/early.rs` lets the attacker order the blocks within what Simplex allows, beside restarts and handovers, and has 14 mutants. The one that fences a handover early survived 300 worlds and is left out.
`publication.rs` tests that rule directly, and those for the delays, deferred NSEC3 records, sparing, bystanders and probation. No test covers the rule for a block that raises the level. `early_pledges.rs` has four mutants.
The simulator checks what ordering tells the leases, and has four planted bugs for early fences. `lab/tests/main/early_fences.rs` plays seeds on an uneven table.
`rough_seeds_keep_every_promise`, which failed with the first attempt for a reason that was never found, passed with this one.

## The rules in full

The remotest site is the last to learn that a block is final, and its [fence](../docs/DESIGN.md#5-freshness) would then have to cross the world again.
So if the one-way delays in the table differ by 5 ms or more, the sites fence and release a block while they still vote on it. There is no setting for that, but it needs a [serial period](../docs/serial.md):
a block that raises the serial, or changes an NSEC3 record that all denials carry, is fenced only once it is final.

A query for one of the block's names then waits until the block is decided, or until the other sites have told this one that it cannot have been published. Queries for other names and for the SOA do not wait for that.
The sites release no block early while their timeouts are lengthened, or if the table would let hostile leaders keep it undecided for longer than a query may wait.
They fence none early while many links are late, and say so in their logs. That takes four links within 1.5 s, beside those of the two worst sites, as with three slow disks or from about 0.1% packet loss. Leases between far sites then last up to 340 ms longer, so that a lost packet seldom makes queries wait.
If ordering stops while more than two sites are faulty, queries for the names of the undecided blocks may be refused.
