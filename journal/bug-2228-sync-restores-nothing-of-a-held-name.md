# Bug 2228: `sync` restored nothing of a name that was held after the export

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** A thief redirected a name, and the operators held it. `sync` with an earlier export skipped it whole, and the release put the thief's server into the DNS.

**Cause.** The export lacks the hold, so the change included a release that the key cannot make. The test of bug 2103 had the hold in its export.

**Fix.** One function, `under_holds`, says what a hold that the key cannot lift does to any wish: the hold stays, no host is added, and the rest is sent. It applies to `undo` and to all files, and the name is still listed as skipped.

**Test.** `a_name_that_was_held_after_the_export_gets_its_records_back`.
