# Bug 1370: `sync` can miss a limit that was set a moment before

**Open. Found by** one failure of `yesterdays_export_undoes_a_sync_with_the_wrong_file`.

**How it showed.** Milliseconds after `set-quota`, `sync` did not foresee that the brake would stop it. It sent its updates, reported the one that was refused, and exited with 1.

**Cause,** by reading. An order is done when f + 1 sites say so. `sync` takes the median of what all sites tell of the brake, and the others may not have the order yet.

**Fix.** None was tried, and no test shows the bug. That test now waits until the median has the new limit.
