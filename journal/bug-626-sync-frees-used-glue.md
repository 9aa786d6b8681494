# Bug 626: a registrar's `sync` freed a name whose glue others used

**Found** by a model that tested the operator's daily tools.

**How it showed.** A third registrar then took the name, and with it another's name server.

**Cause.** `sync` asked whether the file uses the glue, and a registrar's file leaves the others' names out.

**Fix.** It holds every name of which the file has only glue.

**Tests.** `a_name_of_which_a_registrars_file_has_only_glue_is_held`. The reproducer was rerun with a closing line.
