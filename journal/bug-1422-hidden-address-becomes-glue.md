# Bug 1422: an address that a delegation hid became its glue

**Found by** a model that tested the operators' tools.

**How it showed.** Release 0.1.0 had let a name be delegated over an address of the registry's (bug 601). `sync` with that cluster's own export added the address to the registrar's glue, and exited with 0. An import did the same without a word.

**Cause.** In a zone file any address below a delegation is glue.

**Fix.** The hidden one has a signature, and glue has none. With an unchanged export, `sync` now skips such a delegation, and the import names it in a warning.

**The second fix.** A new import refuses such a file. `site join` still only warns, since a genesis has fixed the digest of the zone with that address. The address cannot simply be dropped: true glue of the same host stands in one RRset with it.

The error first advised only to delete the address and mark the file as edited. Two tests of old exports then failed: an edited file is no backup, and is refused for the other things that level 7 let in. So a comment line, which leaves the checksum alone, can also take the addresses as glue.

**Tests.** `a_hidden_address_does_not_become_glue` and `nor_does_it_in_a_new_import`.
