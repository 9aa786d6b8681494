# Bug 51: a starved order, or longer uptimes, stopped the log

**How it showed.** While the log was ahead and stood still, `take-date-back` never got past four earlier orders (`date-order-starved.py`). And when three
sites moved to machines with longer uptimes, or one beside two liars, the log expected a date so late that no site voted for the true one. A stall of over a day needed five confirmations, even if all sites ran throughout.

**The causes.** A leader took the first four orders of its pool, which they leave only in a finalized block. The ledger compared uptimes of different machines. Voters judged a block's date before any uptime had told the log of the stall.

**The fixes.** An unused order that allows the site's date goes first, and such orders have room of their own in the pool. A block names the boot from which its
leader's uptime counts, and uptimes of two boots are not compared. An uptime that would make its own block's date a day too early is ignored in any case, and since [bug 139](bug-139-step-back-of-over-a-day.md) a site with such an uptime does not vote for that date.

A site needs no confirmation for a date that its own uptime since its last block bears out, to within ten minutes. A confirmation is also what stops sites that were restored from old snapshots, so the site must have been awake
all the while. Its warden and its replica look at the uptime every few seconds, and a gap of five minutes, a stop of the site or [a change of its folders](bug-112-awake-through-a-restore.md) begins that count anew. The warden passes it to each replica that it starts.

**The tests.** `an_order_that_takes_the_date_back_passes_all_others`, `three_sites_that_move_to_machines_with_longer_uptimes_do_not_stop_the_log` and
`two_liars_and_one_site_that_moves_to_a_machine_with_a_longer_uptime_do_not_stop_the_log`. All three failed without the fixes.
`a_stall_of_a_day_needs_no_confirmation_at_a_site_that_ran_throughout` also has the sites that must still ask. A day's stall was not played on real processes. The reproducer now ends with "the date was taken back".

**The cost.** A block is 4 bytes longer, and `septet replica` has another option.

**Who still asks.** A site that was down, or that had a handover and has not led since, has nothing to go by. So has every site for some days after a long power cut, whose length the expected date takes in slowly,
and during a step. A reviewer found that the expected date follows a long step, and that a stall then made the stepped date the reckoned one (`after_a_long_step_no_site_takes_the_stepped_date_for_one_that_its_uptime_bears_out`, seen to fail).
If fewer than five can do without, the others' administrators confirm the date, as after a stop of the whole cluster.

## An attempt to break it

An independent reviewer read the fixes, and found no way for two leaders to stop the log by their uptimes or boots, or to starve the order. The sandbox and the shipped unit both let a replica read its boot's name.
The random search of [bug 65](bug-65-time-counted-twice.md) also requires that voters may take each block's date.
