# Bug 300: `site recover` reported a failure whose cause had ended

**Fixed.** It was an untrue exit status. No data or answer was affected.

**How it showed.** `a_replica_that_could_not_start_again_is_not_ended_for_a_recovery` failed once in CI. It puts the mode of `data/` right, and the next candidate took over.
The command then failed with "incarnation 12 has taken over, but cannot remove data/8: Permission denied".

**Cause.** A removal that has failed is tried again every second, and the reply gave the error of the last attempt. A small zone can recover in less than that second.

**Fix.** Every removal that has failed is tried once more before a recovery is announced, so the reply tells of an attempt that came after the handover.

**Test.** `a_failure_whose_cause_has_ended_is_not_announced` was seen to fail without the fix. The test that first showed the bug is unchanged.

**Cost.** `site recover` waits for that attempt. Reading the same code showed [bug 301](bug-301-secrets-out-of-reach-are-never-erased.md).
