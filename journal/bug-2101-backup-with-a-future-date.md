# Bug 2101: a backup with a future date locked all registrars out

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** The lost cluster's clocks were 12 hours ahead at its last backup. In the cluster that was founded on it, no key worked for 12 hours.

**Cause.** The fix of [bug 2094](bug-2094-restored-cluster-repeats-an-update.md) shuts out all signatures from before the backup's date, and took that date on trust.

**Fix.** If the date is over 5 minutes ahead of the machine's clock, `genesis` warns and uses the present. No registrar with a right clock can have signed later.

**What remains.** An update that was signed by a clock that was ahead too can be repeated when its date comes, as before that fix. Shutting out just those dates would take their span, and a backup does not show when the clocks went wrong. The warning says to change such keys. No test shows this.

**Test.** The backup of the year 2096 in `a_cluster_that_is_founded_on_a_backup_has_its_registrars_with_their_roles_and_limits`.
