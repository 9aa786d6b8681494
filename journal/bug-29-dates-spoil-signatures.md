# Bug 29: wrong dates could still spoil signatures

**How it showed.** The last seal was 30 days ahead when four sites were lost. `rescue renew` reported success, and the survivors answered SERVFAIL
(`renewal-under-future-seal.py`). By reading, steps that added up to over a day in 16 days or more also spoiled signatures.

**The causes.** The renewal's seal kept the estate's date, by which answers judge expiry. And a signature's validity was counted from the expected
date, which follows a wrong one in the end.

**The fixes.** If the estate's date is after the renewal, the seal is dated an hour before the renewal, which no client takes for recent. A signature starts
at least an hour before the [earliest date](bug-26-valid-update-refused.md), and ends at least a lifetime after the reckoned one.

**The tests.** `a_renewal_is_valid_by_its_own_seal_even_if_the_estate_has_a_date_in_the_future` and `steps_that_add_up_over_weeks_spoil_no_signature`. Both failed without the fixes.
The reproducer now ends with "the renewed zone is served".

**The cost.** From 64 days after the founding on, inceptions fall further behind the date, by 22 minutes a day. Validators do not mind that.

**What remains.** If the log stands still for longer than a signature lasts, and the clocks are stepped back by as much meanwhile, the first two blocks afterwards sign
too early an expiry. The third starts their renewal. It takes a lifetime of under a day. Only one leader's uptime shows the stall by then. To believe it would let one hostile leader
lengthen signatures by a day, and to wait for it would let that leader hold updates up, so neither was built.
`known_bug_29_the_first_seal_after_a_long_stall_and_a_step_back_has_expired` shows it.

## An attempt to break it

An independent reviewer read the validity against steps, power cuts and two leaders that lie about dates and uptimes, and found no other way to spoil a signature. No new test was written.
