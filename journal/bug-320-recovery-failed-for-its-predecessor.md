# Bug 320: `site recover` failed on account of the replica that it was to replace

**Fixed.** It was an untrue exit status, with advice to use `--erase-fork`. No data or answer was affected.

**How it showed.** With [bug 300](bug-300-failure-reported-after-its-cause.md) fixed, `a_replica_that_could_not_start_again_is_not_ended_for_a_recovery` still failed in 2 of 30 runs on busy cores.
The command said "cannot list data: Permission denied. The site may have the only copy of saved updates, so the recovery waits".

**Cause.** When a replica that has just started reports that it is established, the warden reads the seals of earlier incarnations. If it could not, it failed every waiting command.
But a recovery does not wait for the replica that it replaces, and this one went on. So the outcome depended on whether the command came just before that report or just after.

**Fix.** That failure of the active replica ends only the commands that it was to fulfil itself. The others wait for their candidate, which is checked in the same way, and fails them if the fault lasts.

**Test.** `a_recovery_is_not_failed_for_the_replica_that_it_replaces` puts the report in that moment. It failed in three runs of three without the fix, and passed 30 of 30 with it.
The test that first showed the bug is unchanged, and has passed 60 of 60 runs since, on the same cores.

**Cost.** None.
