# Bug 605: an outage did not end after a table of delays had once been too long

Found by a model that followed the runbooks with a typing error. One order set a round trip of 4 s, and a second put 50 ms back. After a cut of 5 s, all sites then stayed in an outage for the whole minute that was watched.

**Cause.** A pledge lasted as long as a lease under the longest table ever. It held releases up for 4 s, a site that publishes nothing for 500 ms counts as stalled, and a stalled site pledges again.

**Fix.** From level 8 a giver keeps to the table of its own sealed version. A holder counts on that length only if it knows that version's table. Otherwise it counts on a floor that every giver keeps to: 160 ms by default, and at most 210 ms with the default slack. Both are below the time that makes a stall.

Letting the peak lapse would leave the loop in place until then, and a holder that had missed the lapse would count on too much.

**Cost.** A holder that is behind the giver counts on a shorter pledge than before, so its queries may wait a little longer.

**Left.** Below level 8 a giver still keeps to the longest table, since a holder of release 0.1.0 counts on that. A restarted replica still waits out the longest table once.
A site that lags can grant under the old table just before it fetches the new one and crashes. So a shorter wait would need a note on its disk of its last long grant, which its successor can trust too. That was not tried.
`known_bug_605_a_restart_costs_no_more_after_a_table_that_was_far_too_long` shows the wait.

**Tests.** `an_outage_ends_although_an_earlier_table_of_delays_was_far_too_long` and `no_holder_counts_a_pledge_for_longer_than_its_giver_whichever_tables_they_know`.
