# Bug 627: an undo left a thief's data in place

**Found** by a model that tested the operator's daily tools.

**How it showed.** A thief's glue stayed, or a deleted name stayed deleted, with "nothing to change". A redirection with long names could not be undone.

**Cause.** `sync` compared the cluster only with what an update can do, and made one update of any size.

**Fix.** An export now removes the glue that it lacks. A change that fits no update is halved until it does, and is then not atomic (D93). Whatever still differs is listed, with status 1.

**Partly open.** No update gives a name an owner without NS records. Such a name that was deleted is only reported, and one that a thief has delegated stays on hold with the thief's NS records. The runbook says what to do.

**Tests.** `an_undo_takes_a_thiefs_glue_out_and_reports_what_no_update_can_restore`, `a_change_that_fits_no_update_is_made_in_several` and `known_bug_627_an_undo_does_not_restore_a_deleted_name_that_had_only_glue`. The reproducers were rerun with `--undo-later-changes`.
