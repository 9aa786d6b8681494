# Lost packets beside two dead sites: fewer early fences, longer leases, and no second wait

[Early fences](early-fences.md) had made sites refuse queries beside two dead sites and 1% loss, which [a check](check-of-fences-and-clocks.md) found and could not mend. Its test passed only by the luck of its seed.

All figures are from the simulator, with `septet-lab sim --seed N --delays deploy/world.csv --measure --denials --updates 40 --kill 1@1 --kill 2@1 --loss 1 --clock C`, under the chair.
A seed is *bad* if a query is refused, or waits beyond the limit of 1,612 ms. Other changes landed between the rows, so only rows with the same letter share a build.

| With a timekeeper | | Bad seeds | Refused | Longest wait: median of the seeds, ms | Unchanged names that wait |
|---|---|--:|--:|--:|--:|
| Before | a | 7 of 8 | 30 | 1,626 | 79% |
| Never an early fence | b | 4 of 27 | 10 | 1,385 | 78% |
| 1. No early fence while links stall | b | 4 of 27 | 6 | 1,346 | 79% |
| 1, and 2. leases that are 340 ms longer meanwhile | b | 1 of 27 | 1 | 1,183 | 24% |
| 1, and 3. no second wait | c | 4 of 27 | 9 | 1,326 | 78% |
| 1, 2 and 3 | c | 1 of 27 | 1 | 1,163 | 24% |
| 2 and 3, and never an early fence | c | 2 of 27 | 3 | 1,252 | 25% |
| 1, 2 and 3, with 2 by each pair's distance | d | 0 of 27 | 0 | 1,103 | 26% |
| The same with the shared clock | d | 0 of 18 | 0 | 1,042 | 21% |
| A link is late only after a round trip more | e | 1 of 27 | 94 | 1,162 | 28% |
| Lateness is remembered for 1.5 s, and not 5 | f | 0 of 27 | 0 | 1,149 | 24% |
| The same with the shared clock | f | 0 of 18 | 0 | 1,040 | 21% |
| **As in the product: it also takes four late links, and not one** | g | **1 of 27** | 1 | 1,055 | 26% |

| At sites that ask their peers | | Bad seeds | Refused |
|---|---|--:|--:|
| Never an early fence | b | 9 of 9 | 133 |
| 1 and 2 | b | 9 of 9 | 123 |
| 1 and 3 | c | 7 of 9 | 27 |
| 1, 2 and 3 | c | 8 of 9 | 53 |
| 1, 2 and 3, with 2 by each pair's distance | d | 6 of 9 | 24 |

**So early fences no longer add refusals, but this scene still has some.** With a clock they are rare: parts 1 and 2 have left one bad seed of 27 in some builds, and none in others. Every link is then needed, and two stalls in a row can outlast any query's limit.

## 1. Early fences stop while many links are late

We expected the fences that are up as the sites die to be the cause, as the check had. But most refusals came seconds later, since a block was still fenced early, and only no longer released early.

The check had tried "no early fence unless five sites are prompt". Each site judged that from its own six links, and one honest site that releases early is enough to hold a query. At 1% loss a site needs seconds to see three of its links stall.
Now each lease message says which peers its sender has found late in the last 1.5 s: silent for a renewal and the slack, slow to answer, or with a slow disk. Every site blames the two sites that explain most of that, and counts the late links that are left (`publication/promptness.rs`).
Four turn early fences off, which is what a third slow site causes, and they return once fewer than two are left.
The cluster has 42 directed links, so it soon knows of the loss: within 0.3 to 0.6 s while one link was enough. Two hostile sites cannot turn early fences off, since all that they say or cause touches themselves. Two dead sites on sound links do not either.

**Our first form was far too touchy, and only separate machines showed it.** One link that was left turned early fences off, for 5 s. On seven virtual machines with almost no loss, the median at 300 updates a second rose from 426 ms to 488.
The acknowledgments there followed the pattern of ordinary fences at all sites, for 26 s of 30. The chair's links stalled for 110 to 200 ms about once in 20 s each, which is twice a second if all 42 do. That build did not log the rule's verdict, so the cause is inferred.
The first signing also turned them off for the first seconds of every benchmark, and no longer counts. The present form has not been run on separate machines.

The price is the gain of early fences, about 130 ms at the median, while they are off. In 15 s of the simulator at 300 updates a second, with no site dead:

| Loss | They were off for | Median update, ms |
|--:|--:|--:|
| 0.03% | No time | 330 |
| 0.05% | 2.5 s | 363 |
| 0.1% | About 11 s | 485 |

## 2. Leases allow for a lost packet meanwhile

Even without early fences, 4 of 27 seeds were bad under the chair, against none of 8 while leaders took turns. The chair sends more packets, so a link is stalled for about a quarter of the time, and four queries in five waited for a lease.
The longest waits were all a wait for the lease of up to a second, and then one for a version.

While the links stall, a lease between far sites now lasts two of their round trips longer, within the 340 ms that restarts already wait out. So does the time that a holder has for its fence. A query's own limit does not grow.
A dead or hostile holder can then hold a version up for that much longer, which shows as waits of up to 1,440 ms just after the sites die. Sites whose round trip is within the slack keep their leases as they are, so the default cluster's 160 ms stand.

## 3. A query does not wait for what was fenced while it waited for its grants

A query took the height that it needs from the first view whose lease covered it. After a second's wait, that had a second's worth of later versions.
Each grant already says how far its grantor had fenced and released. So once five that were asked for after the query's arrival show nothing beyond the published version, the query passes all fences (`Leases::current_until`).
That is the rule which spares queries an early fence, with the published version in place of the last final one. It needs no clock, and mirrors use it too.

It does not hold across a handover, since a successor's grants say nothing of what its predecessor has released. A test checks that clause directly, and the model of freshness has two mutants for the others.

We expected this to be the cure, and it changed nothing measurable at sites with a clock. We did not find out why. At sites that ask their peers it takes away about two thirds of the refusals, or more. Without loss it leaves their median and p99 as they were.

## Not built

- A rule that spares a query whenever the *leader* is one of the two silent sites: four of the other six would attest, and five spare. It would also cover blocks that are released just before loss begins and the chair dies. It puts a fourth far site into every update's path.
- Lease messages on both of a link's connections. A stall would then need a loss on each.
