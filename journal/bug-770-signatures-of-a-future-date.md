# Bug 770: what was signed under a future date can be replayed then

This bug is open.

**Who found it.** A model that read the runbooks for unlisted faults.

**How it shows.** Five administrators confirm a date in the future, and the operators take it back. When that date comes, a hostile site can serve the zone of that time, and it validates.

**Cause.** DNSSEC cannot revoke a signature.

**Fixes.** None was tried. Only a rollover ends those signatures, and the cluster cannot change the parent's DS by itself. Seals of that date stay valid even then.

**Test.** `known_bug_770_what_was_signed_under_a_future_date_validates_when_that_date_comes`.
