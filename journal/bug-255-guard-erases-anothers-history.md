# Bug 255: one guard could make another miss a rollback

**How it showed.** In an attack on [the fix of bug 187](bug-187-shared-seal-set-back.md), on servers with set views. Two guards share a state folder. One is cut off at version 5, and the other sees version 10.
The cluster is restored to version 5. The first guard rightly takes the new history for the sequel of what it knows, and wrote it over the file. After a restart the second reported no rollback, and answered unmarked without the lost updates.
`septet status` reads that file at each run, and so needed no restart.

**Cause.** A program kept the seal that it found in the file only if that was of its own history.

**Fix.** One rule takes the place of the cases: a seal in the file gives way only to one that goes on from it, unless `--accept-rollback` has given its history up in this run.

**Test.** client: `a_guard_that_has_missed_a_lost_history_does_not_make_another_forget_it`, which is the case that first showed it, and was seen to fail without the fix.

**Cost.** The guard that was cut off saves no seal until the rollback is accepted, and reports it too after its own restart. If the file holds a later version of the lost history than a report has named,
`--accept-rollback` is ignored once, and the next report names the right height. No format has changed.

**Tried against the fix,** by running. A file that could not be read was still written over, which is [bug 262](bug-262-guard-forgets-after-a-read-error.md). Reading the rule for two guards and an accepted rollback found nothing more.
