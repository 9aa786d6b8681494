# Bug 673: a lease outlasted its grant while a time daemon slewed the clock

Found by a model that read the allowance for drift.

**Cause.** Leases and pledges were measured by `CLOCK_BOOTTIME`, which is slewed with the date. chrony does that by up to 8.3%, and a grantor keeps its promise only 3% longer than it says. So a site that was cut off could answer unmarked after the others had saved an update.

**Fix.** `uptime` is `CLOCK_MONOTONIC_RAW`, which no daemon slews, and the time for which the machine has slept. All leases, pledges and waits after a restart go by that. Dates are still compared with `CLOCK_BOOTTIME` (`since_boot`), whose values are in the log and pass between wardens and replicas of different releases.

The other way was an allowance of 23%, for one clock that is 10% slow and one that is 10% fast. It would have added 60 ms to what a hostile holder costs an update at 100 ms between sites, at all times.

**Cost.** Each reading of the uptime takes three clocks in place of one. Beside a grantor of release 0.1.0 whose clock is slewed forward, the bug remains.

**Test.** `the_clock_of_leases_keeps_its_rate_under_a_slew_and_counts_every_sleep`, with simulated clocks. No real time daemon was run.
`known_bug_673_a_grantor_of_0_1_0_keeps_its_promise_while_its_clock_is_slewed` shows what remains, with this release's grants on a slewed clock.

**Closed.** What remained needed a site of release 0.1.0, and a release now [speaks one protocol](one-protocol.md). The code and the tests for that case are gone.
