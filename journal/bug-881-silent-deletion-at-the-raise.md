# Bug 881: the raise to level 8 deleted a hidden delegation in silence

**Found by** a model that tested the backups and `sync`.

**How it showed.** After bug 601, level 7 let one registrar delegate above another's name. The raise deleted the lower one, and its history still ended with its creation.

**Cause.** No zone can have both delegations, and the repair chose the upper one by itself.

**Fix.** The raise is refused while a delegation lies below another or below a held name. `submit` lists them, and the operators choose. The repair decides that at the end of the block, and overrules the order's decision.
A check when the order is decided would read the zone once more, and miss what the same block's updates hide. Other hidden records are the registry's own. They are still deleted, each with an entry in its history.

**Tests.** `the_step_is_refused_until_no_delegation_is_hidden`, which failed without the fix, and `the_history_tells_of_a_hidden_record_that_the_step_removes`.

**Cost.** Such a cluster stays at level 7 until one name is deleted (B4). A site of 0.1.0 that was left out stops at the block although the raise is refused.

**What remains.** Level 7's results cannot change, so the lower name stays hidden until then: `known_bug_881_level_7_hides_no_delegation`.
