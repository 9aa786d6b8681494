# Bug 884: the manual's nightly script failed for ordinary dumps

**Found by** a model that tested the backups and `sync`.

**How it showed.** A dump with a byte order mark, or without its last newline, was refused with a misleading error.

**Cause.** The script put the stamp before the mark, and the closing line right behind the last record.

**Fix.** It takes the stamp first, and appends it after a newline. A dump in UTF-16 must be converted first.
Other scripts can still make all three mistakes, and the error now names each.

**Test.** `the_nightly_run_mends_drift_and_keeps_later_updates_and_what_a_failed_dump_lacks` runs the manual's script with such a dump. `a_dump_that_a_script_has_spoilt_is_refused_with_the_cause` has the errors.
