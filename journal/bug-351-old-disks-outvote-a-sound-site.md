# Bug 351: sites with old disks denied a saved update whose block sound sites had

**Fixed.** It gave wrong answers, which were marked. It takes three or more old disks.

**How it showed.** In the simulator, five sites lost power just as an update was acknowledged, and came back with old data folders. The two sound sites had the update's block, but could not seal it.
The five knew that they had lost votes, and heard both sound sites. They denied the update all the same, or showed a serial that had fallen.

**Cause.** A replica that has lost votes [pledges](bug-71-dark-after-a-restored-quorum.md) once it has every peer's sealed version. It has lost the blocks above that, so its pledge leaves them out.
Five such pledges outvoted the two that listed the update, as five honest pledges must outvote two hostile ones.

**Fix.** A pledge now says whether its giver has lost votes. Such a site counts as absent. If that leaves fewer than three sites, it counts, but then all sites that are present must leave a fact in no doubt.
A hostile site that says so falsely gains nothing over being silent, or over pledging that it has no doubts.

**Tests.** `five_sites_with_old_folders_deny_no_update_whose_block_a_sound_site_has` is the first case, with six seeds that were each seen to fail without the fix. It also requires that all seven sites serve.
`sites_that_have_lost_votes_outvote_no_other_and_darken_no_outage` has the rule's cases, with two liars among them.

**Cost.** A pledge has one more byte, which is part of format 6. Beside three or fewer sites that have not lost votes, each of those that is present must pledge, so one that is hostile can darken the outage.
It could do that before only by withholding its answer to the marks.
With this fix the promise check's `six-old` had 14% of its queries refused once the log had stopped, where it had 2%. That was one run each, and the refusals were not traced to the fix.

**Its limits.** If every site that has the block is absent, the others still deny the update, as in [bug 23](bug-23-restored-quorum.md). So does a site that is told to serve stale data.

**An attempt to break it** found [bug 363](bug-363-rejoined-sites-are-not-heard.md), by running the rule alone. The pledge of a site that has lost votes is no longer left out: the rule must now hold both with and without it.
