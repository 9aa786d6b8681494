# Bug 232: one site that was rebooted in a stall helped two liars to refute it

**How it showed.** In a search that was written to [break the fix of bug 215](bug-215-stall-before-a-cut-is-believed.md#an-attempt-to-break-it), in 42 of 200,000 runs with reboots and steps back.
A power cut is not yet believed when the log stands still for an hour, and the clocks are stepped back by as much. One site is rebooted ten minutes before the end, and leads first.
The others then show the whole stall. That site and two liars refute fifty minutes of it, which is taken off every witness, and what has expired in them takes effect.

**The cause.** A rebooted leader took what it had witnessed for its own date. That is only the earliest that it can be, but an own date also refutes whatever is later.

**The fix.** A rebooted leader has no own date as long as its blocks are empty and its witness says that the clocks are behind. It counts as rebooted until then, and so refutes nothing.

**The test.** `a_site_that_is_rebooted_in_a_stall_does_not_refute_the_part_that_it_has_missed` was seen to fail without the fix. With it the search found nothing that had expired take effect, in the same runs.
Both play the log's clock and the voters' rule, and not whole replicas.

**An attempt to break it** ran that search with shorter gaps between the faults, replicas that start late after a reboot, and steps of any part of a stall. It found [bug 290](bug-290-rebooted-site-refutes-a-stall-again.md).

**The cost.** The clock is one byte longer for each site, as part of format 6. If three sites are rebooted during a step back, and the clocks go from there straight to a date that is ahead, that date can be believed.
Updates then wait for an order, as in [bug 26](bug-26-valid-update-refused.md#what-remains).
