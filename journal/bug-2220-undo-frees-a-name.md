# Bug 2220: `undo` with a registrar's key freed a name that had had no records

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** A thief delegated a registered name that had no records. `undo` deleted those NS records and exited with 0, and another registrar took the name. If the name had a host, the update was refused after a dry run that had passed.

**Cause.** Only a back end can keep a name registered without NS records. `sync` knew that where it reads its files, and `undo` did not.

**Fix.** The rule is in `within_rules`, through which both pass: a name that is to stay registered is never freed. Such a name goes on hold with its old glue, and is listed as skipped. A back end's `undo` then finishes it.

**Test.** lab: `a_registrars_own_key_frees_no_name_that_had_no_servers`.
