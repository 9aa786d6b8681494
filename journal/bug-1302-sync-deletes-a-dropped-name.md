# Bug 1302: `sync` deleted a name that its export had

**Found by** a model that tried to break the fix of [bug 1251](bug-1251-backup-with-a-name-inside-another.md).

**How it showed.** An export had a delegation inside another name. The operators kept the lower one, and a `sync` with that export deleted it.

**Cause.** `sync` reads its files with the import, which had dropped the name.

**Fix.** Nothing changes at, above or below a place where the import has dropped something. It is reported as skipped.

**Test.** `a_backup_is_restored_with_a_name_that_level_7_has_left_below_another` now plans such a run, and failed without the fix.
