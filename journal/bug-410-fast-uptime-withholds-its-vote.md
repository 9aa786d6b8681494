# Bug 410: a site with a fast uptime withheld its vote after a stall

**How it showed.** In the simulator's seed 26000000000, once the reports to [the witness](witness.md) had moved its timing. All four sites stop for 13 hours, and their clocks are stepped back meanwhile.
One site's uptime runs 1% fast. Beside one liar, no order was decided afterwards.

**Cause.** By the rule of [bug 190](bug-190-stall-given-up.md), a site stops insisting on a stall when the log lacks no more than a 32nd of it. The stall counts from the last date on which the site agreed with the log.
When the log believed the jump of the date, it moved that mark up for all sites. For a site that had shown the stall and not yet led again, the allowance shrank from 24 minutes to 15 s, against an excess of 8 minutes.

**Fix.** At level 7 the mark stays where it is for a site that insists on a later date. Level 6 keeps the old rule, since the mark is part of the sealed state.

**Test.** `nor_does_one_if_the_log_has_believed_the_date_between_two_of_its_turns` plays both levels.

**Cost.** None is known. The allowance is the one that a site already has if it leads again sooner.
