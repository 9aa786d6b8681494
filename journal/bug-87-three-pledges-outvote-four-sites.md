# Bug 87: a site that was behind served stale answers, though four sites in reach told it so

**How it showed.** A review of [bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md)'s fix found it, and a test of the tally showed it. It was not played on real processes.
One site is restarted while two are hostile, which is three faults. The two withhold their grants, so that nobody has a lease, and pledge that nothing has changed.
With its own, the restarted site has three pledges. It denied what had been saved meanwhile, although the four others answered that they had a newer version.
Three sites with old disks say the same to each other, until they are found out.

**Cause.** Only a site that could vouch counted against an outage. A pledge from a newer version was ignored, and three pledges that did not doubt a fact cleared it, however many others did.

**Fix.** A fact needs the pledges of all but two of the sites that are not absent, as [bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md#the-fix) describes. Three honest sites have the block of each saved update,
and two liars alone are still too few to darken anything.

**Test.** `three_pledges_do_not_outvote_three_sites_that_know_of_a_saved_update`, which was seen to fail without the fix.

**Cost.** A name that three sites doubt is refused even if the other four do not. Sites with failed disks no longer serve an old zone on each other's word beside three that have a newer one.

**An attempt to break it** succeeded against the first fix, which refused only what three sites *objected* to, by vouching, by being ahead or by doubting it. A site that abstained or answered late was no objection.
[Both were reproduced](bug-09-stale-answers-from-sites-that-are-cut-off.md#a-feigned-outage) in the simulator, and the present rule came of that. A pledge that had run out was no objection either, and now clears nothing.
