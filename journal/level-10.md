# Level 10, and what commit 82180db4 stored

**Problem.** Commit `82180db4` became a release, at level 9 and protocol 9. The stable leader and the work around it had been written as if that level were still open, and both programs called themselves 0.3.0. A model that wrote none of the code went through the difference between the two.

## What had changed under the old numbers

| Change | What it would have done to a cluster of `82180db4` | Now |
|---|---|---|
| The raise to level 9 began an epoch with seats | A stored raise gave another root, and a cluster at level 9 never got a chair | The raise to level 10 does that, and nothing else. A stored `Raise(9)` stops at 9 |
| Redirections were counted | A stored update wrote a second tally into the books | From level 10 |
| The first signing and a rollover took larger batches | Another root, in a zone of over 65,536 delegations or in a block with `sign_more` | From level 10 |
| A genesis file could have rights | Nothing stored had them | Format 10 |
| A salted trie's image had packed chunks, still as format 2 | **A rescue's testimonies and estate were called damaged.** The new `export` and `sync` failed against the old sites | Format 3. Format 2 is read |
| An export of a salted zone had to prove the rights | The backup that precedes the upgrade failed | They are needed unless the seal's level is proven to be below 10 |

Compressed records, packed records in a site's image, and unsigned delegations in packed segments only add forms, so the old files open as they are.

## Decisions

- **`is_old()` no longer selects a rule.** A dozen legacy rules asked it and meant "below 9", so raising `Level::NEWEST` alone would have given level 9 the history and the outcomes of level 8. Each now names its level.
- **The release is 0.4.0.** The status, the metrics and the package then tell the programs apart, without a new field.
- **Sites do not send format 2.** That would be code only for old programs. An old `export` stops with a clear error, and the upgrade replaces it first. Users gain an export that needs no second copy of the zone.

## How it was checked

- `fixtures/82180db4` has the files of that commit's unchanged program, and `recorded_log.rs` executes its blocks to the recorded roots.
- A fixture has only a few hundred blocks. So [`experiments/level-9-replay`](../experiments/level-9-replay/replay.rs) records every block that the old commit's ledger tests make, and executes them with today's code. All 383 logs gave the same versions: 27,255 blocks, 18,942 updates and 3,154 orders. The recording takes 55 MB, mostly signatures, so it is not kept.
- `experiments/upgrade/in-two-groups.py --pins` upgraded seven sites and their mirrors from `82180db4` under load, on three cores. The judge found no lost update and no wrong answer among 143,218. No site answered for 2.05 s in the first step, and updates went on 1.87 s after the second.
- Four old sites were killed at 36% of the first signing of 400,000 delegations. The new program finished it, and raised the level.
- The commands for updates, receipts, exports, history, status and orders of each release were run against the sites of the other. That showed that `show`, `undo` and a limit on redirections blamed `export_to` at old sites, and that a warden called a later release's pin "older".

**A wrong guess.** The first list had only what changes a block's result. The two worst faults were in the image's format and in the client, and no replay of blocks would have shown them.
