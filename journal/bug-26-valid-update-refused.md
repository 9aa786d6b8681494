# Bug 26: a valid update was refused for good as expired

## How it showed

All clocks were put 18 s ahead. After two minutes, an update that a right clock had signed for 5 s got a final NOTAUTH
(`expired-for-good.py`). After an outage of an hour, a step of 200 s was believed within three blocks. If all clocks came back from a
power cut near the last seal, valid updates were refused as not yet valid. After a first fix, a founding or a confirmation under a date that was ahead still had valid updates refused.

## The cause

A final verdict rested on a date. Every date that the log knows comes from wall clocks or from people, and either can be wrong.

## The fix

**No update is refused for its time.** One that seems to be outside its time by the [log's dates](bug-27-expired-takes-effect.md#the-rule) gets SERVFAIL and no outcome, and can be sent again. The refusal "expired" was never worth much:
it was also given to updates that had been saved and forgotten, as a second verdict, so clients had to take it for "unknown" anyway.

The refusal of an update that is older than its key rests on a date too. It is now given only if the update is within its time by the log's dates, and not for a date that has been [taken back](bug-98-refused-under-a-date-ahead.md).

Two leaders also gained some seconds for the reckoned date at each stall during a step, since the step was measured anew on their blocks. It is now measured only when five sites have led since the date jumped.
By then the uptimes have shown the stall, and the old measure stands.

## The tests

In `ledger/tests/main/dates.rs`: `a_cluster_that_is_founded_under_a_date_ahead_refuses_no_valid_update`, `a_step_of_a_few_blocks_at_the_end_of_an_outage_refuses_no_valid_update`,
`a_step_that_lasts_twenty_times_its_size_refuses_no_valid_update`, `a_step_that_is_too_small_to_be_seen_as_a_jump_refuses_no_valid_update`, `a_step_forward_that_a_confirmation_covers_refuses_no_valid_update` and
`clocks_that_come_back_from_a_power_cut_at_the_last_seal_refuse_no_valid_update`. In `clock.rs`: `two_leaders_gain_no_time_from_stalls_during_a_step`. All failed without their fix.
The mempool has `a_key_that_is_changed_under_a_date_ahead_has_no_valid_update_refused`.

The simulator's seeds from 26,000,000,000 on draw power cuts of hours, steps that last for hours, and orders and changes of key during a step
(`lab/src/sim/doubt.rs`). CI runs six as `long_steps_and_power_cuts_change_no_verdict`. There a saved update may get no other verdict, and an expired one none at all.

`expired-for-good.py` ends with "no valid update was refused for good".

## The cost

- An update that has expired gets SERVFAIL for ever, with a text that says so, and no longer NOTAUTH. A registrar whose clock is wrong must read that text.
  `septet update` and the guard stop at the expiry by their own clocks, and report the outcome as unknown. A true refusal is possible only above the replay floor, which for a busy registrar is within seconds of the date,
  and only by a date that cannot be wrong, which the log does not have.
- Once the log has stood still for over a minute, a new update gets SERVFAIL at once, and no longer waits for the log.
- The refusals with the numbers 15 and 16 are retired.

## What remains

One refusal still rests on the date. If a key is admitted while the reckoned date is ahead, its first updates are refused as older than it, for as much longer as the date is ahead, unless they have expired by that date.
That refusal is true, since such an update can never be saved: a site that is behind may have refused it for its unknown key. It must be signed again later.
`known_bug_26_a_key_that_is_admitted_under_a_date_ahead_has_its_first_updates_refused` shows it.

Other updates must wait. If the reckoned date is ahead of the true one, updates that expire before it get SERVFAIL until the
operators order `take-date-back`, as status tells them to. That takes a founding, a confirmation or a return from a power cut under a date that is ahead, a step forward that lasts a week,
or clocks that creep ahead with no jump. A step of under 30 s wears off by itself, in 64 times its size.

This cannot be closed together with bug 27. Setting such clocks right looks just like a step back from the true date, and in that one the same updates must not be executed.
`known_bug_26_after_a_step_forward_that_lasted_a_week_updates_wait_for_an_order` shows it. The week is a judgment: without it, clocks that were once behind and were set right would leave bug 27 open for good.
