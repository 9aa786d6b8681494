# Bug 1350: an undo freed a name of the registry's

**Found by** a model that tested the fix of bug 1200.

**How it showed.** An export had the registry's own records at `nic`, which the operators later delegated. An undo deleted that delegation and exited with 0. Any registrar could then take the name.

**Cause.** That fix takes back a delegation of the registry's unless the owners file lists it as such. The registry's other names have no line there.

**Fix.** It is skipped and reported if the export has the registry's records at, above or below it.

**Test.** `an_undo_frees_no_name_that_was_the_registrys_in_the_export_too`, which failed before the fix.
