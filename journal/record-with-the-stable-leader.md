# A record with the stable leader

A language model that wrote none of Septet's code ran this check, with [the recorder](../experiments/recorder), against [the list of promises](../crates/check/promise-list.md).
It covers the chair, the links between sites, [bystanders that trust themselves](a-bystander-trusts-itself.md), epochs that end without a handover, compressed journals and the streaming recovery. Every run was made once.

**No saved update was lost, no verdict was wrong, and no honest site, mirror or guard gave a stale or wrong answer.** The cluster became whole without help after each run that had no hostile site.
**The runs say little about time.** The machine's 32 cores had a load of 100 to 350 throughout, and each cluster shared six of them with other work.

## The runs

The 15 runs had 87,400 updates, of which 59,608 were saved, and 974,873 queries, 1,158 orders and 797 faults. Many updates are meant to be refused.
Runs 1 and 2 used the programs of commit 5e4c074d, and the others those of 0bf7283b. A run's number is its seed. *Far* is the map of `deploy/world.csv`, and *near* is at most 20 ms one way.

| Run | Sites | Scenes, or hostile sites | Saved | Queries |
|--:|---|---|--:|--:|
| 1 | Far | `seats`, `blips`, `blackout`, `restore` | 2,005 | 53,127 |
| 2 | Far | `seats`, `lopsided`, `succession`, `old-chair` | 3,563 | 82,797 |
| 3 | Far | The chair and its deputy `equivocate`, with `false-lease` and `hide-release` | 2,022 | 45,972 |
| 4 | Far, 1% loss, algorithm 13 | `seats`, `lopsided`, `major` | 1,432 | 56,670 |
| 5 | Near | `blackout` amid bursts of 1,500 updates | 16,012 | 105,902 |
| 6 | Far | `surge`, `seats` | 9,215 | 71,476 |
| 7 | Far | The chair and its deputy `withhold`, with `slow-fence` and `false-lease` | 1,691 | 38,525 |
| 8 | Far, with no handovers | `lopsided`, `blips`, `seats`, `subleases` | 4,272 | 102,459 |
| 9 | Near | The chair alone has `equivocate`, `false-lease` and `hide-release` | 2,953 | 47,902 |
| 10 | Near, algorithm 13, rollovers | `succession` and `major`, with full disks | 3,047 | 73,372 |
| 11 | Near, 280,000 names | Cold recoveries beside kills and power cuts, and `surge` | 4,899 | 83,170 |
| 12 | Far, asking their peers | Two bystanders, who are the next chairs, have `equivocate`, `false-lease`, `hide-release` and `slow-fence` | 2,078 | 42,352 |
| 13 | Far, no serial period | `chaos`, `restore`, `old-chair`, with stepped dates | 2,419 | 71,454 |
| 14 | Far, 1% loss | `lopsided`, `seats`, `blackout` | 2,636 | 63,680 |
| 15 | Far, algorithm 13 | The chair and its deputy have `false-lease`, with `hide-release` and `slow-fence` | 1,364 | 36,015 |

The runs with nobody hostile had three mirrors, and disks and witnesses that lose unflushed writes. All had two guards. In the hostile runs, honest sites were struck too. Each site was recovered every 25 s, but in runs 8 and 11.

Four scenes are new, and `seats` now takes the chair and its deputy from the status.

- `lopsided` cuts some of the seats' links in one direction, so that only some sites get a block or can finalize it.
- `succession` replaces a seat's replica, and strikes a seat at a step of that.
- `old-chair` restarts the chair, or both seats, from disks that lack their last proposals.
- `surge` cuts the power everywhere within 0.3 s of the first acknowledgment among 2,000 updates. In a copy of one site's journals from run 6, 39 steps and one block had the sizes of compressed records.

The recorder now also checks `septet show`. All 639 calls that exited with 0 had their saved name and its owner.

## Can the checker fail?

With `septet-lab up --no-fences` on the map, it found 1,009 denials of saved names and 43 serials that fell.

**Two of its ten planted violations passed at first,** on the record of run 1. `stale` and `serial` swapped a reply for an earlier one with other bytes, which need not say anything else.
For `stale` both were replies for a name that was out of the DNS, so nothing stale had been planted. Now `stale` plants a name server that a later answer has shown to be replaced, and `serial` plants a serial below one that was shown.
All ten fail on that record. The judge's own rules did not change. Nobody else has checked the new plants.

## What it flagged

| Flag | Count | Cause |
|---|---|---|
| B11: an update takes over 2 s beside at most two faults | 611 of 979 in run 15, and up to 4.7 s | Probably busy cores: the load was 320, and a round trip of 123 ms took 344. The simulator saves every update within 328 ms under the same attack, with Ed25519 and no handovers |
| The same | 62 in run 13, and up to 3.7 s | The chair and its deputy were London and Tokyo, and returned after 0.2 s from old disks. The third leader took over 2.5 s later. Such seats are heard and cannot propose, so they may cost as much as hostile ones, **and busy cores need not be the whole cause.** It was not isolated. In run 2 both seats were restored twice, and no update was late |
| The same | 17 in run 8, and up to 2.2 s. None of the 12,600 in the other runs | Both seats were struck at once, and earlier faults had moved them from the best places. Not isolated either |
| D7: a sound site or mirror refuses a query | 60 in run 15, and 10 in runs 5 and 10, of 430,739 in all | Probably busy cores. Those that were looked at had waited for their whole limit |
| The same | 29 in run 11 | The recorder's mistake. A mirror was killed together with its site, and served the large zone again after 11 s. The judge allows 5 s |
| D8: a reply is late | 78 of 960,564 | Most came beside power cuts or on the busiest cores. Not examined |
| D31: a guard takes over 1.5 s | Most far runs | [Known issue 340](bug-340-far-guard-waits-longer.md) |

**The manual was wrong in one place.** It said that a failed chair is benched for at least a minute, but chairs returned after about 30 s. At most two sites are benched, so a third failure frees one. The manual now says so.

## Not checked

- The commits after 0bf7283b. They include the rule that early fences stop only while many links are late, and two fixes of the cold recovery on a tight disk.
- The upgrade from 0.2.0, since the machine was too busy to build that release.
- Any speed or size, and blocks that are large enough to be executed on several threads. Some may have been, but nothing counted them.
- That a given answer came under an early fence. The logs say that early fences were on for much of the far runs without loss. The recorder is too slow to expose a race of a few milliseconds reliably.
- Of the new rows in the list: D118 to D120, D122, D123, D125, D126 and D128 to D132, and the tight disk in D124. For D117, only that none of 11,117 connections ended early.
- Hostile sites together with mirrors or power cuts, machines that are paused with their clocks, secrets, floods, and stock resolvers.

## After the last fixes

Two more records were made on b3b22008, on the map with timekeepers, while tests ran on the other cores. They had 11,222 updates, 119,566 queries and 92 faults, and broke no promise of safety. A planted stale answer was caught.
In the first, the recorder itself was held up 40 times, and 178 of 1,475 verdicts took over 2 s, up to 3.5. In the second, 16 of 1,753 did. **In both, updates were late when the chair and then its deputy were stopped and started again within two seconds,** so that is probably a real fault. Its cause is not isolated.
The documented upgrade from 0.2.0 passed on the same commit, with 1,000 names. Updates paused for 8.8 s, and answers for 2.1 s.
