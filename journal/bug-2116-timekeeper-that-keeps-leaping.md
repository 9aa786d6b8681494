# Bug 2116: a timekeeper that kept leaping ended all leases

**Fixed.** A model that wrote none of the code found it on real processes. The fix of [bug 2037](bug-2037-restored-memory-beside-a-failing-witness.md) had caused it.

**How it showed.** Two NTP servers, 2 s apart, answered in turn at the timekeeper's address. Of 17,935 answers, 12,276 were marked and 4,922 refused.

**Cause.** Each leap forward counted as time lost in a pause, and was taken off the reads of the witness. So each read was void before it was answered, and no site granted a lease.

**Fix.** A leap counts only if it is of 100 ms or more, and fewer than two such have come in the last 10 s (`server/src/outside/readings.rs`). A leap that does not count still keeps the clock from confirming a lease.

**Not chosen.** Counting only what exceeds the highest offset so far. A clock that gains at each reading would still end the leases, and one step back would hide later pauses.

**Cost.** Beside such a clock, a restore with the memory ends a site's grants no sooner than without an outside clock, which takes up to 1.5 s. A hostile timekeeper can still hold the grants up twice in 10 s, each time until the witness has been read.

**Test.** `a_clock_that_keeps_leaping_loses_no_more_time_until_it_has_been_steady`.
