# Bug 87: a site that was behind served stale answers, though four sites in reach told it so

**How it showed.** A review of [bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md)'s fix found it, and a test of the tally showed it. It was not played on real processes.
One site is restarted while two are hostile, which is three faults. The two withhold their grants, so that nobody has a lease, and pledge that nothing has changed.
With its own, the restarted site has three pledges. It denied what had been saved meanwhile, although the four others answered that they had a newer version.
Three sites with old disks say the same to each other, until they are found out.

**Cause.** Only a site that could vouch counted against an outage. A pledge from a newer version was ignored, and three pledges that did not doubt a fact cleared it, however many others did.

**Fix.** A site *objects* to a fact if it vouches, if it is ahead of all that the asker has executed, or if it doubts that fact. What three sites object to is refused, and the same holds for the serial.
Three honest sites have the block of each saved update, and two liars alone are still too few to darken anything. A site that begins to ask waits a moment for all the others, and not only for five words.

**Test.** `three_pledges_do_not_outvote_three_sites_that_know_of_a_saved_update`, which was seen to fail without the fix.

**Cost.** A name that three sites doubt is refused even if the other four do not. Sites with failed disks no longer serve an old zone on each other's word beside three that have a newer one.
If one or two sites are silent, the first queries of an outage wait for up to a lease and a round trip. No format or protocol has changed.

**What remains.** Two liars can still feign an outage to a site that hears fewer than three of those that object.
