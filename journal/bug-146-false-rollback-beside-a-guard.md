# Bug 146: status reported a false rollback if a guard shared its state folder

**How it showed.** It was found by reading, and then shown with the real command against made-up sites. The cluster has sealed nothing for 30 s. `septet status` asks for the seals, and then waits up to 3 s for slow sites.
Meanwhile the cluster seals again, and a guard or another `septet status` remembers that version. Status reported a rollback, and advised `--accept-rollback`. Beside one site that is down, two hostile sites can choose that timing.

**Cause.** Sites have gone back only if they lack a version that was known to be stored *before they were asked*. Status read its memory afterwards.

**Fix.** It notes that height before it asks, as a guard does. It still reads the file again before it writes, or it would overwrite what the guard has learned.

**Test.** septet: `a_version_that_a_guard_sees_while_status_asks_is_no_sign_of_a_rollback`, which was seen to fail without the fix.

**Cost.** None.
