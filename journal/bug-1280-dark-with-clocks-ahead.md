# Bug 1280: clocks that come back far ahead from a reboot darken the zone for validators (open)

**Found by** a model that read the fix of [bug 60](bug-60-expired-signatures-after-a-stop.md), whose cost it is.

**How it shows.** Queries with DO get SERVFAIL, although the signatures are good. Release 0.1.0 answered them.

**Cause.** The sites cannot tell this from a stop that has outlasted the signatures. So one of the two runs breaks a promise: this one B16, or that one D11.

**Choice.** The sites refuse, since a right answer comes before availability. Against that, a validator fails after a true stop whether the signatures are sent or not.

**Test.** `known_bug_1280_clocks_that_come_back_ahead_from_a_reboot_withhold_no_signature`.
