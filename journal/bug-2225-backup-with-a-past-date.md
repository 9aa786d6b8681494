# Bug 2225: a backup from clocks that were behind let the new cluster repeat its updates

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** The clocks were an hour behind, and updates went on. The cluster that was founded on a backup of that time executed one of them again.

**Cause.** `genesis` shut out signatures up to the seal's date, but the sites judge them by the later of that and the presumed date.

**Fix.** The proof of the rights also proves the log's progress, and the `registrars` file has that later date. Without it, `genesis` counts from the present, but from no more than a day after the export, which is as far as the log follows wrong clocks.

**Not chosen.** Always counting from the present. It needs no proof, but a founder's clock that is ahead would lock all registrars out.

**What remains.** [Bug 2101](bug-2101-backup-with-a-future-date.md). Shutting out the future dates of a backup would refuse all honest updates when those dates come. That was not tried.

**Test.** The backup that is an hour behind in `a_cluster_that_is_founded_on_a_backup_has_its_registrars_with_their_roles_and_limits`.
