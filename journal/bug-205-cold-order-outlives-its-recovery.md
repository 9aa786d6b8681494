# Bug 205: an order for a cold recovery that came to nothing erased a history later

**How it showed.** In an attack on [the fix of bug 94](bug-94-cold-candidate-erases-a-history.md), on real processes. An operator orders a cold recovery, which is called off because its release fails, or ends because the site is stopped.
Later the other sites are restored from snapshots. The warden begins a cold candidate by itself, and deletes the only copy of the saved updates for it.

**Cause.** The order exempts a successor from the comparison of seals. The warden forgot it only when a replica next reported that it was established, which a running replica never does again, and a forked one never does.

**Fix.** The order ends when its recovery ends without a handover, and when the warden starts again from other folders.

**Tests.** lab: `a_cold_recovery_that_was_called_off_does_not_cost_the_history_later` and `a_cold_recovery_that_was_stopped_does_not_cost_the_history_later`. Both were seen to fail without the fix.

**Cost.** After `site stop`, the order may have to be repeated. Its command has failed by then.
