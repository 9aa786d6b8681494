# Bug 362: a replica that waited for a version pledged without the final blocks beyond it

**Fixed.** It gave wrong answers, which were marked. It takes a quorum of disks that have gone back.

**How it showed.** In the simulator, in an attack on the fix of [bug 132](bug-132-withheld-seal-after-a-power-cut.md). Five disks went back by under a second, so that no mark convicted them. The two sound sites handed out blocks, and no version.
The five listed the blocks up to the newest seal, pledged, and denied an update that had been saved after that seal. They do not vote until they have the version, so that lasts for as long as the version takes.

**Cause.** Updates are saved before they are sealed, and the five outvoted the two that listed the last block.

**Fix.** Such a replica must also list the newest block that a peer has proven final in its answer to the mark.

**Test.** `a_replica_that_waits_for_a_version_pledges_only_with_the_final_blocks_beyond_it` was seen to fail without the fix. The first case was one seed of a random search, and was not played again: the schedules had shifted.

**Cost.** Its pledge waits for those blocks too. One of any three honest survivors has them, unless the finalization is of [a lost history](bug-96-replayed-finalization.md).

**An attempt to break it,** by reading only, found two limits. Unit tests have since shown both.

- The old epoch can finalize a child of its handover's block. That is void, and is never listed. So a replica that waits for a version, and is shown that finalization, gives no pledge until the version comes. That is a refusal, and is open as [bug 364](bug-364-no-pledge-at-a-withheld-handover.md).
- The rule covers only finalizations of the epoch that the replica has executed. One that had gone back to before a handover did not wait for the next epoch's unsealed blocks. That was [bug 365](bug-365-pledge-without-the-next-epoch.md).
