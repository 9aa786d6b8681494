# Half of the tests run with the default of real sites

**The problem.** Beyond loopback `never_paused` is false. An answer then waits for grants or pledges that were asked for after its query came, and a pledge waits for a read of the witness.
No random seed had that, and `septet-check` runs on loopback. One story, four seeds, one test on real processes and some unit tests covered the path that every real site takes.

| Option | |
|---|---|
| Run everything both ways | It doubles the simulator's share of the tests |
| Draw it from the seed's existing dice | Every seed would get other faults, and those that once showed a bug would no longer do so |
| Draw it from dice of its own | Chosen. Seed 0, which most stories use, keeps the shared clock, and seeds 1 and 3 do not |

The fixed seeds that draw it are also run with the shared clock, so none has lost its old course. Runs that measure keep the shared clock unless `--clock` says otherwise, so that the figures of two seeds can be compared.
`septet-check` has it for odd seeds, which are those of its tests. One of those tests is also run with the shared clock.

## What failed

Ten of the simulator's tests did, for three causes. None was a wrong answer. Each now allows what docs/site.md allows, a round trip and 100 ms for an answer, and only in runs that may be paused.

| Tests | Cause | Now |
|---|---|---|
| Seven rescues in `leftovers.rs` | Their probe took a query that waits for a refusal. So nothing was served, and every demand for a refusal held for no reason | The probe asks as a query that came 150 ms ago. With the shared clock it is unchanged |
| Two of `serials::two_versions` | The scene withholds messages until 64 queries, one after the other, have their answers. With a round trip for each, that outlasted the 10 s in which updates must resume | Each site gets its eight queries at once. Sites and rounds still follow each other, and no limit has changed |
| `under_two_percent_of_lookups_fail_…` | 15 of 450 lookups in an outage's first second failed, where it allows 8. See below | It first excused the lookups of the first 150 ms. Since [a review](review-of-changed-tests.md#tests-that-changed-with-the-default-of-real-sites) it runs with each clock, and expects that failure as an open bug |

**The lookups are a real cost.** A site with the shared clock answers for what is left of its lease when three sites fall silent. One that may be paused cannot, and a lookup that begins then has tried all four survivors before the others count as absent.
With the setting in all nine seeds, 29 of 450 lookups in the first second failed, and with the shared clock none. It belongs to [bug 120](bug-120-refusals-when-an-outage-begins.md). Longer waits would end it, and would delay every refusal, so that is left to the design of the leases.

`septet-check` was given no allowance. With `never_paused = false`, its ordinary faults broke no promise in 53,540 answers, not even one of time, and a rescue none in 39,865.

**One of its scenes misses a limit of time, and that is open.** In `--scene orders --absence lost --count 3`, three sites fall silent under a table of 125 ms one way. No site answered for 3.12 s in two runs, where 3 s are promised. With the shared clock it was 2.82 s, in one run.
A site is absent after 2.8 s under that table, and the difference is about the rest of a lease, which lasts 360 ms there. So it seems that answers resume as late with either clock, and that the promised 3 s hold only for shorter delays. That is more than a round trip, so the limit stays as it is.
