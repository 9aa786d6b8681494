# Bug 698: the units under a real systemd

**Partly fixed. Found by** a model that read the units. No real systemd has run them, so none of the four parts has been seen to happen, and no test can show the open ones.

| Part | State |
|---|---|
| needrestart restarts a site after an upgrade of `septet` or `libc6` | The package now ships an override. A test checks only that the file is there. |
| The runbook's `systemd-run` line let shares be swapped out, and turned segments off | It now has the unit's limits. |
| `ReadWritePaths=-` ignores only a missing folder, so a witness volume that gives EIO or ESTALE should keep the unit from starting | Open. Unmount the volume. |
| `StateDirectory=` should keep the unit from starting without a volume at the site's own folder, and hide one that is mounted later | Open. Mount it, and restart the service. |

Both open parts need other sandbox settings in the unit. Changing those without a systemd to try them could stop every site.
