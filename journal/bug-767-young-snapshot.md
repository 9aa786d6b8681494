# Bug 767: a rollback to a young snapshot went unnoticed (partly open)

**Found by** a model that compared the journal with the list of bugs.

**How it showed.** After 33 long pauses of the log, guards, mirrors and the status took a history that was restored from a younger snapshot for the same one.

**Cause.** [The test of one history](rollback.md) compares the 32 longest pauses, and the pause at that fork was not among them.

**Fix.** From level 8 on the list also keeps the 8 latest of the shorter pauses. An entry of length zero marks the height after which none is left out. Two seals are compared after the higher of their marks too.

| Option | |
|---|---|
| Let the limit decay | An old restore would drop off the list |
| A second entry in the books | Every proof, mark and state file would need a new form |
| Compare dates with heights | Finds the fork only until the cluster has passed the lost height, which takes seconds |
| **Short pauses in the same list** | Release 0.1.0 reads it, and ignores all that is below the limit |

**Cost.** Up to 144 bytes more in each proof for a guard.

**The report ended by itself.** A guard that had found a rollback served the other history after 8 more pauses. A seal now counts as the other history's for as long as it agrees with one whose pauses proved the fork.
`a_rollback_stays_reported_when_its_short_pause_has_left_the_list` was seen to fail. The cost (D31): if the first history is put back, and pauses 8 times before the client looks, that needs `--accept-rollback` too.

The report also ends when machines that were restored with their clocks pass the lost height (`known_bug_767_a_rollback_stays_reported_when_the_cluster_grows_past_the_lost_version`). A fix for that [was undone](bug-1315-dark-after-an-undone-restore.md).

**What remains.** A client misses such a rollback if it first looks after 8 further short pauses, which hostile leaders can make. No list of bounded size holds every pause. Machines that are restored with their clocks leave no pause at all, so a client that comes late misses that too.
Any block can then be the fork, and the sites would have to keep something of each for ever. Such a [log of all seals](rollback.md#options) was not built.

**Tests.** `a_rollback_to_a_young_snapshot_is_found_after_many_longer_pauses`, and `known_bug_767_a_rollback_to_a_young_snapshot_is_found_however_late_a_client_comes`.
