# Bug 651: after a rollback, a mirror transferred the lost zone

**Found by** a model that tested the mirrors.

**How it showed.** After a rollback to a young snapshot, a mirror's AXFR had a lost name under the serial at which its site's had the saved one.

**Cause.** It gave out a kept version by its serial alone, and the test of one history missed that fork.

**Fix.** A kept version is given out only if it has the root of the exposed one. [Bug 767](bug-767-young-snapshot.md) mends the test, on which the start of an IXFR depends.

**Test.** `a_process_that_misses_a_rollback_still_transfers_the_present_zone`.
