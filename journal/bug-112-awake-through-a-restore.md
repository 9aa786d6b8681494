# Bug 112: a restored site counted as awake

**How it showed.** A site that has been awake all the while [needs no confirmation](bug-51-dates-stop-the-log.md) for a leap of the date. That confirmation is also what stops sites that were restored from old snapshots.
The warden passed its old count on to a replica whose folders had been exchanged, and to one that had been killed under `--no-restart` and started again later.

**Cause.** Only `septet site stop` began the count anew.

**Fix.** It begins anew for as long as the site is down for any reason, and whenever the warden starts again from other folders. Files that are copied over those of a running site still escape it.

**Test.** septet: `a_site_whose_files_may_have_been_restored_does_not_count_as_awake_meanwhile` was seen to fail in both cases. It checks what the replica is told, and plays no rollback.

**Cost.** Such a site needs its administrator's confirmation if the log has stood still for over a day.
