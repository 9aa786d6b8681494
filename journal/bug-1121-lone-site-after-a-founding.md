# Bug 1121: one old site that heard nobody denied saved names after a founding

**Found by** a model that followed the runbooks on deployed sites.

**How it showed.** Three of four survivors withdrew while they ran. The fourth was then paused or cut off, and a new cluster saved an update. The fourth denied it.

**Cause.** It kept their three pledges "for good". Those show that the old log has ended, but nothing of a successor.

**Fix.** Such a pledge counts for the minute in which its giver cannot have dealt, from when it was first asked for. After that it counts only while the giver's site says that it has withdrawn and knows of no successor.

**Test.** `a_pledge_for_good_ends_before_its_giver_can_have_dealt_unless_its_site_renews_it`.

**Cost.** If one of three survivors takes over a minute from its withdrawal to its restart, the other two refuse meanwhile (promise D9).

A site that still runs 0.1.0 keeps the bug, so the runbook says to end every old site that has not withdrawn.
