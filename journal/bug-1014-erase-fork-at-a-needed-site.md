# Bug 1014: `--erase-fork` at a site whose vote is needed stops updates for 14 s

**Found by** a model that tested the fixes of the warden.

**How it showed.** In two runs of two. The manual says 5 s.

**Cause.** `tend_watcher` first waits its usual 8 s, although the replica has been ended.

**Fix.** The scout begins at once, as it does for a suspension.

**Test.** lab: `a_scout_watches_from_the_moment_that_an_order_to_erase_a_fork_ends_the_replica`.
