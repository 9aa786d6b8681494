# Bug 65: two hostile leaders could put the reckoned date ahead while all clocks were right

This was a fault in the [fix of bug 26](bug-26-valid-update-refused.md). It was found by reading, and shown in tests of the ledger's clock. It was not played on real processes.

**How it showed.** While the reckoned date is ahead, every update that expires before it gets SERVFAIL, until the operators order `take-date-back`. Two leaders could bring that about in three ways.

- One honest site ran through a power cut of two hours. A week later the reckoned date took the cut in from the wall clocks. The two then raised their uptimes by two hours, and it was
  counted again. That site must not have had a handover in between.
- After an outage, they showed an uptime that was a little too short. The reckoned date made up the rest from the wall clocks, and then got it again from the next honest uptime. That added up from outage to outage.
- Until three sites have led, the steady time follows the date. Each time that they dated one block 10 s back and the next 10 s ahead, it gained 20 s. That also moved the earliest date, by which
  updates are refused for good.

**The cause.** The reckoned date took time both from the wall clocks and from the steady time, which can take the same time in later.

**The fix.** Each site's reading now carries the reckoned date on by that site's own uptime. Only the date that three sites have reached in this way pushes the reckoned date on. One of them
is honest, so with right clocks it is never more than 10 s ahead. At the founding, only a date later than all before it adds to the steady time.

**The tests.** In `ledger/src/clock.rs`: `two_leaders_cannot_have_a_power_cut_counted_again_that_one_site_ran_through`, `two_leaders_cannot_have_the_ends_of_outages_counted_twice`,
`two_leaders_gain_no_time_by_going_back_and_forth_at_the_founding`, and `while_the_clocks_are_right_nothing_puts_the_reckoned_date_ahead`, which draws a million blocks with stalls, reboots, handovers and lies.
All four failed without the fix.

**The cost.** The clock in the books is 8 bytes longer for each site, so `a_whole_history_is_pinned` has a new digest. During a step back, the reckoned date trails by one more block.

**An attempt to break it.** A reviewer who had not written the fix played power cuts of three to five sites, stalls and steps, beside two leaders that deny their reboots or feign them
(`two_leaders_can_neither_hide_a_power_cut_nor_pass_a_step_off_as_one`). No time was counted twice. That was on the rule as it is now, which [believes a power cut at once](bug-27-expired-takes-effect.md#the-rule).
