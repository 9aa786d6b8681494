# Bug 120: the survivors refuse all queries for 2 s when an outage begins

**Open.** It came with [the fix of bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md), and breaks B16 of [the list of promises](../crates/check/promise-list.md). No answer is wrong.

**How it showed.** In the scenarios `still` and `split` of [the promise check](promise-check.md), three sites failed at once, and the others refused every query from 0.15 s to 2.1 s later.
The simulator gives the same, or up to 2.4 s after a partition (`known_bug_120_the_survivors_refuse_no_query_when_an_outage_begins`).

**Cause.** A site counts as absent only once it has been asked for 2 s in vain. Until then five pledges are needed, and four survivors have only four.

**Why it stays.** For those 2 s a survivor hears just what a site does whose links to the honest sites have stalled, while two hostile ones save updates with those and pledge that nothing has changed.
To answer in both runs gives stale answers with two faults, which is the worse bug. With three pledges enough, `two_hostile_sites_feign_no_outage_while_the_answers_of_the_honest_ones_are_late` fails.
To hold the queries until it knows would break the promise that none waits for over 500 ms. A shorter time than 2 s would let a shorter stall deceive it.

**Refused connections.** A site whose process has ended refuses them, which no delay can feign. But a reset bears no signature. Whoever can put packets on the path can forge one, and a firewall that is being reloaded may send one.
The asker hears the same whether four sites have died or those resets are false. In the second run the four go on saving updates with two hostile sites, whose pledges and its own would be enough at once.
So a moment of false resets would do what now takes a cut of 2 s. That would trade refusals for stale answers, and it was not built.

## What resolvers make of it

