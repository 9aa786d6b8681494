# Bug 2093: `undo` exited with 0 for changes from before its history

**Found by** a model that wrote none of the code.

**How it showed.** A theft was in the backup on which a cluster was founded, or came before an upgrade from 0.2.0. `undo` found `0 names to restore`, and exited with 0.

**Cause.** It refused a date only if changes had been forgotten. For those from before level 9 it had a warning, which took a later change to appear, and it never asked whether the zone had had an earlier life.

**Fix.** If the chain is not the zone's whole life, `undo` refuses a date before the chain's first change, and names that date. The warning is gone.

**Cost.** The books do not have the date of the founding or the raise. So a date between that and the first change is refused too. The date that the refusal names gives the same result.

**Test.** lab: `undo_refuses_a_date_before_the_history_of_a_cluster_that_was_founded_on_a_backup`.
