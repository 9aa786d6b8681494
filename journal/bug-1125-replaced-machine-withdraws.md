# Bug 1125: a machine that had been replaced passed as a survivor

**Found by** a model that followed the runbooks on deployed sites.

**How it showed.** `rescue withdraw` took it without a word, and it then denied saved names beside a site that lagged.

**Cause.** Only `rescue settle` checked whether a machine was in force, and the warden kept no note of its replacement.

**Fix.** The warden notes that in `warden/displaced`, until a roster shows otherwise. The command refuses such a machine, and one that its own roster lacks. Bugs 1171, 1173 and 1174 are what that left.

**Test.** `a_machine_that_was_replaced_is_no_survivor`.
