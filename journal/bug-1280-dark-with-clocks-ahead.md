# Bug 1280: clocks that came back far ahead darkened the zone

**Found by** a model that reviewed an attempt to fix the rest of [bug 60](bug-60-expired-signatures-after-a-stop.md).

**How it showed.** All sites were rebooted with clocks 40 days ahead, and gave SERVFAIL to every query with DO.

**Cause.** That attempt, commit 8e05c354, let signatures expire by any date that no uptime refutes.

**Fix.** It was undone, since bug 60 is the milder one. After a true stop a validator fails whether the signatures are sent or not. Under a wrong clock it fails only with the attempt.

**Test.** `a_time_daemon_makes_signatures_expire_only_after_a_reboot_and_confirms_no_date`.
