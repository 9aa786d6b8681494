# Bug 90: a site in an outage could show a serial while a lease still yielded a lower one

**How it showed.** A review of [bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md)'s fix found it, and a test with the real leases and tally showed it. It was not played on real processes, and the random model does not reach it.
Three honest sites have lost their leases, but still grant one to a fourth that hears of no new block. They seal a version, pledge it together with two hostile sites, and show its serial.
The fourth then shows the serial before, unmarked, until its lease runs out. The hostile sites bear out both, so a client that takes what three sites say alike sees the serial fall. That needs two faults and lost or late messages.

**Cause.** The rule assumed that a site which has sealed a version backs no lease below it. Its grants from just before last up to 500 ms, and so may its pledges for 160 ms.

**Fix.** A serial is shown only once the needed sites have pledged it for longer than any grant lasts.

**Test.** `no_serial_is_shown_in_an_outage_while_a_lease_yields_a_lower_one`, which was seen to fail without the fix. The model now also checks that no serial falls.

**Cost.** For about half a second after the first pledges of a serial, the SOA is refused and denials go without it. Where sites have fallen silent, that lies within the 2 s for which the others wait anyway.
