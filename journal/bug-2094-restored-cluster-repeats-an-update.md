# Bug 2094: a cluster that was founded on a backup executed an old update again

**Found by** a model that wrote none of the code.

**How it showed.** One update registered a name, and a later one deleted it. After a restore, the first one's bytes were sent again while its signature lasted, and the name was back.

**Cause.** The registrars keep their keys, and a backup lacks the outcomes that detect a repetition. A SIG(0) does not name its cluster.

**Fix.** The rule for a changed key applies: a key counts only for signatures that begin after the dates before it. The genesis has the export's date for each key that may be the old cluster's, and such an account begins with all dates until 10 s after that. Execution needs no further check.
Without `--restore-registrars` nothing shows which keys are new, so all get the date.

**Not chosen.** Putting the outcomes into the backup, which can be millions. Judging by the time of signing, which only `septet update` states, and by a clock that may be ahead.

**Cost.** The keys work only from 70 s after the export's date, or 310 s with `nsupdate`. A copy of an old update is refused with "dates from before the registrar's key", although its effect is in the backup.

**Limits.** An update that was saved after the backup is lost with the old cluster, and a copy of it takes effect once in the new one. A zone file without an export's version line has no date.

**Test.** ledger: `an_update_that_may_be_in_the_backup_is_not_executed`. septet: the dates in `a_cluster_that_is_founded_on_a_backup_has_its_registrars_with_their_roles_and_limits`.
