# Bug 2274: `log --since` hid the changes from clocks that were behind

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** A change was saved while the clocks were an hour behind. Three seconds later `log --since 15s` listed nothing, and exited with 0.

**Cause.** It listed from the first change with such a date, which covers only a step after that change.

**Fix.** The rule of [bug 2272](bug-2272-undo-misses-a-step-at-a-volumes-end.md), with its limit.

**Cost.** It lists all changes of that step, also those that really came before `--since`.

**Test.** `a_date_covers_the_changes_before_it_whose_clocks_were_behind`.
