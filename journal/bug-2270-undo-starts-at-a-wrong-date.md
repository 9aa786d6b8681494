# Bug 2270: `undo --since` began at a date that had been ahead

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** The clocks had been ahead for a moment. With a `--since` in the 30 s before that wrong date, `undo` took back all that the registrar had saved since, and exited with 0.

**Cause.** A hole in the fix of [bug 2222](bug-2222-undo-trusts-wrong-dates.md). It began at the first change with such a date, but its check for doubt stopped at a later change.

**Fix.** The check goes back at least as far as the start, so `undo` refuses the date and asks for `--from`.

**Not chosen.** Starting where the check stopped. That would miss a change that is dated after `--since` and followed by one of a leader whose clock is a few seconds behind.

**Test.** `a_date_is_in_doubt_only_for_changes_near_a_step_back`.
