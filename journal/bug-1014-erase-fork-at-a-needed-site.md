# Bug 1014: `--erase-fork` at a site whose vote is needed stops updates for 14 s (open)

**Found by** a model that tested the fixes of the warden.

**How it showed.** In two runs of two. The manual says 5 s.

**Cause.** `tend_watcher` first waits its usual 8 s, although the replica has been ended.

**Fix.** None yet.

**Test.** None yet.
