# Bug 1513: deletions of free names held up a run of `sync`

A model that read the fix of [bug 1426](bug-1426-sync-undoes-updates-during-its-run.md) found it before the release.

**How it showed.** If a registrar deleted over 64 free names during a run, the sites refused all of that run's further changes to its existing names.

**Cause.** Each update required that the owner's list of such deletions had forgotten none. They matter only to a name that is to be created.

**Fix.** Only a creation names the registrar.

**Test.** `many_deletions_of_free_names_during_the_run_hold_up_no_name_that_exists`.
