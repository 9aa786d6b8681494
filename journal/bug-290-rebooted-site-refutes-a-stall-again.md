# Bug 290: a site that was rebooted in a stall could still help two liars to refute it

**How it showed.** In a search that was written to break the fix of [bug 232](bug-232-rebooted-site-refutes-a-stall.md), in one of 600,000 runs with reboots and steps both ways.
A site is rebooted in the middle of a stall, and the clocks are stepped back by a little more than the part that it has missed. It and two liars then refute that part, and what has expired in it takes effect.

**The cause.** A witness carries two dates on. The one by which expiry is judged gives way to a block's date that is within the error of an uptime, and the reckoned one does not.
So the site's block showed a stall to the voters, who let it pass. But the fix of 232 looked only at the first date, and gave the site an own date.

**The fix.** A rebooted leader has no own date after any empty block that shows a stall by the voters' rule. While three sites know of a stall, no other block of it is finalized.

**The test.** `nor_does_it_if_the_clocks_are_stepped_back_by_about_that_part` was seen to fail without the fix, and the run that first showed it now passes. Both play the log's clock and the voters' rule, and not whole replicas.

**The cost.** That of bug 232, in a few more cases. No format has changed. Only its author has tried to break the fix, by running the search further. That found [bug 292](bug-292-overruled-site-misses-the-next-stall.md).

**A second reader** went through the change and found nothing, but did not repeat the search.
