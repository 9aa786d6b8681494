# Bug 363: sites that had rejoined were not heard when they listed an update

**Fixed.** It gave wrong answers, which were marked. It came with the fix of [bug 351](bug-351-old-disks-outvote-a-sound-site.md), and takes sites that have rejoined in the present epoch.

**How it showed.** In a test of the rule for an outage. Three sites have rejoined, and save an update together with two others. One of those crashes, and the other lies.
Two sites that have missed the update then deny it, although all three list it in their pledges.

**Cause.** The pledge of a site that had lost votes was left out, whatever it said. But such a site votes again once it has rejoined, and may be the only honest one that knows of an update.

**Fix.** The pledges must be enough both with and without such sites. So a site serves nothing that it would have refused before the fix of bug 351, or with it.

**Test.** `sites_that_have_lost_votes_are_heard_when_they_list_an_update` is the first case, and was seen to fail without the fix. The scene was not played in the simulator.

**Cost.** More refusals, where sites that have lost votes doubt a fact and the others do not. Nobody else has tried to break the fix.
