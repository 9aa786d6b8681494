# A bystander need not wait for other bystanders

This takes the median update on the map from 346 ms to 322, in the simulator at 300 updates a second, and keeps promise D8. One run of 20 s on real processes, on nine shared cores of one machine, gave a median of 320 ms and a p99 of 354.

## Where the time went

A model of distances alone (`experiments/distances`) gives each site's time for each step, with the chair and the registrars in Washington.

| The third acknowledgment waits for | Ed25519 | Algorithm 13 |
|---|--:|--:|
| The finalization and the fences: the limit | 276 | 276 |
| And the second round of signing | 294 | 388 |
| And three bystanders' word, at every site | 320 | 388 |
| **And that word only at the chair and its deputy** | **294** | 388 |
| The same, and not for the second round | 288 | 288 |

The simulator adds 26 to 28 ms to these. About 10 are the wait for the next block, which comes every 20 ms. We put the rest down to three flushes in a row, of 0.2 to 4 ms each at the slowest of five sites, and did not measure that.

## The rule

[Early fences](early-fences.md) let a query pass an undecided block if all five of the block's bystanders say that they have not executed it. So nobody may publish it before an *honest* bystander has.
Every site waited for three bystanders' word, of which one is honest. But the promises are only about honest sites, and a bystander that has executed the block knows of an honest one: itself. Its own later grants then say so.

Now only the chair, its deputy and replicas that are not in force wait for three. The rule for sparing is unchanged, so no query waits longer. Dallas, Frankfurt and London acknowledge without Washington, which hears their word as soon as its registrars do.

The model of freshness plays the new rule, and catches the mutant in which a leader trusts itself too.

| Median and p99 in the simulator, ms | Before | After |
|---|--:|--:|
| Washington, 300 updates a second | 346, 359 | **322, 335** |
| Washington, 40 a second, as below | 342, 358 | 319, 333 |
| Dallas | 370, 388 | 342, 362 |
| Frankfurt | 400, 415 | 401, 419 |
| London | 384, 402 | 384, 402 |
| Tokyo | 480, 496 | 473, 487 |
| Sydney | 526, 544 | 504, 521 |
| Sao Paulo | 451, 466 | 429, 443 |
| A query for a changing name that waits, at 300 a second | 57, 240 | 45, 233 |

Each is one run with seed 1. By distance, the last site shows an update 74 ms after Washington's third acknowledgment, where it was 48. That site is Sydney, the deputy, and it is no later than before.

## What is left, and was not built

**Acknowledging before the second round of signing** would gain Ed25519 6 ms, and algorithm 13 100 ms. The last site would show the name 80 ms later with either, by distance. It would also gain Frankfurt and London about 50 ms with Ed25519.
But those 80 ms hold only while the signers keep up. Fences are put off only once signing is 1.2 s behind, so until then an overload would move its wait from the registrar to the resolver, and hide it from the registrar's congestion control.
A cluster that can order but not sign, as in [bug 1100](bug-1100-saved-and-never-sealed.md), would also go on acknowledging names that it then refuses. It needs a rule that turns it off within 100 ms of a lag, and outcomes that the mempool can read before the version is assembled.

**A block every 10 ms** would gain about 5 ms, at twice the blocks.
