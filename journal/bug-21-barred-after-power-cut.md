# Bug 21: after a power cut everywhere, honest registrars were barred

**How it showed.** After a cut of two hours no outcome was forgotten for two hours, so a busy registrar filled its quota with expired ones, and
had no update saved. Status said OK (`power-cut-quota.py`, `outcomes-after-power-cut.py`).

**The cause.** Outcomes were forgotten only by a date that the uptimes bore out, and no uptime shows a power cut.

**The fix.** A registrar with no more than half of its quota left does not wait for the [settled date](bug-27-expired-takes-effect.md#the-rule). Its outcomes are forgotten once they have expired by
the log's date, and their lifetimes have passed on the steady time.

The log's date may be ahead, and the registrar may share it. To raise its replay floor would then shut it out once the clocks are right, for as long as the step was large. So the books note up to eight spans of expiries
of the outcomes that were forgotten early, and keep out only what expires within those. One span was too few: after a power cut it reached from the true date to that of the step, and shut the registrar out at once.

**The tests.** `after_a_power_cut_outcomes_make_room_before_their_quota_is_full`, `the_default_quota_of_outcomes_suffices_after_two_hours_without_power`,
which sends 300 updates a second against the default quota, and `a_registrar_past_half_its_quota_that_shares_a_step_is_not_shut_out_afterwards`. All three failed without their fix.
`an_update_that_was_forgotten_ahead_of_the_date_is_not_replayed_when_that_date_comes` guards the other side.
A reviewer saw `a_busy_registrar_that_shares_a_step_soon_after_a_power_cut_is_not_shut_out_afterwards` fail with one span. Both reproducers have all their updates saved.

**The cost.** For up to a week after a cut, expired outcomes may fill half of a quota. The floors have another format.

**What remains.** When the true date reaches the span that such a registrar has used during the step, its updates get SERVFAIL for as long as it used it, unless it signs for a longer time or gets a new key. The error says so.
It takes a million updates under a shared wrong date. No fix is possible within a quota: those updates look just like replays of the forgotten ones, and to keep the outcomes instead would bar the registrar at once.
To take no such updates during the step would bring this bug back whenever clocks return behind from a power cut and are then set right, which looks just the same.
`known_bug_21_a_registrar_past_half_its_quota_is_shut_out_when_the_date_of_a_shared_step_comes` shows it.
