# Bug 101: a valid update was refused just after a wrong date had passed

**How it showed.** In a test of the mempool. After [bug 98](bug-98-refused-under-a-date-ahead.md)'s fix, a key gets SERVFAIL while the true date passes through one that the log had by mistake. Once that had passed, an update whose signature began
within it got a final NOTAUTH, as older than its key, though that key was a month old. Stock `nsupdate` dates its signatures five minutes back, so all its updates were refused for five minutes.

**The cause.** The refusal was withheld only while some of the wrong date was still to come.

**The fix.** It is withheld for any update that is valid at a date which the log had too early (`Clock::has_taken_back`). Such an update gets SERVFAIL, and the advice to sign it again.

**The test.** `an_update_that_begins_at_a_wrong_date_which_has_just_passed_is_not_refused` was seen to fail without the fix.

**The cost.** For some seconds after any `take-date-back`, an update that is older than its key gets SERVFAIL in place of the refusal.
