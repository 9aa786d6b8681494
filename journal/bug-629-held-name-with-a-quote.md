# Bug 629: one held name with a quote made the backup unreadable

**Found by** a model that tested the runbooks.

**How it showed.** A name with `"`, `;`, a bracket or a leading `$` was held. The export exited with 0, and then `genesis` and `sync` refused its unchanged files.

**Cause.** The owners file escaped the name rightly. Its reader printed the name again, into a line of a zone file, with a function that escapes less.

**Fix.** That line now has the name as the export writes it, so earlier backups open too. Orders keep the old spelling, since execution reads them with it.

**Test.** `a_held_name_with_any_byte_survives_a_backup` holds, locks and reserves names with every byte, and restores them.
