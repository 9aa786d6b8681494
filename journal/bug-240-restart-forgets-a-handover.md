# Bug 240: a restart could make a replica pledge that had been replaced

**How it showed.** Reading for [bug 210](bug-210-restart-in-an-unsealed-handover.md) found it, and a test of one replica shows the pledge. The stale answer was not played.
Five sites release a handover, and the successor then saves an update with four other sites, before its own site has stored the handover's seal. The power fails everywhere, and those four stay down.
The old replica and the other two sites pledge under the old roster. None of them has the update, so they deny it.

**Cause.** The old replica's pledge is void because one of any three honest sites has released the handover, and so knows of it. But a restarted replica went by its stored version until it had executed the block again, and without a quorum it never did.

**Fix.** That of bug 210. Before its first pledge a replica looks for a handover among the blocks that its vote journal proves final.

**Test.** `a_restart_does_not_make_a_replica_pledge_that_has_been_replaced`. It failed without the fix.

**Not covered.** A replica that has released a handover on the strength of a fetched version, and crashes before it has stored that, has no finalization to go by. That was not tried.
