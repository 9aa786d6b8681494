# Bug 292: a site whose witness was overruled did not witness the next stall

**How it showed.** In the search that found [bug 290](bug-290-rebooted-site-refutes-a-stall-again.md), in two of 1,500,000 runs with reboots and steps both ways.
A power cut is not yet believed when a step forward ends in a stall, and two sites [give their witnesses of it up](bug-233-witness-of-a-step-withholds-its-vote.md). The log stands still again, the clocks are stepped back, and a third site is rebooted.
Those three and two liars then give effect to what has expired.

**The cause.** The log names an overruled witness by the date that it saw. If the log's date had not moved since, the site's new witness saw the same one. So the site gave that up too, each time that it looked.

**The fix.** A new witness that would have the name of the overruled one is named a millisecond earlier.

**The test.** `a_site_that_has_given_up_its_witness_of_one_stall_still_witnesses_the_next` was seen to fail without the fix, and both runs that first showed it now pass. All play the log's clock and the voters' rule, and not whole replicas.

**The cost.** After a second stall such a site says its witness once more before it votes for updates. No format has changed.
Only its author has tried to break the fix. With both fixes, nothing that had expired took effect in 1,500,000 runs with steps both ways, or in as many with steps back. The search of bug 215 ended as it did before them, with the same counts of each failure.

**A second reader** went through the change and found nothing, but did not repeat the search.
