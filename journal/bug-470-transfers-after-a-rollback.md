# Bug 470: a mirror could transfer versions that a rollback had lost

**Cause.** The journal for IXFR took any version with a genuine seal for "the zone of that serial". After a rollback two zones have one serial, and both have genuine seals.
Reading the code showed five ways for that to matter. Only the first had been suspected.

1. A hostile predecessor hands over a lost version. The successor sends secondaries the difference from a zone that they do not have.
2. It hands over a version from between two ticks of the serial. That takes no rollback.
3. A mirror's process outlives the rollback, which no replica does. It kept the versions that it had transferred by serial, and sent the lost one again, as an AXFR.
4. The journal noticed a rollback only at a height for which it had no entry. Under steady updates there is none.
5. An inherited entry with a false serial hid the successor's own entries, so that each IXFR became an AXFR.

| Option | Why not |
|---|---|
| Inherit nothing | IXFR would reach back ten minutes at most |
| Drop the journal when a rollback is seen | A successor that starts afterwards sees none |
| Compare the seals' dates and heights | A lost version is both older and lower, once the new history has grown |
| **Keep each version's [sealed pauses](rollback.md), and compare them with those of the served version** | Chosen. Guards use the same test |

The test is made where a version is used, so it does not matter how the version got there.

**Cost.** The pauses and their Merkle path for each serial, some hundred bytes beside about 5 kB of leaves at 300 updates a second.

**Left.** IXFR names a version only by its serial. A secondary that holds a lost version gets the difference from the new history's. That deletes a seal which it lacks, so it must fetch the whole zone.
