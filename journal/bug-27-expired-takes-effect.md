# Bug 27: an expired update or order took effect after a step back

This file also has the rule for the date that bugs 11, 21, 26, 28 and 29 share.

## How it showed

With all clocks ten minutes back for a few seconds, an order that the command had called void moved a delegation, and an expired
update undid a later one (`void-order-applies.py`). After a first fix the same could still happen in three ways: for a week after a power cut or a long stall,
in the first two blocks after a stall in which the clocks went back, and by way of a `take-date-back` that had never been used.

## The cause

Expiry was judged by the block's date alone. The first fix added a date that no step takes back, but took a power cut into it only after a week, since it
held that a power cut and a step forward look the same. They do not: machines run through a step.

## The rule

Nothing is executed that has expired by the log's date or by the *presumed date*, and nothing is [refused for its time](bug-26-valid-update-refused.md).

| Date | Is | Decides |
|---|---|---|
| The reckoned date | The log's date without its steps, which are moves of over 30 s that the uptimes refute. Only `take-date-back` lowers it | The end of signatures |
| The presumed date | The reckoned date, or that of a jump forward until three sites have refuted it | What is too late to be executed |
| The settled date | The reckoned date without the power cuts of the last week | The start of a new key, and which outcomes are forgotten |
| The earliest date | The last date that people gave, carried on at 63/64 of the uptimes | The start of signatures |

**A jump forward is time that has passed, unless three sites refute it.** A site refutes it if its machine has not been rebooted since it last led, and its uptime has not gone on by that much.
One of the three is honest, so two leaders cannot hide a power cut. Since [bug 138](bug-138-power-cut-hidden.md) a site may also refute a part of a jump. The jump goes into the reckoned date once five sites have led without refuting it, so two cannot pass a step off as one.
`ledger/src/reckoning.rs` has this.

**A stall that the date hides stops execution.** The log learns of a stall from the third site's uptime. Until then a site whose own uptime shows it proposes only empty blocks, and votes only for
empty blocks whose leader shows it too. Those [make no seal](bug-29-dates-spoil-signatures.md). [Bug 100](bug-100-steps-beside-stalls.md) mended five flaws in this.

**An order to take the date back ages by the log's odometer,** which is the presumed date plus all that orders have taken back. `septet operator propose` asks the sites for its reading, and writes
that into the order beside the operators' date. The order does nothing in a block that is [over 30 s earlier](bug-99-order-puts-the-date-ahead.md) than follows from the two, and is void once that date is past its expiry.
One that is executed voids all that were proposed before it, since the odometer stands still while the log waits for it.

## The tests

In `ledger/tests/main/dates.rs`, these were seen to fail without their fix: `a_step_back_gives_no_effect_to_what_has_expired`, `an_outage_in_which_the_date_stands_still_gives_no_effect_to_what_has_expired`,
`a_step_back_soon_after_a_power_cut_gives_no_effect_to_what_has_expired` and `a_step_back_revives_no_unused_order_to_take_the_date_back`.
`an_order_to_take_the_date_back_ages_through_power_cuts_and_other_such_orders` has the harder cases of the last. A reviewer added `an_order_that_takes_the_date_back_voids_those_that_were_proposed_before`, and saw it fail.
In `clock.rs`, `two_leaders_can_neither_hide_a_power_cut_nor_pass_a_step_off_as_one` draws 4,000
cuts, stalls and steps beside two liars. The voters' part is in `after_a_stall_that_the_date_hides_a_site_proposes_and_votes_only_for_blocks_that_show_it`.

`void-order-applies.py` ends with "neither took effect".

## The cost

- If the clocks come back ahead from a power cut, and are then set right, the log sees just what it sees in a step back. Updates then get SERVFAIL until the operators order `take-date-back`, as status tells them to,
  or until the true date has caught up. The same holds if five machines are rebooted together during a step forward, or three beside two liars, or if the clocks move ahead during a stall by less than a 32nd of it.
  The simulator's operators give that order in just these cases. With right clocks nothing waits.
- After a step forward, updates wait until three sites have led.
- `septet operator propose take-date-back` needs to reach three sites. Approving it needs no network.
- The order, the clock in the books and the status report have other formats.

## What remains

**Clocks that fall behind where no uptime can show it.** If five sites' clocks come back from a power cut behind the true date, or are [stepped back at that moment](bug-100-steps-beside-stalls.md), what has expired since the date that they show can take effect.
No fix is possible: after a cut of three hours with clocks that are an hour behind, the log, every site and every update look just as they do after a cut of two hours with right clocks. One could only make
every power cut wait for people. `limit_27_clocks_that_come_back_behind_from_a_power_cut_give_effect_to_what_has_expired` shows it. When such clocks are set right, that looks like a step forward, and for a week a step back to
the old error looks like its end. Status reports the jump, and `take-date-back` ends that week at once. Uptimes are trusted only to 30 s and a 32nd of a stall, and a step back can give effect to what has expired within that.
While a log that is over a day ahead waits for its order, it counts no time either: a step back then revives an unused order of that kind, and what has expired since.
That looks just like a new order and clocks that have been set right (`limit_27_clocks_that_are_set_too_far_back_revive_an_order_for_which_the_log_waits`).

**"It may take effect until T" was false,** with right clocks too (`after-until.py`). A block that five sites voted for before T is final, also if an outage keeps
it from showing until after T. It cannot be dropped then, since the sites that remain do not know whether others have acknowledged it.
The command, the guard and the documents now say what is true: until T the log takes the update in.

## The units wait for the clock

The units were ordered after `time-sync.target`. That waits for nothing on most machines, and where `systemd-time-wait-sync` is enabled it waits without a limit, though the time servers' names may be in this very zone.
They now run `septet wait-for-clock` first, which asks the kernel whether any time daemon has set the clock, for a minute at most. Only the first start in a boot waits, or a machine without a time server would be down for a minute at each restart of its warden.
The units were checked with `systemd-analyze verify`, and not booted.

**A longer wait is no fix.** Take five sites whose time server does not answer after a power cut. In one run the cut lasted two hours and their clocks are right. In another it lasted three, and they are an hour behind.
Disks, clocks, uptimes and messages are the same, if someone replays an update that was signed an hour ago. P5 demands that the first run save it within 2 s, so the second saves it too.
