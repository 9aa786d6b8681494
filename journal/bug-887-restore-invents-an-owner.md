# Bug 887: a restore gave the registry a name that had been free

**Found by** a model that tested the backups and `sync`.

**How it showed.** Once a delegation used the registry's `ns.co`, a restore closed `co` to registrars.

**Cause.** The import guesses the owners above orphan glue, and did so for backups too.

**Fix.** An unchanged backup has just the owners that it lists.

**Test.** `a_restore_gives_no_name_an_owner`.
