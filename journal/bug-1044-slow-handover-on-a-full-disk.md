# Bug 1044: on a full disk, a handover that took over 5 s held the recovery up for ten minutes

**Found by** a model that looked for tests which fail now and then.

**How it showed.** `a_replica_that_fills_a_disk_of_100_mb_is_replaced_all_the_same` had failed once under load. Beside eight other clusters on three cores, it failed five times.

**Cause.** A suspension ends 5 s after the candidate's ticket, and the warden then takes back what is left of the reserve. The candidate's next write failed.
No second suspension was allowed until the recovery was overdue, which takes a refresh period, or ten minutes if there is none. Meanwhile neither process could write.

**Fix.** If a suspension runs out while the candidate is using the room, and the candidate then lacks room again, it gets another, up to three times.
Each still needs a scout's finding that the vote is spare. A candidate that never finds room gets only the first, as before.

That alone did not help a candidate that we paused for 6 s after its ticket. It had executed the handover and could not store it, and so it did not report its lack of room.
It now goes by what its warden can know. Another was restarted, and so lacked room before it had reported the zone, which the warden ignored.

A longer suspension would have been simpler. But the warden's model requires that no timer keeps a sound replica from voting for over 10 s.

**Test.** warden: `a_candidate_whose_handover_outlasts_its_loan_of_room_gets_another_but_not_for_ever`.
With real processes and that pause, the recovery had not ended after 70 s. It now took 11 to 16 s in each of eight runs.

**Cost.** On a tight disk, a recovery that cannot end for another reason may restart the old replica three more times for each candidate.
A machine that is too slow four times in a row still waits until the recovery is overdue.
