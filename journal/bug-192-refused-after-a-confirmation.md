# Bug 192: a valid update was refused if a long stop ended just after a wrong date

**How it showed.** In a test of the mempool, written to break the fix of [bug 101](bug-101-refused-after-a-wrong-date.md). The log has had a date too early, and is confirmed after a long stop in the minutes after that date has truly passed.
An update whose signature began within it got a final NOTAUTH, as older than its key.

**The cause.** The refusal was withheld only for wrong dates that lay after the date that people last gave, and the confirmation moved that beyond them.

**The fix.** It is withheld for an update that is valid at any date which the log had before people last gave one.

**The test.** `an_update_that_begins_at_a_wrong_date_which_passed_during_a_long_stop_is_not_refused` was seen to fail without the fix.

**The cost.** An update that is older than its key, and whose signature begins before the last such order, long stop or founding, gets SERVFAIL in place of the refusal.
