# Making the cluster match a zone file

A registry that wanted a nightly reconcile had to export, compare and write an update script itself. The target was 2% of 4 million names in a minute.

## Design

- **It is only a client.** A ledger that takes a whole zone would be atomic, but a new and unbounded kind of block. Ordinary updates are already held to roles, locks, quotas and the brake.
- **One update for each name.** Several in one would cost four times as much each, and one conflict would refuse the others.
- **It fetches the whole zone.** The tries' hashes cover signatures, which a file lacks, so they cannot find the differences. Fetching runs beside the reading of the file, and ends first.
  Both zones are tries in the same order, so they are compared in one pass without decoding.
- **Prerequisites, and no state.** Requiring the serial would fail at any update of anyone's. Each update instead requires its own name to be as it was read.
- **Holds.** Every zone file lacks the held names. Deleting them would lose their records, and releasing what the file delegates would undo a hold against abuse each night. So each takes an option, or an export's owners file.

## Measurements

Four sites and the command on ten cores, beside builds that kept the load at 100 to 200. One run each. The last column follows `experiments/sync/run` by hand, with a restart after the first signing.

| 2% of | 1 million | 4 million |
|---|--:|--:|
| From an unsigned file (212 bytes a name) | 8.7 s | 40.5 s |
| From an export with owners (640 bytes a name) | 14.1 s | 68.8 s |
| Of which sending | | 8 s |
| Peak memory | 0.84 GB | 3.0 GB |

It is linear. **From an export it missed the minute** on that machine. One thread parses the text, which took 25 and 40 s, and its profile is flat: no function has 7%.
Parsing pieces on several threads is the next step. It was not tried: `$ORIGIN`, `$TTL` and parentheses carry state from line to line.

[A patch](../experiments/sync/read-ahead.patch) finds the tokens on one thread and judges the records on another, which needs no such state. With an export of 100,000 names, the busiest thread's CPU time fell by 47%, and the total rose by a quarter.
In ten alternating pairs of runs on a busy machine the median import took 1.65 s before and 1.56 s after, which is within the noise. It was left out, since no gain was shown.

## Files that are cut at the end of a line

[Bug 621](bug-621-sync-takes-cut-files.md) has since replaced this guess with a closing line.

An unsigned file that had lost under 5% of its lines deleted those names. Such a file is, byte for byte, a whole file of another zone, so any rule refuses some whole files.

| Option | Verdict |
|---|---|
| Demand a closing line | It would refuse every file that registries write today |
| A lower limit for deletions | Real drops are larger than small cuts |
| Refuse if the file is sorted and lacks the zone's last name | That refuses a whole file whenever this name expires |
| **Refuse if the missing end is unlikely by chance** (`sync/lost_tail.rs`) | Chosen |

If D of N names are deleted at random, the last t are all among them with the chance D/N × (D−1)/(N−1) × ..., over t factors. Below 1 in 10,000 the file is refused.
The reader need not note the file's order: it is enough that no name in the file follows its last one. Five orders are tried, each for NS, DS and glue, since some registries write those in sections.

The first design would have refused a common use: add a few names, and sync the earlier file to remove them. In a zone of numbered names those sort last. So a name that the cluster's history shows as new is no evidence.
A person who deletes the last lines of a sorted file on purpose is still refused, and is told what to add. An unsorted file shows nothing, unless the owners file has the same order and is whole.

On real processes, a sorted file of 12,003 names was refused without its last 1, 2, 30 and 590 lines.

## What was wrong at first

- **Bug 445.** The test that goes from one random zone to another and back found that the import refused a held name of which no glue was in use. It took the line for one that a deleted name had left. So such a backup did not restore.
- **Bug 475.** An unsigned file that was cut inside a line near its end passed the 5% rule, and changed a name server to `ns.exa.quill.`, which anyone could register. A last line without a newline now may change nothing.
  Refusing every such file was the other option, but editors save them so.
- **Bug 476.** One `held` line made an owners file count as stating all holds, and all other held names were deleted. Only an export does now.
