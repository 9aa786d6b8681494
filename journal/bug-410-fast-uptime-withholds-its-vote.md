# Bug 410: a site with a fast uptime withheld its vote after a stall

**How it showed.** In the simulator's seed 26000000000, once the reports to [the witness](witness.md) had moved its timing. All four sites stop for 13 hours, and their clocks are stepped back meanwhile.
One site's uptime runs 1% fast. Beside one liar, no order was decided afterwards.

**Cause.** By the rule of [bug 190](bug-190-stall-given-up.md), a site stops insisting on a stall when the log lacks no more than a 32nd of it. The stall counts from the last date on which the site agreed with the log.
When the log believed the jump of the date, it moved that mark up for all sites. For a site that had shown the stall and not yet led again, the allowance shrank from 24 minutes to 15 s, against an excess of 8 minutes.

**Fix.** At level 7 the mark stays where it is for a site that insists on a later date. Level 6 keeps the old rule, since the mark is part of the sealed state.

**Test.** `nor_does_one_if_the_log_has_believed_the_date_between_two_of_its_turns` plays both levels.

**Cost.** The allowance now also holds where no third site has shown the stall. Let the log stand still for 20 hours, the clocks go back by half an hour, three sites be rebooted and two be down.
The other two show the stall, the five together have the jump believed, and the two then give up the half hour. At level 6 they insist, and updates wait. At level 7 an update can take effect that expired
up to a 32nd of the stall ago. The log cannot tell this from two fast uptimes beside right clocks, where insisting stops updates for good. It is within [limit 100](bug-100-steps-beside-stalls.md), but needs no hostile site.

**Review,** by a model that did not write the fix, and only by reading.

- Level 6 is unchanged. The condition is always true there, and neither of the two assignments that changed places reads the other's result. The only caller passes the level of the sealed state.
- Two hostile sites gain nothing. The mark decides only when its own site gives up, and never moves back. They can choose when a jump is believed, and so have honest sites give up a 32nd of a stall.
  But they can at level 6 too: one shows a stall that is shorter by as much, while the other's silence keeps the jump from being believed.
- The cost above was first given as none. The code was left as it is.

**Why the cost stays.** Two sites are down, three were rebooted, and the other two have uptimes that show 20 h 10 min where all dates show 20 h. Either the clocks were stepped back by ten minutes, or those two uptimes run 0.8% fast, which the promises allow.
No site can tell these runs apart. The second has five sound sites with right clocks, so an update that expires in two minutes must be saved, and in the first it has expired.
Only the width could shrink, from a 32nd towards the 1% that is promised. `limit_410_two_honest_sites_give_up_a_step_back_of_under_a_32nd_of_a_stall` shows it.
