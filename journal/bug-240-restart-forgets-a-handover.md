# Bug 240: a restart could make a replica pledge that had been replaced

**How it showed.** Reading for [bug 210](bug-210-restart-in-an-unsealed-handover.md) found it, and a test of one replica shows the pledge. The stale answer was not played.
Five sites release a handover, and the successor then saves an update with four other sites, before its own site has stored the handover's seal. The power fails everywhere, and those four stay down.
The old replica and the other two sites pledge under the old roster. None of them has the update, so they deny it.

**Cause.** The old replica's pledge is void because one of any three honest sites has released the handover, and so knows of it. But a restarted replica went by its stored version until it had executed the block again, and without a quorum it never did.

**Fix.** That of bug 210. Before its first pledge a replica looks for a handover among the blocks that its vote journal proves final.

**Test.** `a_restart_does_not_make_a_replica_pledge_that_has_been_replaced`. It failed without the fix.

## A release that left nothing on disk

That fix needed the finalization and all blocks since the stored version. A replica also releases a version that it has fetched, or whose blocks it has yet to write, and a power cut then left it with neither.
A test of one replica showed all three results: one that had been replaced pledged again, another pledged under the old roster, and a third no longer named the old machine of [a move](bug-91-pledge-of-a-replaced-machine.md).
The stale answer was again not played.

**Fix.** A replica releases a version that changes the roster, or opens or ends a move, only once it has written the roster and the move to the file `lineup` beside its secrets.
A later run pledges under that lineup until its own log has got as far, and not at all if it is not in it. Safety no longer rests on the vote journal.

Releasing only what is stored would be simpler. But the old replica is ended as soon as its successor has stored the handover, and beside two faults the quorum needs its release.

**Tests.** `a_replica_that_has_released_its_own_handover_and_stored_nothing_pledges_no_more`, `a_replica_that_has_released_a_handover_and_stored_nothing_pledges_under_the_new_roster`,
`a_replica_that_has_released_a_move_and_stored_nothing_names_the_old_machine` and `a_replica_that_cannot_note_a_handover_does_not_release_it` run the real pipeline. Each failed without the fix.

**Cost.** At each handover every replica's pipeline waits for one more small file, with two flushes, after it has fenced the version and begun to sign. That was not timed. The file is part of format 6.
If no survivor of such a power cut can prove the handover, the site that was replaced does not count among the three that an outage needs.

**An attempt to break it,** by reading only, tried a power cut while the file is written, a write that fails, a version that is fetched in place of executed, and a restart from a stored version that was never noted. Each holds.
A lineup of a history that was rolled back would outrank an earlier one of the new history, but only at a site that has released the lost handover and yet follows the new history. That was not run.
