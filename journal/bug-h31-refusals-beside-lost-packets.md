# Bug H31, and the refusals of bug 22: sound sites refuse queries beside two dead sites and lost packets

**Partly fixed.** It was found by a model that wrote none of the code. No answer was wrong.

**How it showed.** On the map, with two sites dead and 1% of all packets lost, real sites refused 13 of 54,770 queries. About half of those were [bug H30](bug-h30-first-query-of-a-connection.md). With that fixed, two runs refused 2 of 26,477 and none of 28,479.

**Early fences were suspected, and are not the cause.** The sites give them up within about a second of the first losses. In the real run they had been off for 70 s when the queries were refused, and in two simulated runs for 2 to 6 s. So they stay.

**Cause.** Beside two dead sites, a holder needs a grant from every other survivor, and leases had only one connection to each. A lost packet stalls that for up to two round trips.
A site that asks its peers needs an ask and a grant for each query. One loss in each direction between Sydney and São Paulo takes five round trips, which is 1,640 ms of a query's 1,612.
In the real run both those sites held all queries for 1.3 to 1.6 s at the same moment.

**What we tried,** with `septet-lab sim --delays deploy/world.csv --measure --denials --updates 40 --kill 1@1 --kill 2@1 --loss 1 --clock peers`. [The switches](../experiments/lossy-leases/README.md) are kept.

| | Seeds that refuse | Queries refused | A changing name's median wait, ms |
|---|--:|--:|--:|
| Before | 3 of 6 | 24 | 512 to 701 |
| No urgent asks to far sites, so that there are fewer packets to lose | 3 of 6 | 37 | 460 to 573 |
| Renewals over both connections | 0 of 6 | 0 | 358 to 423 |
| Both | 1 of 6 | 1 | 357 to 378 |
| Renewals over both connections, only while every grant is needed (the fix) | 1 of 12 | 3 | 367 to 443 |
| The same, with spare connections for silent links | 0 of 13 | 0 | 351 to 423 |

**Fix.** While links are late and no more than a quorum have lately granted, each renewal to a far site also goes over the bulk connection. The two connections stall independently.
A copy counts only if its ask is later than the last one of the same run. It does not count as a sign of life, so the failure detector and the deadlines still see the stalls.
An original always counts, however old its ask. Our first version dropped such asks too, but a machine that is restored with its memory would then be granted an ask from its own future.

The script then refused none of 28,493 queries, and none of 28,244. Refusals were so rare before that those runs prove little.

**Cost.** One byte in each lease message, within protocol 10, and 20 more small messages a second on each far link while the condition holds.

**What stays open.** Both connections can stall together, and a changed name also waits for signature shares, which have only one. That would take a transport without head-of-line blocking.
The two tests `known_bug_22_nor_do_*` show it. The one for sites that ask their peers now has 6% loss, as the other has, since at 1% it would fail only by luck.

**Tests.** lab: `lost_packets_seldom_hold_up_a_query_at_sites_that_ask_their_peers`, whose scene gave 653 ms without the copies, for a limit of 480. protocol: `renewals_are_copied_only_to_far_sites_and_while_every_grant_is_needed` and `a_copy_counts_only_if_it_is_ahead_of_its_original`.
