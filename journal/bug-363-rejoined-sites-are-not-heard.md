# Bug 363: sites that had rejoined were not heard when they listed an update

**Fixed.** It gave wrong answers, which were marked. It came with the fix of [bug 351](bug-351-old-disks-outvote-a-sound-site.md), and takes sites that have rejoined in the present epoch.

**How it showed.** In a test of the rule for an outage. Three sites have rejoined, and save an update together with two others. One of those crashes, and the other lies.
Two sites that have missed the update then deny it, although all three list it in their pledges.

**Cause.** The pledge of a site that had lost votes was left out, whatever it said. But such a site votes again once it has rejoined, and may be the only honest one that knows of an update.

**Fix.** The pledges must be enough both with and without such sites. So a site serves nothing that it would have refused before the fix of bug 351, or with it.

**Test.** `sites_that_have_lost_votes_are_heard_when_they_list_an_update` is the first case, and was seen to fail without the fix. The scene was not played in the simulator.

**Cost.** More refusals, where sites that have lost votes doubt a fact and the others do not.

**An attempt to break it,** by another model, found nothing new.

- By running the rule alone: `two_liars_gain_nothing_by_saying_that_they_have_lost_votes` has each of seven sites pledge with or without the update and with or without lost votes, abstain or be silent.
  Two liars never have an update denied that three honest sites list, or that some honest site with all its votes lists while no other such site pledges without it.
  Wherever they win, they also win by silence or by a plain pledge without doubts.
- By reading: a liar that pledges with lost votes under another roster lowers the number of sound pledges that are needed by one, as its plain pledge would.
  On far links a word is kept for longer than an absence takes, so a liar can be subtracted twice. The count of all pledges, and the least number of three sound ones, leave it no gain.
- By reading: a site that has lost the block of an update is a third fault. With two liars it lets two sites that have missed the update deny it, as [a silent one does](bug-09-stale-answers-from-sites-that-are-cut-off.md#what-remains), and without the wait of 2 s. That was so before both fixes.
