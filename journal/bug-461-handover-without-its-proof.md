# Bug 461: survivors that restarted just after a handover stayed dark

**Narrowed.** No answer was wrong. Case 63 of `a_handover_is_proven_in_a_later_epoch_too` failed, and then passed after unrelated changes. One of 16 other seeds with the same faults still failed.

**Cause,** from that seed's log and by reading. A replica notes a handover's roster on disk as soon as it has executed the block, and pledges under no earlier one. The block's finalization
[waited for the next vote's flush](vote-journal.md). Survivors that were killed in between could not prove the handover, so neither incarnation of that site pledged, and two pledges are too few.
Two wrong guesses came first: a freed cache of the last outage, and a call that hung after a cut.

**Fix.** No certificate's flush is put off while a resharing is open. That costs about two more flushes for each block in those seconds.

**A second fix.** That did not order the two writes if execution lagged. The proof is now stored beside the roster, and before it. A replica that has the proof and lacks its blocks borrows them: five sites had flushed them, so one of any three has them.
That costs one more flushed file at each handover. `a_replica_that_has_released_a_handover_can_prove_it_after_a_power_cut` was an expected failure before. No test covers the borrowing.

**What remains.** A replica that has fetched the version has no proof to write. So the bug stays if no survivor has executed the handover, and one has fetched it and is killed before it has stored it. `known_bug_461_so_can_one_that_has_only_fetched_it` shows the missing proof, and not the refusals.

**What it uncovered.** With this fix, cases 20 to 23 of `a_site_that_has_missed_a_whole_recovery_counts_the_successors_pledge` failed. The replaced replica is restarted there, and now knows of the handover.
When it takes the queries back, its warden restarts the successor, which alone can pledge for the site. So the three survivors refuse for a moment. The wait that was added for bug 173 had moved that moment
out of the outage's first 3 s. A replica that knows of a handover which it has not executed no longer waits for that reason. The moment itself remains, and lasts as long as the successor takes to load.
