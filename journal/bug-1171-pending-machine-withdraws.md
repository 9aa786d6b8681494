# Bug 1171: a new machine that had not taken over passed as a survivor

**Found by** a model that tested the fixes of the rescue.

**How it showed.** It had never voted. Withdrawn, it denied a saved name beside a site that lagged.

**Cause.** The fix of 1125 refused only machines that the roster lacks.

**Fix.** A survivor must be in force.

**Test.** `a_machine_that_has_not_taken_over_is_no_survivor`.
