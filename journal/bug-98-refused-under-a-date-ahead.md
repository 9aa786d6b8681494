# Bug 98: an update that was refused under a date that is ahead could be saved when that date came

**How it showed.** In a test of the mempool. The cluster is founded or confirmed under a date that is ahead, or keeps one for a week. A registrar that shares that date signs an update with a key that
the operators have not admitted yet, and gets NOTAUTH. The operators take the date back, and only then admit the key. When the true date reached the update's time, anyone who had kept its bytes could have it executed.

**The cause.** Sites refuse an unknown key without the log. That was final because a new key took only what began after the settled date, but `take-date-back` lowers that date, and so can a re-founding.

**The fix.** The log keeps the spans of settled dates that it has had (`Clock::dates_had`), and a successor inherits them. An unknown key is refused only for an update that is valid at one of these. A new key takes only updates
that are valid at none that the log had before it. One function decides both. With right dates this is the old rule. A key that was admitted under the wrong date now also works as soon as that is taken back.

**The tests.** `an_update_that_was_refused_under_a_date_ahead_is_not_saved_when_that_date_comes` plays the scene that was an expected failure before.
`under_a_date_ahead_an_update_of_an_unknown_key_is_not_refused_and_is_saved_afterwards` and `a_successor_knows_the_dates_that_its_predecessor_had` cover the rest, and a reviewer saw both fail without the fix. None of it was played on real processes.
The same reviewer found bugs [101](bug-101-refused-after-a-wrong-date.md) and [140](bug-140-gap-reopened.md) in it.

**The cost.** The clock, the accounts and a successor's genesis file have other formats. A forgery that expired before the founding gets SERVFAIL and no refusal.

**What remains.** When the true date reaches a span that the log has had by mistake, the keys that were admitted since that mistake get SERVFAIL until the span has passed. That lasts as long as the wrong date was in the log,
plus the time for which an update is signed. If the error was smaller than that, new keys wait at once, for as long as the error. Keys from before the mistake are not touched.

No fix is possible while forgeries are refused. Under the wrong date a site sees just what it sees under a right one, so it must refuse the update, and it cannot remember all that strangers send.
When the date comes, those bytes look just like an update that has been signed that moment. One of the two must wait.
`known_bug_98_a_key_is_shut_out_when_a_wrong_date_comes_that_the_log_had_before_it` shows it.
