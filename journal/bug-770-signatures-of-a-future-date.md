# Bug 770: what was signed under a future date can be replayed then

This bug has no fix.

**Who found it.** A model that read the runbooks for unlisted faults.

**How it shows.** Five administrators confirm a date in the future, and the operators take it back. When that date comes, a hostile site can serve the zone of that time, and it validates.

**Cause.** DNSSEC cannot revoke a signature.

**Why there is no fix.** When five administrators and their clocks give a date, nothing tells the sites that it is wrong, so they must sign for it. A validator later sees only the signature, the key and its own clock.
Of those, only the key can be changed, and only by the parent. A rollover that `take-date-back` began by itself would wait for the parent just the same, with two signatures on every record, at sites that may lack the memory.

**Test.** `known_bug_770_what_was_signed_under_a_future_date_validates_when_that_date_comes`.
