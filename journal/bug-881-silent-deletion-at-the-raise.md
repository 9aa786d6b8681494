# Bug 881: the raise to level 8 deleted a hidden delegation in silence

**Found by** a model that tested the backups and `sync`.

**How it showed.** After bug 601, level 7 let one registrar delegate above another's name. The raise deleted the lower one, and its history still ended with its creation.

**Cause.** The repair did not tell the history what it dropped, and the manual spoke only of the registry's records.

**Fix.** Each deleted name gets an entry by the raise's order, and the manual says so. Only one of the two delegations can stay, and the upper one is what the DNS has shown.

**Test.** `the_history_tells_of_a_hidden_delegation_that_the_step_removes`.

**Open.** The hidden delegation was saved, and is lost: `known_bug_881_the_step_keeps_a_hidden_delegation`. Level 7's results cannot change, and no zone can have both delegations.
