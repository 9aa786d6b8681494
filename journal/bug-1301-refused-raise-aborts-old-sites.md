# Bug 1301: a refused raise left a decision that release 0.1.0 could not read

**Found by** a model that tried to break the fix of [bug 881](bug-881-silent-deletion-at-the-raise.md).

**How it showed.** Sites that went back to 0.1.0 after a refused raise aborted whenever someone asked for that order's decision.

**Cause.** The refusal had a new kind of objection, and stored it in books of level 7.

**Fix.** It stores `NotDelegable`, which no other raise gets, and `submit` words that.

**Test.** `a_refused_step_stores_an_objection_that_level_7_has` failed without the fix.
