# Early fences make updates faster and queries depend on ordering, so they are not merged

Fencing and releasing a block while the sites vote on it took an update between continents from 576 ms to 453. No test and no review found a stale answer.
But such a fence stays up for as long as ordering takes. Two hostile sites could then get queries refused, and so could three slow disks with no site down. Neither can do that with ordinary fences.
So the code is in [experiments/early-fences](../experiments/early-fences), and only the state machine that came before it, `protocol::publication`, is in the product.
Paths of tests below are those of that patch. [The last section](#what-must-be-built-first) says what to build instead.

D is the longest one-way delay. Times are in ms and in the simulator's virtual time, with seed 1 and 40 updates a second, from Washington
on `deploy/world.csv`, unless the text says otherwise. Each figure is one run, which replays exactly.

## The problem

An update took 576 ms at the median. A model of the pipeline put 140 ms of that on fences. A site fenced a block only once it knew it to be final.
Sydney learns that last, and its report must then cross the world again, long after the central sites have their three signature shares.

## The options

| | Median | p99 | Slowest, sites 1 and 2 killed | 5 and 6 killed | 1 and 2 waste their turns | 4 and 5 do | Algorithm 13: median, p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Fence once final, as before | 576 | 719 | 1,254 | 1,190 | 2,056 | 1,986 | 580, 696 |
| Fence when notarized, release with the vote to finalize | 476 | 619 | 1,231 | 1,094 | 2,034 | 1,865 | 520, 622 |
| **The same, and the two farthest sites fence on accepting** | **453** | **619** | 1,230 | 1,046 | 2,029 | 1,864 | 520, 622 |

The model had said 567, 459 and 433, so it had both gains right within 11 ms. With sites 1 and 2 killed the median falls from 870 to 794, and with 5 and 6 from 542 to 458.
With 1 and 2 wasting their turns the p99 got worse, from 1,962 to 2,018. The worst cases are made of timeouts, which this does not touch.
Algorithm 13 needs five shares, whose way is then the longest, so fencing on accepting gains it nothing while the leaders take turns.
Two sites that only keep their early reports back (`hide-early`, sites 1 and 2) make the median 504.

Moving the publisher's decisions into `protocol::publication` came first. It left the fingerprints of nine seeds and seven timed runs as they were.

### What queries pay

Median, p99 and share of the queries that waited. The last two rows are for machines that may be paused, where each query also waits for a round trip.

| | A changing name | A denial | Denials that wait | The SOA |
|---|--:|--:|--:|--:|
| Fence once final | 59, 189 | 83, 185 | 89% | 106, 238 |
| When notarized | 52, 201 | 86, 209 | 87% | 197, 319 |
| And on accepting | 66, 226 | 94, 238 | 86% | 202, 367 |
| Once final, with a serial period of 3 s | 55, 190 | 88, 183 | 6% | 106, 238 |
| Early, with that period | 57, 229 | 101, 250 | 7% | 205, 363 |
| Once final, algorithm 13 | 57, 188 | 83, 184 | 89% | 143, 277 |
| Early, algorithm 13 | 163, 263 | 136, 273 | 96% | 287, 406 |
| Once final, may be paused | 254, 430 | 321, 465 | all | 365, 512 |
| Early, may be paused | 253, 506 | 316, 527 | all | 451, 665 |

The SOA waits for the seal, which comes no sooner, so it pays nearly all that the update gains. With algorithm 13 a changing name pays more than the update gains.
A query waits for the newest fenced height, and not only for the version that changes its name. That costs little with two or three blocks in flight.
With forty it should look again at each publication.

### Even distances

| | Update: median, p99 | Denials that wait | A changing name: median |
|---|--:|--:|--:|
| 25 ms apart, once final | 150, 178 | 40% | 14 |
| 25 ms apart, early | 146, 181 | 89% | 57 |
| 1 ms apart, once final | 22, 35 | 2% | 1 |
| 1 ms apart, early | 22, 35 | 26% | 6 |

Where all sites are equally far, the ordinary fences arrive with the shares. So early fences are used only if the table's one-way delays differ by 5 ms or more.
That must change if updates are ever acknowledged before they are signed. It also means that most tests do not reach them: `lab/tests/main/early_fences.rs` does.

### Real processes

`septet-lab bench --size 20000 --seconds 12 --updates 300 --qps 50 --delays deploy/world.csv`, seeds 1 to 3 in turn, on four cores of a machine with a load average near 90.
The old program is a release build of 0.2.0 and the new one a build with little optimization, so **these runs show the mechanism, and not the gain**.

| | Median | p99 | Waiting for releases, mean | Ordering, mean | p99 of queries for changing names | Replicas' CPU, s |
|---|--:|--:|--:|--:|--:|--:|
| 0.2.0 | 681, 820, 768 | 946, 1,158, 1,064 | 72, 72, 63 | 250, 294, 282 | 234, 268, 273 | 18, 18, 18 |
| Early fences | 739, 771, 596 | 1,413, 1,824, 768 | 9, 14, 4 | 312, 329, 253 | 447, 583, 380 | 24, 24, 26 |

One earlier run of the new program gave 543 and 724. Three with a zone of 5,000 names gave medians of 680, 579 and 628, against 623, 641 and 652.
No answer was stale and no query failed. How much of the CPU is due to the two further lease messages for each block is not known.

## The decisions in the patch

**Floors do not rise with early fences.** The design raised every grant's floor to the certified view, so that a quiet holder is waited out from then on, which the model valued at 113 ms of the worst case.
But a holder that cannot fence early would then lose its lease for as long as a hostile leader kept a block undecided: a candidate, a site behind a backlog, or one whose engine trails on a slow disk.
An early release names its holders, and each receiver hears those for itself, so a named holder needs no floor. Only a holder with no live grant gets one, and it can reach that by height too.
A switch that raised all floors changed no figure, also beside holders that hide their fences. That does not refute the model, because the switch sent no new release when such a holder's grant ran out. The 113 ms are still to be had.

**The release goes with the vote, not with the certificate.** A site that released on certifying could crash before the block was on its disk, and then pledge without it. The finalization needs those votes anyway, so this costs nothing.

**An undecided fence cannot be taken back.** A hostile leader can have three honest sites vote to finalize and two vote to nullify. With its accomplice it can then complete the finalization for one honest site at any time, and sign with it.
We tried a time limit on the early report, and a retraction that five sites confirm. Both fail on paper, since the site that publishes may be one of the two that do not answer.
A retraction works if publishing also waits for five sites to say that they have executed the block. By the model's figures for five shares, that gives up 94 of the 156 ms.
Leaving the serial out of the early fence would spare the denials, but a denial could then show the old serial after the third acknowledgment.

So the queries must wait, or be refused. The design note expected 1.5 s, under the limit of 1,612. A scripted attack reached **1,652**: the first hostile leader leaves its block undecided, the second wastes its view, and both hold their leases.
The patch lets the limit grow with the time that a fence has been undecided, while the site has its lease. That gives up the promise of 8 D + 300 ms for those queries, and the review showed that it is not enough. The waiting room is no larger, so at a high rate of denials it can fill.

**A lease no longer implies that the log has been executed.** Three readers relied on that, and no test showed it: the quota hints, the delay of repeated updates, and the port's `/fence`.
The first two now get the lease as it stood before the oldest undecided fence, and the third waits until its height is decided.

## Wrong guesses

- That all denials would wait, for 160 ms. The share stayed as it was and the median rose by 11 ms, because the fence also ends sooner.
- That the early fence needs nullifications for the floors. Only the holder's own fences do.
- That hostile leaders who both leave their blocks undecided are the worst. That ends their views early, and kept queries under 1 s.
- That a longer limit answers the undecided block. It was tried only with the shared clock, which is not a real site's default. That ordering can be slow with no site hostile was foreseen, taken for a case beyond two faults, and not measured.

## The tests

`protocol/tests/main/freshness/early.rs` lets the attacker order the blocks within what Simplex allows, beside restarts and handovers, and has twelve mutants.
`early_pledges.rs` tries every sequence of six votes, pledges and restarts at one site, and has four. The simulator has the planted bug `no-early-fence` and the moves `hide-early` and `fake-early`.
With early fences forced on for the default table, the simulator's seeds 0 to 149 kept every promise, and so did seeds 0 to 199 on the map shrunk to 25 ms.
None of those runs showed the refusals below. `rough_seeds_keep_every_promise`, whose tables are even, failed on the patched tree, and the cause was not found.

## The review: no stale answer, but queries now depend on ordering

A model that wrote none of this read it, and found no way to a stale answer, by reading or by running. With early fences forced on, 24 of the simulator's stories about outages, handovers,
stolen identities and stalled views passed. It ran nothing on real processes. **It advised against merging**, because an early fence lasts for as long as ordering takes, and an ordinary one does not.

These runs are on the map, with seed 1. Each cell has the longest wait of a query, and how many answers were refused or marked.

| | Ordinary fences only | Early fences | The undecided time is added to the whole limit | No early fence for a minute after one has lasted 4 D + 60 ms |
|---|--:|--:|--:|--:|
| The attack above, for 8 s, with the shared clock | 449, 0 | 1,655, 0 | | |
| The same with `never_paused = false`, the default | 724, 0 | 1,913, **6** | 1,990, 0 | 1,696, 0 |
| Three disks flush in 200 ms, and no site is down | 221, 0 | 1,748, 0 | | |
| They flush in 900 ms | 221, 0 | 2,270, **202** | 2,247, **226** | 2,235, **94** |
| Two sites are dead, and 1% of the packets are lost | 1,426, 0 | 1,638, **2** | | |

The second row breaks D7. The extended limit leaves out the round trip for which a query first waits at a site that may be paused, and the test of the attack has the shared clock.
`lab/tests/main/early_fences.rs` expects the failures of the second and the fourth row. In the ordinary run of the last row, one update waited for over 5 s, and with early fences none did.

Neither [remedy](../experiments/early-fences/remedies.patch) is a fix. A longer limit turns a refusal into a wait of two seconds, and loosens D8 again. A pause makes the episodes rare, but the first one still exceeds the limit of 1,612 ms.
Only the retraction above ends the dependence. It was not built, and by the model it keeps 62 of the 156 ms.

The mutants change what `Leases` is told or what it sends. None covers `Publication` or the replica's ballots, where only the planted bug does.
The rule that no early fence is raised while one for NSEC3 records is deferred has no mutant. Nor has the rule for a block that changes the delays or the level.

## What must be built first

All of this section is reasoning. None of it has been built or modelled, and its figures are taken from runs and from the model of other designs.

### Why no setting mends the patch

A site must answer with two others silent, so it hears five, itself included. Two of those may lie. To give an old answer it must know that nobody has published the new one, so whatever allows
a publication must be known to five sites, of which one is then honest and among those that it hears. If what they know is only "I have voted to finalize", the site can neither give the old answer nor make
the new one, and must wait for ordering. If it is "the block is final", the site can fetch the proof and finish by itself.

So a design can have only two of these three:

1. An update is published before five sites have said that its block is final.
2. After the third acknowledgment no site gives the old answer.
3. No query waits for ordering.

Asking for the votes of all seven sites does not escape this. A site that hears three or four votes, one or two refusals and two silences cannot tell whether the silent sites are hostile, or the refusing ones.

With 2 and 3, the least that an update can take is three phases, one more delay from the fifth nearest site, and the acknowledgment's way back. That is the path of five signature shares.
From Washington it is **about 520 ms while leaders take turns**, as measured above for algorithm 13, and **388 ms under a stable leader**, by the model. Algorithm 13 loses nothing by it.
**A median of 305 ms is then out of reach on the map.** It needs 1, and so does acknowledging before signing.

What can go is the wait for the sixth and seventh site. There are two ways, and in both a site releases only a block that it has executed as final, and raises its floors then, as it does now.

### First: a site that may be paused takes no lease

By default a query is already covered only by grants that were asked for after it arrived. Each of those has a floor of all that its grantor has released. Five grantors and five releasers have an honest site in common,
so those grants alone make the answer fresh. Yet such a site also takes grants with a length, and every release waits for its fence, although no query of its own goes by that length.

So let it ask for grants of no length, which late holders get today. A release then waits for no such site, and nothing is fenced early. Its queries wait as they do now, for a round trip and for the floors.
If the log says which sites may hold leases, a hostile site cannot hold up a release either, which should take a lease off the bound under attack.

What reads `View::granted_until` needs another source: the quota hints, the confirmation of a disk, the status, and the detection of a lapse and of a missed site. The rule that a serial shown in an outage never falls must be checked again.
This gains nothing while a remote site has `never_paused` and holds a lease.

### Second: an early fence that its holder can take back

This is for sites that do hold leases. It keeps the holder's half of the patch, and drops early releases, early floors and the rounds in pledges.

1. A holder fences a block early and reports that, as in the patch. Each report and each ask carries its *generation*, a counter of its run.
2. A conditional release names each holder with the generation of its latest ask. A receiver counts an early report only if it is of that generation or a later one.
3. If a fence is still undecided after about 2 D and the slack, the holder begins a new generation, and asks for grants at once. It reports nothing early until a block has been finalized in good time.
4. It drops the old generation's fences once five sites have answered such an ask, and it has fenced the floors of their grants.
5. An early fence holds up only queries that arrived after it was raised, since its report cannot have been used before.

*Safety.* One honest site is among the five that released a version and the five that answered. If it released first, its floor has the version. If it answered first, its release does not count the old report.
A grantor that restarts releases nothing for a lease, and learns the generation from the next ask, but its release may then name nobody. That case, and handovers, need the table in `leases/mod.rs` gone through again.

*The wait.* A fence is undecided for at most 4 D and twice the slack, whatever the leaders and the disks do, and an ordinary fence then adds 3 D + 120 ms. That is within today's 8 D + 300 ms, so no limit grows.
A hostile leader can still make denials wait for those 4 D in each of its turns, and the waiting room must be measured for that.

### If 305 ms is wanted more than the third property

Then confine the dependence. Use a serial period, never fence a block early that raises the serial or changes the NSEC3 records that all denials carry, and let no query for the SOA wait for an early fence.
Only the names in an undecided block, and the denials beside them, would then wait for ordering. An outage refuses those names too. It still narrows D7 and D8, so it is a choice for the product's owner.

### Before any of these is merged

- The review's runs must refuse no query, and keep every wait within 8 D + 300 ms with both clocks: the undecided block, three disks at 200 and at 900 ms, and two dead sites beside 1% loss. Its two tests must pass as ordinary ones.
- The searching attacker must climb on the longest wait of a query, and not only on that of an update.
- Mutants must cover `Publication`, the replica's ballots, and the two rules that the review names.
- The simulator's usual seeds and stories must run with uneven tables.
- Release builds must be timed on quiet cores, with their CPU. The runs on real processes above show no gain.
