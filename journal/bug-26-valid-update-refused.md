# Bug 26: a valid update was refused for good as expired

This file also has the rule that bugs 11, 21, 27, 28 and 29 share.

## How it showed

All clocks were put 18 s ahead. After two minutes, an update that a right clock had signed for 5 s got a final NOTAUTH
(`expired-for-good.py`). After an outage of an hour, a step of 200 s was believed within three blocks. And if all clocks came back from a
power cut near the last seal, valid updates were refused as not yet valid.

## The cause

The expected date is slewed towards the log's date, so that power cuts are absorbed. Once the two met, the log took that date for one that
had surely been reached. So a final verdict rested on the wall clocks after all. That date also went back with the log's, so it kept nothing out.

## The rule

A power cut and a step forward look the same to the log: its date jumps, and the uptimes do not. No rule can tell which it was. So no
jump decides anything for good. `ledger/src/reckoning.rs` keeps two dates beside the log's, and only `take-date-back` lowers either.

| Date | Is | Decides |
|---|---|---|
| The reckoned date | The log's date without its jumps, which are moves of over 30 s against the uptimes. A jump forward is added after a week | What has expired by it or by the log's date is not executed. A new key starts from it |
| The earliest date | The last date that people gave, less 10 s, carried on at 63/64 of the uptimes. No wall clock moves it | Only what has expired by it is refused |

Whatever else seems to be outside its time gets SERVFAIL, and can be sent again. Uptimes set no upper limit on the date, so the refusal
"not valid yet" is gone. So are the earliest dates that each site's reading carried.

The date that `take-date-back` gives is the one in the order, and not that of its block, since anyone may submit it during a step
(`an_order_that_settles_the_date_during_a_step_forward_refuses_no_valid_update`, which failed without that). A confirmation covers ten minutes either way, so the earliest date starts ten minutes before its block.

Judging by the expected date was not enough. It gains a sixteenth of a step's length, so after a long step it would hold valid updates up for hours.

## The tests

In `ledger/tests/main/dates.rs`: `a_step_of_a_few_blocks_at_the_end_of_an_outage_refuses_no_valid_update`,
`a_step_that_lasts_twenty_times_its_size_refuses_no_valid_update`, `a_step_that_is_too_small_to_be_seen_as_a_jump_refuses_no_valid_update` and
`clocks_that_come_back_from_a_power_cut_at_the_last_seal_refuse_no_valid_update`. All four failed without the fix. The tests in `clock.rs` run for weeks of the log's time.

The simulator's seeds from 26,000,000,000 on draw power cuts of hours, steps that last for hours, and orders and changes of key during a step
(`lab/src/sim/doubt.rs`). CI runs six as `long_steps_and_power_cuts_change_no_verdict`. They were not run against the old rules.

`expired-for-good.py` now ends with "no valid update was refused for good".

## The cost

- An expired update gets SERVFAIL before it gets NOTAUTH: for 10 s, 22 minutes more for each day since the founding, the length of any power cut, and ten minutes after a confirmation.
  Neither answer says whether it was saved. An update that is not valid yet never gets a refusal.
- Once the log has stood still for over a minute, a new update gets SERVFAIL at once, and no longer waits for the log.
- The clock in the books has another format, and refusal number 16 is retired.

## What remains

A cluster that is founded under a date that is ahead refuses valid updates as expired, for as long as its clocks stay ahead, and in any later step forward until `take-date-back` is ordered. It sees just what a cluster
with right clocks sees of updates that have expired, so the only cure is never to say "expired". `known_bug_26_a_cluster_that_is_founded_under_a_date_ahead_refuses_valid_updates` shows it.
The same holds if five administrators confirm a date that is ahead.

Otherwise no update is refused, but some must wait. If the reckoned date is ahead of the true one, updates that expire before it get SERVFAIL until the
operators order `take-date-back`, as status tells them to. That takes a step forward that lasts a week, a founding or confirmation under a date that is
ahead, or clocks that creep ahead with no jump. A step of under 30 s wears off by itself, in 64 times its size.

This cannot be closed together with bug 27. The end of such a step looks just like a step back from the true date, and in that one the same updates must not be executed.
`known_bug_26_after_a_step_forward_that_lasted_a_week_updates_wait_for_an_order` shows it. The week is a judgment.

## An attempt to break it

An independent reviewer played wrong clocks, and two leaders that choose their dates, uptimes and boots.

- **A step within a confirmation's ten minutes refused valid updates for good.** That is fixed. `a_step_forward_that_a_confirmation_covers_refuses_no_valid_update` failed without the fix.
- **Two leaders could put the reckoned date ahead with right clocks.** That is [bug 65](bug-65-time-counted-twice.md), and is fixed.
- This file said that a founding under a date that is ahead refuses no update. It does, as described above.
- During a step, each stall of the log has the jump measured anew, and two leaders can gain some seconds each time. Afterwards updates that expire within the sum wait for `take-date-back`. No cure was tried.
  `known_bug_26_after_a_step_with_many_stalls_and_two_liars_updates_wait_for_an_order` shows it.
- The changed tests were read. Those that pinned the refusal "not valid yet" pinned the bug. Their successors require SERVFAIL, no effect, and that the update is saved once it is valid, and are as strict.
  The case of an update that expired a second ago is kept, and one of twelve seconds pins the refusal. The two pinned encodings differ only as the formats do.
