# A record after early fences

A model that wrote none of Septet's code ran these checks, with [the recorder](../experiments/recorder), against [the list of promises](../crates/check/promise-list.md).
They cover early fences, timekeepers, group commit, outcomes in pages, private proofs and the mirrors' subleases. Every run was made once.

**No saved update was lost, no verdict was wrong, and no honest site, mirror or guard gave a wrong answer to a query or transfer. One command was wrong:** `septet log` could leave out saved changes and exit with 0.
**The runs say little about time.** The machine's 32 cores had a load of 120 to 700 throughout.

## The runs

| Programs | They add | Runs | Updates | Saved | Queries | Orders | Faults |
|---|---|--:|--:|--:|--:|--:|--:|
| 10cc496b | Timekeepers, group commit, the chain of changes, private proofs | 4 | 9,272 | 6,002 | 157,748 | 26 | 225 |
| f62ef85f | Early fences | 10 | 49,021 | 31,815 | 773,448 | 244 | 787 |
| a0682017 | Bystanders, subleases, packed segments | 6 | 23,305 | 13,328 | 335,989 | 398 | 273 |
| 1b6cb665, not merged | A stable leader, without bystanders | 9 | 37,488 | 23,670 | 603,581 | 298 | 673 |

Many updates are meant to be refused: they race, have false prerequisites or wrong keys, or have expired. Old ones are sent again throughout.
All runs but one had the delays of `deploy/world.csv` and its default serial period of 30 s. That one had under 1 ms between the sites, and jitter on the mirrors' links. One had 250,000 delegations, and the others 150.

Most had five sites with a timekeeper and two that ask their peers, witnesses, three mirrors and two guards, and a recovery of each site every 25 s. Timekeepers fell silent, or were stepped by 0.2 s to an hour.
One to seven sites were killed, paused, cut off in one or both directions, or had slow or lossy links or stepped dates. Their disks were full, slow, hung, damaged, empty or restored.
Power cuts threw away the unflushed writes of disks and witnesses at up to seven sites, also while flushes took up to 150 ms. Four runs had rollovers, and three of those also ordered changes of the table of delays or the SOA.
Five had two hostile sites, which equivocated, revoked, withheld, replayed, and forged leases, referrals and acknowledgments.

`septet-check` ran once, on a0682017, with `--seed 1 --guard --kinds kill,kill-all,outage,recover,roll-back,split` on the map. It had 4,424 updates and 148,390 answers. Safety held, and the slowest update took 1.62 s.
**But it failed**, with 135 refusals and 9 gaps. All that it printed were at sites 1, 4 and 5, while those were split from the rest. Site 1 had been rolled back 14 s earlier, and was still unfit: such a site waits 10 s before it asks for a recovery.
So that side had two sound sites, and had to refuse. The check counts a site as sound 5 s after such a fault's end, whatever its state. It was neither changed nor run again.
In the recorder's runs, three or four sound sites served all of the 959 queries that D9 bound them to.

## Can the checker fail?

It finds each of its ten planted violations. With `septet-lab up --no-fences`, in a run that the table leaves out, it found 108 denials of saved names and 67 serials that fell.

## What it flagged

| Flag | Count | Cause |
|---|---|---|
| D109: `septet log` exits with 0 and lacks saved changes | 4 of 311 such calls, all beside five or more faults | **A bug.** It took the third newest seal in reach, and never asked whether that was current. To see it, cut off sites 1 and 2, save an update, and kill 4 to 7. Commit 78824eb9 makes it warn and exit with 2, and that scene then passed |
| B11: an update takes over 2 s beside at most two faults | 83 of 23,018 on the main line, and 2.8 s at most | Most came within 10 s of an outage's end or while a restored site could not yet vote, with or without early fences. Busy cores or the backlog may explain that, but no run isolated it |
| The same with the stable leader | 690 of 11,494, and up to 4.3 s | Probably busy cores: the recorder itself was held up in all those runs. In one of the two where it was not, the leader of the moment and another site were struck nine times. The slowest update took 1.53 s, and no query was refused |
| The same beside two hostile sites | 2,016 of 3,563, and up to 20 s | Probably busy cores, which `septet-lab up` suffers more from. Round trips grew by over 1 s, and flushes on a tmpfs took 130 ms. On a quieter machine, with other attacks, none of 445 was late. The simulator's slowest was 683 ms with one of the late runs' attacks |
| D7: a sound site, mirror or guard marks or refuses an answer, with nobody hostile | 2 of 426,716 since early fences, 30 before, and 465 of 254,611 with the stable leader | The 30 came 5 s after three sites had restarted beside two restored ones. The two asked for the seal over TCP beside two restored sites, and are not explained. The stable leader's came in the runs in which it was late |
| D8: a reply takes over 1.71 s | 8 before early fences, none since, and 128 with the stable leader. Nobody was hostile | Those that were looked at took under 1.9 s, beside faults and on busy cores |
| B12: no verdict within 2 s of the end of a cut | 1 on the main line, and 3 with the stable leader. Nobody was hostile | Not examined |
| `/healthz` fails, a connection ends early, or updates resume after over 10 s | A few, and the last only once, beside hostile sites | Only in runs that were late. Not examined |
| D31: a guard takes over 1.5 s | Most runs with an outage | [Known issue 340](bug-340-far-guard-waits-longer.md) |
| B7: a hostile site's stale or forged answer validates | Each hostile run that tried | [Limit 40](bug-40-forged-referrals-and-replays.md) |

## Mistakes in the recorder

- It proposed most orders with an option that no longer exists, and took the error for a refusal. So the first 15 runs had no operators' holds, locks, freezes or new keys, and passed all the same. Only the low count of orders showed it. A usage error now ends the run.
- One run gave a timekeeper to mirrors that did not know that setting yet, so two never started. The table of flags leaves out the queries that they lost.
- The planted `hold` changed only one family of names, which in a short run may have no release. It now changes all.
- The check that a guard replies looked 3 s ahead for the guard's own death, but a far guard may wait 4.8 s. It now looks that far. Limits of time follow the table of delays, as D8 and D9 do.

## Not checked

- Any speed or size: B17 and B19 to B25, and the times in D112 and D114.
- A machine that is paused with its clocks, the host's clock, and a restore with memory. So D107 is checked only for timekeepers that are wrong or silent.
- That a given answer came under an early fence or a sublease. The conditions for both held, but no metric counts them, and the machine was too busy to tell by the times. The recorder is too slow to expose a race of 4 ms reliably.
- That the large zone was kept in segments, as its size demands. Hostile mirrors, and hostile sites together with mirrors or power cuts.
- Secrets (B9, B10, D47, D48, D113), stock resolvers and secondaries, floods, the rate limit, look-alike labels, `sync`, rescues and upgrades.
- The commits after a0682017.
