# Bug 784: a restored machine passed with as many other votes as it had lost

The model of the flushes found it, during [group commit](group-commit.md#a-hole-in-the-old-order).

**How it showed.** A machine is restored with its memory, flushes as many votes as it has lost, and loses power before its witness is read. The next warden finds a journal as long as the witness says, and the site votes twice.

**Cause.** The witness knew how many records the journal had, and not which.

**Fix.** A place in the journal now has a running digest of its file's records. At its start a replica compares the digest at the place that the witness names, also if its journal goes further.
The digest takes the upper half of the count of records, which was always zero. So stored witnesses keep their layout, and zero stands for an earlier release. Such a release would take a new witness for one that is far ahead, and refuse to vote.

**Cost.** One BLAKE3 hash of each record that is flushed. It was not measured. Two journals have the same digest once in 2^32 times.

**Tests.** `a_journal_that_has_come_as_far_by_other_votes_lacks_those_that_its_witness_names`. The model now cuts the power at any moment, and has the old rule as the mutant `only-counts`.

## The file that had gone

The journal begins a new file every second, and then deletes the old one. If the restored machine did so before the power failed, and the lost history had not, nothing was left to compare.

Keeping the old file for longer was the first idea. But a site without a witness that loses its newest file would then find an older one, and take that for its journal.
So each file's first record now carries the digests of the file before it, at four bytes a record. A witness's place that lies within those two files must be one of their places.
That also catches a lost history that had gone further in the old file. To get past it, a machine would have to begin two files, a second apart, in the 100 ms before its witness is read.

Files of earlier releases have no such digests, and are read as before. `so_does_one_that_has_begun_its_next_file_by_then` was an expected failure.
