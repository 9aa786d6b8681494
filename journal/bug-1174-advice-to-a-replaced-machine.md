# Bug 1174: the advice to a replaced machine was a dead end

**Found by** a model that tested the fixes of the rescue.

**How it showed.** The refusal said to add `--old-disk`. `rescue settle` then rejected the testimony, after all had withdrawn for good.

**Cause.** A replaced machine has no share, and its key signs for no site.

**Fix.** The refusal says that only the other machine can take part.

**Test.** `a_machine_that_has_not_taken_over_is_no_survivor`.
