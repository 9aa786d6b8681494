# Bug 139: a step back of over a day gave effect to what expired while the log waited

**How it showed.** On real processes, with no hostile site. All clocks were put back by a day and 45 s, and the log stopped, as it should. 45 s later it went on by itself, and executed an order that had expired by then.
After a step of 25 hours the same would happen to all that had expired in the first hour.

**The cause.** Voters compared their date with the log's expected date, which stands still with the log. So clocks that are too far behind come within a day of it in the end. The leaders' uptimes showed the stall,
but since [bug 51](bug-51-dates-stop-the-log.md) the log takes an uptime for false that would make its own block's date a day too early.

**The fix.** A site whose own uptime the log would discard for that reason counts its date as too early (`Clock::range_by_leader`). It votes again when its clock is set right, or for an order to take the date back.

**The tests.** `a_step_back_of_just_over_a_day_gives_no_effect_to_an_order_that_expires_meanwhile` plays that scene on real processes. `clocks_that_are_over_a_day_behind_need_an_order_however_long_the_log_has_waited`
has the voter, and the order that ends the wait. Both were seen to fail without the fix.

**An attempt to break it.** `while_the_clocks_are_right_no_site_finds_its_date_too_early` suspends, pauses and reboots machines at random beside two liars, and found no false alarm. It plays only the log's clock,
and fails if the rule does not also ask for a missed stall.

**The cost.** The log stands still for as long as such a step lasts. No format has changed.

**What remains.** The rule needs three honest sites that have not been rebooted during the wait, as in [bug 100](bug-100-steps-beside-stalls.md). It also needs the name of the boot, since the uptime could else be another machine's.
Linux gives one. The simulator does not, so its seeds do not reach this rule. Just three such sites were not always enough: see [bug 170](bug-170-proposal-of-a-refused-date.md).
