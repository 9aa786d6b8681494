# Bug 29: wrong dates could still spoil signatures

**How it showed.** The last seal was 30 days ahead when four sites were lost. `rescue renew` reported success, and the survivors answered SERVFAIL
(`renewal-under-future-seal.py`). By reading, steps that added up to over a day in 16 days or more also spoiled signatures. And if the log stood still for longer than a signature lasts, while
the clocks were stepped back by as much, the first two blocks afterwards signed an expiry that had passed.

**The causes.** The renewal's seal kept the estate's date, by which answers judge expiry. A signature's validity was counted from the expected
date, which follows a wrong one in the end. And the log believes a stall only when three sites' uptimes have shown it.

**The fixes.** If the estate's date is after the renewal, the seal is dated an hour before the renewal, which no client takes for recent. A signature starts
at least an hour before the [earliest date](bug-27-expired-takes-effect.md#the-rule), and ends at least a lifetime after the reckoned one.

An empty block makes no seal if its leader's uptime shows a stall that the log has missed. A site whose own uptime shows one votes for no other block, and every quorum has such a site until three have shown it ([bug 100](bug-100-steps-beside-stalls.md)).
One leader's word thus lengthens no signature, and all that a hostile leader can hold up by it is the seal of its own empty block. With right clocks the rule never applies.

**The tests.** `a_renewal_is_valid_by_its_own_seal_even_if_the_estate_has_a_date_in_the_future`, `steps_that_add_up_over_weeks_spoil_no_signature` and `no_seal_is_made_expired_after_a_long_stall_and_a_step_back`.
All three failed without the fixes. The voters' part is in `after_a_stall_that_the_date_hides_a_site_proposes_and_votes_only_for_blocks_that_show_it`. The reproducer ends with "the renewed zone is served".

**The cost.** From 64 days after the founding on, inceptions fall further behind the date, by 22 minutes a day. Validators do not mind that.
After a stall during a step back, updates wait for three empty blocks, and a leader that was rebooted meanwhile loses its turn.

Clocks that come back behind from a power cut still date signatures as they show. [Nothing can tell](bug-27-expired-takes-effect.md#what-remains) that from a shorter cut.
