# Bug 98: an update that was refused under a date that is ahead can be saved when that date comes

**How it showed.** In a test of the mempool, written to break the fixes of bugs 11 and 28. It was not played on real processes.

**What it takes.** The cluster is founded or confirmed under a date that is ahead, or keeps one for a week. A registrar that shares that date signs an update with a key that the operators have not admitted yet, and gets NOTAUTH.
The operators take the date back, and only then admit the key. When the true date reaches the update's time, anyone who kept its bytes can have it executed.

**The cause.** Sites refuse an unknown key without the log, for updates that begin before the settled date. That is final because a new key takes only what begins later, but `take-date-back` lowers that date.

**What was considered.** If new keys never started before the highest date so far, no key could be admitted or changed until that date came, perhaps for a year. If unknown keys were never refused, no forgery would be.
The log could note the span of dates that it has taken back, and give no outcome to new keys' updates within it. That would stop all such registrars for as long as the date was wrong, and was not built.

**What protects a user.** Do not admit a key that has signed under a wrong date: make a new one. The runbook says so.

**The test.** `known_bug_98_an_update_that_was_refused_under_a_date_ahead_is_saved_when_that_date_comes`.
