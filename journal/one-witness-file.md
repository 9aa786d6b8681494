# A vote flushes one witness file

## The problem

Release 0.2.0 kept a witness in two files. The first had the short record of 0.1.0, so that [a snapshot which brought that program back](bug-990-snapshot-from-before-the-upgrade.md) could still read it. The second had two slots with the whole record.
A vote waited for its journal, and then for both files in turn.

That is on the path of every update, in each serial phase. With every flush delayed by 20 ms, the median update took 406 ms with witnesses and 195 ms without. On free cores a site made 8.7 flushes for each version:
2.3 for its votes, 3.2 for the witness, and 3 for the block, the step and the seal.

A release now runs beside no older one, so nothing needs the short record.

## Options

| Option | Flushes for a vote | Verdict |
|---|--:|---|
| Two files, as before | 1 or 2 | The first was skipped only for a second vote within one view |
| Keep only the `.slots` file | 1 | It needs no conversion. But 0.2.0 takes a missing first file for an operator's wish to forget, and deletes the slots. A snapshot from before the upgrade, which is the likeliest to be restored, would have erased the evidence against itself |
| **Put the slots in the first file's place** | **1** | Chosen. Release 0.2.0 reads slots in either file, so by its code such a snapshot is still found out |
| Flush the witness while the journal is flushed | 1, in parallel | Not built. The witness could then be ahead of the disk after a power cut, and a sound site would look restored |

The first write after an upgrade merges both old files, renames the result over the first, and then removes the second. A crash at any point leaves files that merge to the same record.
While a second file exists, each read merges it. That costs a vote one `open` that fails.

## Counts

`strace` counted one site's flushes for 5 s, with seven sites, 10 ms between them and 100 updates a second. The two programs took turns.

| Flushes, in three runs each | 0.2.0 | Now |
|---|---|---|
| Of the vote journal, for each version | 2.14, 2.06, 2.30 | 2.11, 2.19, 2.14 |
| Of the witness, for each version | 2.34, 2.99, 3.15 | 1.73, 1.73, 1.80 |
| **Of the witness, for each of the journal** | **1.09, 1.45, 1.37** | **0.82, 0.79, 0.84** |

The ratio is below one because votes that wait together share a write. Those runs set a release build against a less optimized one, which made fewer versions (81 to 90, against 112 to 116).
Two more pairs with like builds made 76 and 90 versions with two files, and 81 and 90 with one. Their ratios were 1.31 and 1.38, against 0.86 and 0.81.
A first series shared its cores with tests, so that the traced site missed most votes. Its ratios were 0.91 to 0.95, against 0.50 to 0.59.

The time of an update was not measured, since the machine was busy.

## What went with it

- The short encoding of a watermark, its report, two environment variables, and a replica's path for a warden that never answers a vote. With them goes the part of [bug 402](bug-402-witness-that-lags.md) that needed 0.1.0.
- The rule of [bug 1162](bug-1162-left-over-slots.md), which dropped slots that were ahead of the first file. It served operators who had deleted only one file for a rollback under 0.1.0. Now whatever either file has counts, and such a site would report `unfit`.
- The restart of a replica whose pinned program lacked the cluster's level. A warden refuses the pin of an older release, says so, and runs its own program.
  It tells such a program by its bytes. Running it with `--version` would have needed a timeout, and builds between two releases share a number.

Release 0.1.0 takes the new file for a damaged one. So bug 990 is back for a snapshot that is two releases old.
