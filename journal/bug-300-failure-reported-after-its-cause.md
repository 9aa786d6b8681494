# Bug 300: `site recover` reported a failure whose cause had ended

**Fixed.** It was an untrue exit status. No data or answer was affected.

**How it showed.** `a_replica_that_could_not_start_again_is_not_ended_for_a_recovery` failed once in CI. It puts the mode of `data/` right, and the next candidate took over.
The command then failed with "incarnation 12 has taken over, but cannot remove data/8: Permission denied".

**Cause.** A removal that has failed is tried again every second, and the reply gave the error of the last attempt. A small zone can recover in less than that second.

**Fix.** Every removal that has failed is tried once more before a recovery is announced, so the reply tells of an attempt that came after the handover.

**Test.** `a_failure_whose_cause_has_ended_is_not_announced` was seen to fail without the fix. The test that first showed the bug is unchanged.

**Cost.** `site recover` waits for that attempt. Reading the same code showed [bug 301](bug-301-secrets-out-of-reach-are-never-erased.md).

## An attempt to break it

- **Run.** The mode of `data/` was put right just after a second candidate had failed, ten times. Without the fix the command failed twice, with this bug's error, and with it never.
- **Run.** The test that first showed the bug passed 30 of 30 runs without the fix, so it seldom meets this race. With the fix it failed twice in 30, by another: [bug 320](bug-320-recovery-failed-for-its-predecessor.md).
- **Read.** A removal that has failed once, and whose next attempt is slow, now holds up every `site recover` until that attempt ends, and not only the first. Recoveries themselves go on.
- **Read.** If only the last flush of a removal fails, the next attempt finds nothing and succeeds. The secrets have been overwritten and flushed by then, and a later warden removes a folder that a power cut brings back.
