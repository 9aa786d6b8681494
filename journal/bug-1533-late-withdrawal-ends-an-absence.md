# Bug 1533: a late survivor denied saved names once it had withdrawn

A model that tested the fix of bug 1442 found it.

**How it showed.** A lost site turned up after a new cluster had saved updates, and withdrew as the runbook says. Beside two old sites that were cut off, it denied the new names, in marked answers.

**Cause.** A withdrawal counted as the administrator's word that no new cluster had served. Nobody had been asked that.

**Fix.** A withdrawal only carries the replica's presence over. After a long absence the command says that the site will refuse, and what ends that.

**Cost.** A survivor that was down for a minute before it withdrew, ran 0.1.0, or has lost its data folder needs `site confirm-disk`. If it is one of three, all refuse until then.

**Test.** `nor_does_one_that_withdraws_after_a_long_absence`.
