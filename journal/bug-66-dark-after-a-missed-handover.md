# Bug 66: a site that has missed an unsealed handover is dark in an outage

**Open, and not reached.** It came with [the fix of bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md), whose stale answers were worse. It takes more than two faults, and gives no wrong answer.

**How it showed.** In one schedule of the simulator's seed 95, an outage began between a handover's block and its seal. Two replicas that were restarted then
did not learn of that block, and refused every query, while three other sites served.

**Cause.** A pledge counts only under a roster that is as new as its giver's, since it does not bind a successor. So a site that has missed a handover can use no pledge of one that has not.

**What could mend it.** Three pledges that are all of one later epoch seem as good as three of the site's own. That was not built, since the model of outages has no handovers with which to check it.

**Test.** `known_bug_66_a_site_that_has_missed_an_unsealed_handover_is_dark_in_an_outage`. The simulator's demand that three sites in reach serve now leaves out exactly those pledges,
or any seed could fail for this known bug. That is weaker than it was, and must be undone with the fix. All its checks of answers are unchanged.
