# Bug 1425: an undo did not report a free name that had become the registry's

**Found by** a model that tested the operators' tools.

**How it showed.** The undo exited with 0, and no registrar could have the name.

**Cause.** A name without records that the export lacks was reported only if a registrar had it.

**Fix.** A back end's run reports the registry's too. The order `disown` frees it.

**Test.** `an_undo_reports_a_free_name_that_has_become_the_registrys`.
