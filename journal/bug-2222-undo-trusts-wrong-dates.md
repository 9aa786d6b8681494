# Bug 2222: `undo` picked changes by their dates

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** After the clocks had been 2 hours ahead, `undo` of a later theft also deleted a rightful name of that time. When they stepped back during a theft, it left the later part. Both exited with 0.

**Cause.** It compared each entry's date with `--since`, and the log's dates need not rise.

**Fix.** `undo` and `log` take all changes from one place in the chain on, and a date only names that place. A change is placed by its own date only if that is in order with all others, to within 30 s. If one of the registrar's changes is left without a place, `undo` sends nothing and asks for a number, `--from`.

**Not chosen.** Refusing only if the dates cross `--since` twice. In the first form they cross it once. Guessing the true dates from the [recorded steps](bug-2224-sync-lag-trusts-wrong-dates.md) would need to know which side of a step was the right one, and level 9 has none.

**Cost.** Until a date that was ahead has come, `undo` needs the number. `log --since` lists too much in that time, and reads one volume twice.

**Test.** `a_date_is_in_doubt_only_for_changes_near_a_step_back`. The test of bug 2220 uses `--from`.
