# Bug 1000: one stray NS line made `sync` delete all names below it

**Found by** a model that tested the fixes of `sync`.

**How it showed.** With `co NS` in the file, all 20 delegations below `co` went.

**Cause.** The fix of 635 dropped the hidden records, and spared only the names at or above the unusable one.

**Fix.** It spares those below too.

**Test.** `the_names_below_a_stray_delegation_stay`.
