# Bug 1370: `sync` missed a limit that was set a moment before

**Found by** one failure of `yesterdays_export_undoes_a_sync_with_the_wrong_file`.

**How it showed.** Milliseconds after `set-quota`, `sync` did not foresee that the brake would stop it. It sent its updates, reported the one that was refused, and exited with 1.

**Cause.** An order is done when f + 1 sites say so. `sync` took the median of what all sites tell of the brake, and the others may not have the order yet.

**Fix.** `Informed` waits until each site with a lease has stored all that is saved, as `history` does. If 2f + 1 have, only they are asked. Otherwise all are, as before, and the sites apply the limit in any case.
A site now tells a standing or a history from its stored version if that is newer than the exposed one, since the stored height is what the client has waited for.

| Other readers, found by reading | |
|---|---|
| `sync`, of a freeze and of the key's role | It could refuse to run just after a `thaw`. Fixed alike |
| `operator submit`, of the level | It could call an order void just after `raise-level`. Fixed alike |
| `stamp` | It could precede an update that was saved and not yet sealed, whose name the next `sync` then skipped. It now waits too |
| `operator propose` | It takes the newest preview that f + 1 sites share. An order that is bound to a stale one is refused |
| `cluster-file`, of the delays | It takes the longest wait that f + 1 sites report, so a stale one is only too long |
| `status`, of braked keys | It shows what the sites say now, and must not wait for them |

**Tests.** `a_limit_that_was_just_set_is_not_outvoted_by_sites_that_lack_it`. The test that found the bug runs `sync` straight after the order again.

**Cost.** Two more round trips, and 0.2 s while updates flow. `sync` fetches the zone meanwhile. `stamp` takes up to 3 s longer beside a silent site, and longer still in an outage.
