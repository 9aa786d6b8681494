# Bug 1532: a withdrawal that had to be repeated darkened the survivors

A model that tested the fix of bug 1442 found it before the release.

**How it showed.** `rescue withdraw` failed to write its output, and was repeated at once. The site then claimed a long absence, and all three survivors refused.

**Cause.** The site's presence was noted last, and only in a first run.

**Fix.** It is noted with the withdrawal itself.

**Test.** `survivors_serve_after_a_withdrawal_that_had_to_be_repeated`.
