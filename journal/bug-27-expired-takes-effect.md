# Bug 27: an expired update or order took effect after a step back

**How it showed.** With all clocks ten minutes back for a few seconds, an order that the command had called void moved a delegation, and an expired
update undid a later one (`void-order-applies.py`).

**The cause.** Expiry was judged by the block's date alone.

**The fix.** Nothing is executed that has expired by the [reckoned date](bug-26-valid-update-refused.md), which no step takes back, however long it lasts.
Only `take-date-back` is exempt, since it says that the reckoned date is wrong. Status reports a date that has gone back.

**The tests.** `a_step_back_gives_no_effect_to_what_has_expired` and `an_outage_in_which_the_date_stands_still_gives_no_effect_to_what_has_expired`. Both failed without the fix.
`void-order-applies.py` now ends with "neither took effect".

**The cost.** A cluster whose date was ahead at its founding, by more than an update's lifetime, needs `take-date-back` once its clocks are set right.

## What remains

**A step back within a week of a power cut.** What has expired since the cut began, and was never seen by the log, can take effect in a step back
by less than the cut. No fix is possible: after a cut of three hours and a step back by one, the log has seen just what it sees after a cut of two hours
with clocks that come back an hour ahead and are then set right. In the second case the same updates are valid, and must be saved.
`take-date-back` ends the week at once, and status says so. `known_bug_27_a_step_back_soon_after_a_power_cut_gives_effect_to_what_has_expired` shows it.
An unused order to take the date back is judged by the sites' date alone, so a step back into its lifetime revives it.

**"It may take effect until T" was false,** with right clocks too (`after-until.py`). A block that five sites voted for before T is final, also if an outage keeps
it from showing until after T. It cannot be dropped then, since the sites that remain do not know whether others have acknowledged it. So that script can still see
updates appear late, though its one complete run since saw none. The command, the guard and the documents now say what is true: until T the log takes the update in.

## An attempt to break it

An independent reviewer found no way to give effect to what has expired, besides the two above. Both are wider than they were described.

- The revived order also takes the reckoned date back, so all that has expired since can take effect with it. It had no test, and now has `known_bug_27_a_step_back_revives_an_unused_order_to_take_the_date_back`.
  Such an order could name the seal that the operators have seen. That was not tried.
- By reading, the week begins anew with each stall of over 30 s. And an outage of over half an hour opens it too, for steps of up to a 64th of the outage, since uptimes are not trusted more closely.
