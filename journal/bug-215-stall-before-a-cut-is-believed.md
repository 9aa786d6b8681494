# Bug 215: a step back hides a stall that begins before a power cut is believed

**Open.** It takes a power cut, a second stall and a step back, and no hostile site.

**How it showed.** In a random search that was written to break the fixes of [bug 100](bug-100-steps-beside-stalls.md#attempts-to-break-the-fixes), which had no longer listed this case.
All sites return from a cut of two hours with right clocks, and four of them lead. The log then stands still for an hour, and the clocks are stepped back by as much.
No site knows of that stall, and the next block gives effect to what has expired in it. By reading, two hostile sites can keep the cut in doubt for as long as one honest site does not lead.

**The cause.** Until five sites have borne a cut out, it is only presumed. Readings and witnesses count on from the reckoned date, which is still that from before the cut. So a stall that is shorter than the cut does not show.

**What was tried.** A rebooted site's reading counted on from its block's date, and a witness from the presumed one. But then three sites suffice to have a step forward believed, and the tests of that rule failed.
A fix must let f + 1 sites raise the presumed date and not the reckoned one, and keep the inquiry open until they have led. It would change the formats of the clock and the witness, and was not built.

**A step forward** before three honest sites have led after a cut is believed with it, and updates then wait for an order. The log sees the same if five clocks have come back ahead, which is [bug 26](bug-26-valid-update-refused.md#what-remains).

**The test.** `known_bug_215_a_step_back_hides_a_stall_that_begins_before_a_power_cut_is_believed`. It first shows that five blocks are enough. It plays the log's clock and the voters' rule, and not whole replicas.
