# Bug 2092: `undo` and `sync` kept a thief's glue and DS at a name whose imported server is invalid

**Found by** a model that wrote none of the code, in a check of the fix of bug 2027.

**How it showed.** The name was put on hold with all of the thief's records. Another name used its host, and so was still referred to the thief's address, which was now signed too.

**Cause.** Where no allowed name server was left, `within_rules` kept all present records, and not just the NS set. It also changed nothing of a name that the thief had left with only glue.

**Fix.** It keeps only the present NS set, and takes all else from the earlier state. A name without NS records gets its glue and owner back.

**Cost.** None.

**Test.** `a_name_whose_server_no_update_may_add_gets_its_glue_and_ds_back`.
