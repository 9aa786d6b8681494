# Bug 1162: left-over slots of a witness made sites unfit at their next upgrade

**Found by** a model that tested the fix of [bug 990](bug-990-snapshot-from-before-the-upgrade.md).

**How it showed.** Upgraded sites were restored on purpose to snapshots of 0.1.0, and only the main file of each witness was deleted, as that release's runbook says. When they were upgraded together again, all were unfit.

**Cause.** Slots that are ahead of the main file counted, for the sake of a machine that is restored with its memory.

**Fix.** Only a running warden can be on such a machine. One that starts removes slots that are ahead of a whole main file.

So does one whose volume is mounted late, since its kernel remembers nothing of that. The first fix had left this case out.

**Test.** warden: `slots_from_before_a_deliberate_rollback_do_not_count_at_the_next_upgrade`.
