# Bugs H38 to H47: gaps in the status, the alerts and the runbooks

Models that wrote none of the code found these on real processes, by following the manual. Each fix has a file of its own.

| Bug | How it showed | Cause |
|---|---|---|
| H38 | A site was replaced at a new address. Its mirror refused all queries, and no alert fired | The runbook has no step for mirrors, and no rule in `alerts.yml` reads a mirror's state |
| H39 | Behind the documented firewall, `export` on a site was unproven, and `stamp` and `log` blamed `export_to` | The table of ports does not open the HTTP port to the other sites |
| H40 | Going back to snapshots failed after an earlier withdrawal | `rescue withdraw` checks the witness's count of rescue steps even with `--old-disk` |
| H40 | After going back, all guards refused | Clients keep their memory under the zone key, and the runbook does not name `--accept-rollback` there |
| H42 | The status forgot a dead secondary, and said nothing of a mirror's dead timekeeper | The list of secondaries lives in one process, and `MirrorStatus` has no clock |
| H44 | `sync` exited with 1 after a hold between its two dumps | `sync/plan.rs` reports such a line before it consults the history |
| H44 | The class `IN` in an owners file stopped the run | `zone/src/marks.rs` reads the third word as the type |
| H45 | With a serial period of 60 s, secondaries got the whole zone after a recovery | A starting replica keeps only the serials of the last 30 s |
| H46 | `site check` passed on a full disk | It only warns about the reserve |
| H47 | The status blamed the firewall for hidden replicas, and showed a skew of 4 s after a move | It does not know of `hidden`, and reads the date before the survey that follows a move |

H37 was a status that promised a spare fault beside a cut link. Since a third site relays that link, the promise holds, and its script passes.
