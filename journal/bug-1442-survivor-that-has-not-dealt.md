# Bug 1442: a survivor that had not dealt ignored a long absence

**Found by** a model that followed the runbooks on deployed sites.

**How it showed.** The fourth survivor was switched off while the other three founded a new cluster. It later started beside two old sites that were cut off, and denied a name that the new cluster had saved.

**Cause.** It took its own not having dealt for proof that nobody had.

**Fix.** It follows [the replicas' rule](bug-647-old-sites-serve-until-told.md), with the same code and a file `rescue/present`. After a minute for which it was down or paused, it answers only on its administrator's word. At first the withdrawal counted as such a word, which was [bug 1533](bug-1533-late-withdrawal-ends-an-absence.md).

**Test.** lab: `nor_does_a_survivor_that_has_not_dealt`.

**Cost.** A survivor needs `site confirm-disk` if it starts over a minute after its withdrawal or its last run, or has last run under 0.1.0. If it is one of three, all refuse until then.

**Bug 1510.** A model that read the fix noticed that `site confirm-disk` also vouches for the disk of a survivor that has not settled, which the new advice left out. The warning, the runbook and the changelog now say to settle first if the disk may have been restored. No test covers those texts.
