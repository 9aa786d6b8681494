# Bug 627: an undo left a thief's data in place

**Found** by a model that tested the operator's daily tools.

**How it showed.** A thief's glue stayed, or a deleted name stayed deleted, with "nothing to change". A redirection with long names could not be undone.

**Cause.** `sync` compared the cluster only with what an update can do, and made one update of any size.

**Fix.** An export now removes the glue that it lacks. A change that fits no update is halved until it does, and is then not atomic (D93). Whatever still differs is listed, with status 1.

No update could give a name an owner without NS records. From level 8 a back end's can, with the directive `undelegated`, and can free a name that has only an owner.
That key could already have any address signed, as used glue of a held name, and it pays as much for each host. A name without records counts against the quota.

**Open** below level 8. There such a name that was deleted is only reported, and one that a thief has delegated stays on hold with the thief's NS records.

**Tests.** `an_undo_restores_a_name_that_had_an_owner_and_no_delegation`, `a_change_that_fits_no_update_is_made_in_several` and `known_bug_627_it_does_at_level_7_too`. The reproducers were rerun with `--undo-later-changes`.
