# Bug 1231: `site check` passed a folder that the site could not write

**Found by** a model that ran sites as their own user.

**How it showed.** After `data/` was replaced with a fresh file system, the site stayed down. `site check` said that it could run.

**Cause.** A fresh file system belongs to root. The manual lacked that step, and the check took the refusal for a gap in the disk's reserve.

**Fix.** The check fails, and names the commands. The manual has the step, for a witness too.

**Test.** `the_check_fails_on_a_folder_that_the_sites_user_may_not_write`, which failed before the fix.
