# Bug 1042: one large held name stopped an undo with edited files

**Found by** a model that read the fix of 628.

**How it showed.** A held name had outgrown the import's limit at level 7. `sync` with an edited copy of the export then sent nothing.

**Cause.** Only an unchanged export was spared the check of its held names' sizes.

**Fix.** `sync` leaves that check to the sites, which refuse only the name that would grow. The import of an edited export still refuses such a name with its line, since nothing shows that a cluster has had it.

**Test.** `a_name_that_has_outgrown_the_import_does_not_stop_an_undo_with_edited_files`.
