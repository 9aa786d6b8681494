# Bug 784: a restored machine passed with as many other votes as it had lost

**Fixed, but for one case.** The model of the flushes found it, during [group commit](group-commit.md#a-hole-in-the-old-order).

**How it showed.** A machine is restored with its memory, flushes as many votes as it has lost, and loses power before its witness is read. The next warden finds a journal as long as the witness says, and the site votes twice.

**Cause.** The witness knew how many records the journal had, and not which.

**Fix.** A place in the journal now has a running digest of its file's records. At its start a replica compares the digest at the place that the witness names, also if its journal goes further.
The digest takes the upper half of the count of records, which was always zero. So stored witnesses keep their layout, and zero stands for an earlier release. Such a release would take a new witness for one that is far ahead, and refuse to vote.

**Cost.** One BLAKE3 hash of each record that is flushed. It was not measured. Two journals have the same digest once in 2^32 times.

**Tests.** `a_journal_that_has_come_as_far_by_other_votes_lacks_those_that_its_witness_names`. The model now cuts the power at any moment, and has the old rule as the mutant `only-counts`.

## What remains

The journal begins a new file every second, and then deletes the old one. If the restored machine does so before the power fails, and the lost history had not, there is nothing left to compare. That takes a lost history with under a second of votes
(`known_bug_784_nor_does_one_that_has_begun_its_next_file_by_then`). Keeping a file until the witness has heard of the next was not tried.
