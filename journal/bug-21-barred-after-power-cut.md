# Bug 21: after a power cut everywhere, honest registrars were barred

**How it showed.** After a cut of two hours no outcome was forgotten for two hours, so a busy registrar filled its quota with expired ones, and
had no update saved. Status said OK (`power-cut-quota.py`, `outcomes-after-power-cut.py`).

**The cause.** Outcomes were forgotten only by a date that the uptimes bore out, and no uptime shows a power cut.

**The fix.** A registrar with no more than half of its quota left does not wait for that date. Its outcomes are forgotten once they have expired by
the log's date, and their lifetimes have passed on the steady time. The replay floor keeps them from being executed again. Status mentions the jump.

Doing so for all registrars would be simpler. But a step forward that a registrar shares looks just like a power cut, and would leave its floor in the future.

**The tests.** `after_a_power_cut_outcomes_make_room_before_their_quota_is_full`, and `the_default_quota_of_outcomes_suffices_after_two_hours_without_power`,
which sends 300 updates a second against the default quota. Both failed without the fix. Both reproducers now have all their updates saved.

**The cost.** For up to a week after a cut, expired outcomes may fill half of a quota. A registrar that uses that much while it shares a step forward
gets SERVFAIL afterwards, for as long as the step was large, unless it signs for a longer time or gets a new key. The error says so.

## An attempt to break it

An independent reviewer confirmed the cost above in `known_bug_21_a_registrar_past_half_its_quota_that_shares_a_step_is_shut_out_afterwards`. Its outcomes must either be kept, which bars it after
a power cut, or be forgotten, which raises its floor. No way was found to have a forgotten update executed again.
