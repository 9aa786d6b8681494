# Bug 2275: `undo` and `log` miss a step back that leaves the dates in order

**Found by** reading the code during the fix of [bug 2272](bug-2272-undo-misses-a-step-at-a-volumes-end.md). It has not been shown on real processes.

**How it shows.** Nothing changes for two hours, the clocks step back by one, and a name changes. That change is dated before a `--since` with the true time, so `undo` and `log` leave it out and exit with 0.

**Cause.** They see a step only where a change has an earlier date than one before it.

**Open.** No fix has been tried. From level 10 on, `Chain::first_since` and `undo` could also treat the changes after a [recorded step](bug-2224-sync-lag-trusts-wrong-dates.md) back as in doubt. They would have to tell it from the steps that a stall records.

**Test.** `known_bug_2275_a_step_back_that_leaves_the_dates_in_order_hides_a_change`.
