# Bug 1422: an address that a delegation hid became its glue

**Partly open. Found by** a model that tested the operators' tools.

**How it showed.** Release 0.1.0 had let a name be delegated over an address of the registry's (bug 601). `sync` with that cluster's own export added the address to the registrar's glue, and exited with 0. An import did the same without a word.

**Cause.** In a zone file any address below a delegation is glue.

**Fix.** The hidden one has a signature, and glue has none. With an unchanged export, `sync` now skips such a delegation, and the import names it in a warning.

**What remains.** The import still keeps the address. A genesis of 0.1.0 fixes the digest of the zone with it, so dropping it would have to depend on the level. That was not built.

**Tests.** `a_hidden_address_does_not_become_glue`, and `known_bug_1422_nor_does_it_in_an_import`.
