# The slow updates around a recovery

On the map, a recovery every 15 s took the p99 from 354 ms to about 460. Most of the slow updates did not meet the handover. They came in the two seconds before it, in which a far candidate held leases and fenced nothing early.

## How we knew

The simulator logs each measured update with `--log septet=info,septet_lab::sim::measure=debug`. We listed those over 355 ms beside the recoveries' events, with
`septet-lab sim --seed 1 --delays deploy/world.csv --measure --updates 100 --seconds 24 --recover-every 3 --delegations 4000`. All times are virtual, in ms, from Washington, and of one run each.

| Cause | For how long updates were slow | They took | Now |
|---|--:|--:|---|
| A candidate in Tokyo, Sydney or Sao Paulo holds leases, and fences only final blocks | 2,200 | 400, 450 and 385 | Gone |
| The replica that it has replaced does the same | 100 to 150 | 400 to 460 | Gone |
| A new candidate asks some sites for leases before the others hear it | 70 to 500 | 380 to 460 | Gone |
| The block with a ticket is not fenced early | 120 | Up to 480 | Gone |
| The epoch ends, and the blocks after its last are void | 200 to 240 | Up to 570, or 665 beside the first cause | Up to 555 |

We had expected the chair's own handover to be the worst, and the rule for [late links](lost-packets-and-leases.md) to matter. The chair's is like any other, and in the simulator that rule never turned early fences off.

## The changes

**A replica without a vote fences early** (`consensus/observer.rs`). It does so once three voters have accepted a block. The leader's word alone would be about 30 ms sooner at Sydney, but would let a hostile leader make a candidate execute blocks that no voter has checked.
This needs no new rule for freshness. It reports the block as accepted, which counts only for a receiver that knows that very block to be notarized, and the model of freshness already lets every replica do that.
By itself it mended the first two rows, and took the median of that run from 330 to 323.

**A candidate asks for leases only once it hears all sites,** or a retry's time after it has heard five. A release names its holders, and a site that does not hear one of them must wait for ordinary releases.
Our first form asked as soon as it heard five, and Sydney's candidate then still held updates up for 400 ms.

**A ticket may be fenced early.** It only adds a voting key, and a holder counts no grant under that key until the roster or a move names its incarnation. Those still wait for the ordinary fence, and so does any key that changes or goes.
`publication.rs` has a case for each of the three.

**An epoch's first block is fenced on accepting** at the two remotest sites, like any block that directly follows its parent. That takes about 15 ms off the updates that waited for the new epoch.

## Together

With `--seed 5 --updates 300 --seconds 30 --recover-every 15 --delegations 20000`, which recovers Sydney and Sao Paulo:

| | Median | p99 | Slowest | Over 375 ms |
|---|--:|--:|--:|--:|
| Before | 324 | 507 | 654 | 14.8% |
| After | 322 | 467 | 555 | 2.4% |

**The target of 375 for the p99 is still missed,** and nothing was timed on real processes. What is left in that run are the two ends of an epoch, and three single blocks that were not fenced early, each of which held 60 to 130 ms of updates up.
Those are probably ticks of the serial, or changes of a record that all denials carry. We did not check.

In a zone of 4,000 names, both builds had a p99 of about 610, from bursts of updates that took 620 ms. The load there gives every name a DS within 13 s, so we take those for [contended versions](deferred-nsec3-fences.md). The zone of 20,000 had none.

## Not built

**Having a candidate ask only at its handover** would need no early fences. But its lease would come up to 100 ms after it begins to answer, which moves the wait to the resolver.

**The void blocks remain.** The chair learns 205 ms after proposing a block that it has ended the epoch, and only then can the next engine start. An update that just misses that block waits those 205 ms more.
At one recovery in 15 s that is 1.4% of the updates, so it sets the p99. With the default of one in 86 s it is 0.25%. Only an engine that starts before its first block's parent is final would remove it, and its voters' keys would then depend on a block that may be lost.

**The median** is 322 ms, against 294 for distance and signing. [The rest](a-bystander-trusts-itself.md#where-the-time-went) is half a gap between blocks and three flushes in a row.
