# Bug K7: one registrar's flood pushes everybody's changes out of the history

**Open.** It was known from the design. The zone is not affected.

**Cause.** All registrars share one chain. The books name its last 20,000 volumes, and a site keeps as many as its disk has room for. At 10,000 changes a second, 20,000 volumes last eleven hours.

**What has changed.** The loss is no longer silent. `log` and `history` exit with 2 when they reach into it, and a site that lacks changes of the last day reports `archive-incomplete`.
A thief at one site can still empty that site's archive. That loses nothing, since [the other sites now fetch](bug-h22-lost-history.md) every volume that they have room for.

## The attempt: let something else go first

`experiments/archive-eviction/model.py` runs three rules for a full archive. It is a model, and none was built into the warden. The other registrars make 20 changes a second for 30 days.
Each cell has the part of their changes that can still be proven from before the flood, from during it, and from the day after.

| Room, in volumes | Flood | The oldest goes, as today | Nothing goes before it is 30 days old | The volume that spans the least time goes |
|--:|---|---|---|---|
| 6,000 | 10,000 a second for 1 h | 100% / 100% / 100% | 100% / 100% / 100% | 100% / 100% / 100% |
| 6,000 | 10,000 a second for 6 h | 0% / 54% / 100% | 95% / 31% / 100% | 95% / 31% / 100% |
| 6,000 | 10,000 a second for 12 h | 0% / 27% / 100% | 0% / 7% / 100% | 0% / 15% / 100% |
| 20,000 | 10,000 a second for 12 h | 0% / 92% / 100% | 0% / 72% / 100% | 0% / 80% / 100% |
| 6,000 | 1,000 a second for 120 h | 0% / 26% / 100% | 0% / 7% / 100% | 0% / 17% / 100% |

Both new rules help only against a flood that ends before the books' limit. They pay for that with the changes of the flood itself, which are those that `undo` needs. In three rows of five they keep less than today's rule.

## Why no rule of the archive can fix it

A volume that the books no longer name cannot be proven, whoever keeps its bytes. And each volume of the flood also has the others' changes of those seconds, under one hash, so it can only be kept or dropped whole.

A limit for each registrar would do, but not at the rates that Septet takes. Thirty days in 20,000 volumes are 154 changes a second for all keys together, and one back end may make 10,000.

**The fix that is left to try** is a chain for each registrar, each with its own part of the books and the disk. That changes the books, the proofs, and every reader of the chain, and each version would then extend one hash for each registrar in it.

**Test.** `known_bug_k7_a_flood_leaves_the_changes_before_it`.
