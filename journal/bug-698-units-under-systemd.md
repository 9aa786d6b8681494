# Bug 698: the units under a real systemd

**Mended by systemd's manual. Found by** a model that read the units. No real systemd has run them, so none of the four parts has been seen to happen or to be cured.

| Part | State |
|---|---|
| needrestart restarts a site after an upgrade of `septet` or `libc6` | The package now ships an override. A test checks only that the file is there. |
| The runbook's `systemd-run` line let shares be swapped out, and turned segments off | It now has the unit's limits. |
| `ReadWritePaths=-` ignores only a missing folder, so a witness volume that gives EIO or ESTALE should keep the unit from starting | The unit no longer names the witness's folder. |
| `StateDirectory=` should keep the unit from starting without a volume at the site's own folder, and hide one that is mounted later | The unit no longer has it. Without the volume the warden ends, and systemd tries again every 2 s. |

**The last two.** By systemd.exec(5), `StateDirectory=` makes the unit require the folder's mount, and both settings bind their folders inside the unit's namespace.
The unit now has `ReadWritePaths=/var/lib`, and is only ordered after the two mounts. The same page says that mounts made or removed on the host then reach the unit.

**Cost.** The warden may write whatever else its user owns below `/var/lib`, such as a mirror's folder. A replica's sandbox is unchanged. systemd no longer makes the site's folder or gives it to the user, which the package does, and a folder that is a link out of `/var/lib` needs a drop-in.
A mirror and a guard keep `StateDirectory=`, since neither promises to run without its folder.

**Test.** `systemd_neither_requires_nor_binds_a_volume_of_the_site` reads the settings that `systemd-analyze verify` of systemd 252 derives. The old unit had `RequiresMountsFor: /var/lib/septet` there.