BIND and PowerDNS Recursor ask each server once, and fail the lookup when all have refused. So what counts is whether the survivors' waits add up to the 2.16 s of darkness.
A site that was cut off used to hold a query for only 300 ms, which was meant for the busy seconds after an outage. It now holds it for the full 500 ms, until it has served in the outage.
[docs/serving.md](../docs/serving.md#the-first-seconds-of-an-outage) has the figures. With four sites left and closed ports, `9c93cd50` failed 147 of 250 lookups with each of the two, many of them for [bug 176](bug-176-denials-without-soa.md). The longer wait was not measured by itself.

## Asking sooner

At 25 ms, four waits come to 2.1 s, and three to 1.6 s. With closed ports, BIND and PowerDNS Recursor still failed 1.6 to 3.2% of lookups with four sites left, and 14% with three.
A probe showed that the lease ran out 0.12 s after the kill, and the first answer came after 2.30 to 2.34 s. The first question for a pledge had waited for five renewals in vain.

A site now asks as soon as its lease has run out and more than f sites have missed a renewal. The first answer came after 2.12 to 2.15 s, in the same binary. No rule changes: a site is still absent only after 2 s of questions.
Only the silent sites are asked so early, since the others would say that they still vouch. The site gives its own pledge no sooner, since a pledge holds releases back.
It also wakes exactly when the lease runs out and when a site becomes absent. That alone changed no count in the simulator.

**A mistake on the way.** At first each site was asked from when it fell silent. One was then absent a moment before the others, which began the outage with too few absent for [an older SOA](older-soas.md).
PowerDNS Recursor failed up to 45 of 250 lookups. Beginning with three together was not enough. So an outage now waits, for at most two leases, while more than f sites are about to be absent.
That cause was inferred, and no test shows the need for this wait. On the map PowerDNS Recursor failed 26 lookups in the run before it, and none in two runs with it.

In the simulator's scene `first_lookups`, 33 of 450 lookups in the first second failed without the early questions, and 2 with them. Its test first asked for none, and now for under 2%.
Its partitions first left some survivors in reach of all sites. One such seed gave a denial no SOA, probably for that reason. They now cut every link.

**The aim of under 2% is missed with three sites left.** They fail about 9%. With four it is only just met, and not in every run. These were not built:

| Option | Against it |
|---|---|
| Hold for 750 ms | It breaks the promise of 500 ms, and the waiting room holds 0.9 s of full load |
| Send the resolver to TCP after the wait, or drop the query | The same, in disguise |
| Find sites absent after 1.5 s | A shorter stall would let two hostile sites feign an outage |

## Unbound and Knot Resolver

Knot Resolver seemed to fail up to 26% of lookups at 25 ms, and 69% on the map. That was the example's fault. The resolver turns to TCP after two timeouts, and the example relayed only UDP. With TCP it gave at most 4 SERVFAILs in a run.

Unbound resolves the names, but drops its reply to a client that has waited for 1.9 s (`discard-timeout`). With that set to 0, 2 or 3 of 250 lookups were late, against 25 to 86.
The refusals last for over 2 s and Unbound backs off meanwhile, so no site can prevent that. `9c93cd50` had 46 to 52 late with four sites left, and the median is now about 57. The longer wait is the likely cause, and was not tested alone.

**Not explained.** With four sites silent, PowerDNS Recursor was late for 38, 50 and 0 of 250 lookups with the early questions, and for none in three runs without. Only the last of the three had the wait for absences.
Knot Resolver was late for 2 to 38 there, against 3 to 15. The table in the manual mixes runs from just before and after that wait was added.

## Taken back, and brought back

The early questions were once reverted, because the simulator's test `with_one_percent_loss_a_light_load_is_saved_in_time` failed with them.
The cause was harmless. The test expected a late update in one of ten seeds, and under the shifted schedules none had one.
It still holds those ten to all its limits, and now goes on through further seeds until one is late.

## Measured again, with silent sites on the map

All eight cases ran three times on a release build of `f608172a`, and the manual's table now has only those runs. With three sites left and closed ports at 25 ms, BIND failed 22, 20 and 22 of 250 lookups,
and PowerDNS Recursor 22, 24 and 22. That is what the arithmetic gives: three waits of 0.52 s leave 0.45 s of the 2.0 s of darkness, which is 9% of the 5 s. So nothing but one of the options above would change it.

Beside silent sites, PowerDNS Recursor gave no SERVFAIL, but in 4 of 12 runs 54 to 96 of its replies took over 5 s. In the other eight none did. It waits 1.5 s for each silent server, so it probably
depends on whether it happens to prefer those. That was not checked, nor how it fares when stock servers fall silent.

## The promise of 3 s was false between continents

A silent site counts as absent after 1.8 s and eight delays, and the pledges take about one more round trip. [`measure.py`](../experiments/outage-start/measure.py) froze three random replicas of seven under updates,
and asked each survivor for 25 referrals a second. These are the times to a survivor's first answer, with a `quick` build, the shared clock, and a load average near 100 on 32 cores.

| Between sites | Runs | Earliest and latest survivor, s |
|---|--:|--:|
| 25 ms | 2 | 2.12 to 2.23 |
| `deploy/world.csv` | 4 | 3.33 to 3.67 |

A shorter wait would let a shorter stall give a stale answer, so the text was corrected instead. It now says 2 s and 12 delays where that is over 3 s, which leaves 0.3 s on the map.

## Lookups that fail, case by case

Until the lost sites count as absent, the others hold each query for as long as any may wait, and then refuse it. That begins at once, or when their leases end if they have [an outside clock](../docs/site.md#paused-machines) or `never_paused`.
It ends 2.1 to 2.3 s after the fault with 25 ms between the sites, and 3.3 to 3.7 s after it on `deploy/world.csv`. With `never_paused`, this is the share of lookups in the first 5 s that get SERVFAIL, or no reply within 5 s:

| Between sites | The lost sites | Sites left | BIND 9.18 | PowerDNS Recursor 4.8 | Unbound 1.17 | Knot Resolver 5.6 |
|---|---|--:|--:|--:|--:|--:|
| 25 ms | Silent | 4 | 0 | 0 | 24 to 26% | 0.4 to 19% |
| 25 ms | Silent | 3 | 0 | 0 to 34% | 26 to 37% | 11 to 29% |
| 25 ms | Ports closed | 4 | 0 to 0.4% | 0 | 18 to 28% | 0 to 0.4% |
| 25 ms | Ports closed | 3 | 8 to 9% | 9 to 10% | 24 to 31% | 0 to 0.4% |
| `deploy/world.csv` | Silent | 4 | 0 | 0 to 22% | 47 to 54% | 8 to 53% |
| `deploy/world.csv` | Silent | 3 | 0 to 0.4% | 0 to 38% | 49 to 57% | 4 to 32% |
| `deploy/world.csv` | Ports closed | 4 | 0 | 0 | 42 to 45% | 0 |
| `deploy/world.csv` | Ports closed | 3 | 0 | 0 | 38 to 52% | 0 to 0.8% |

All of Unbound's got no reply, because it drops one that took over 1.9 s. With `discard-timeout: 0` it failed about 1% at 25 ms with closed ports.
The figures are from [`outage-lookups`](../crates/lab/examples/outage-lookups.rs), with a release build on four cores of a busy machine.
Each is the range of three runs of 250 uncached lookups.
