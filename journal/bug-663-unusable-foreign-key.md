# Bug 663: a foreign key failed the whole zone at BIND

This bug is open, and has no test yet.

**Who found it.** A model that tested real input files.

**How it showed.** After `set-foreign-keys` with a mistyped ECDSA key, or one with the tag of the cluster's own, a validating BIND gave SERVFAIL for the cluster's own records.

**Cause.** Only a key's length is checked, and no tags are compared.

**Fixes.** A draft decodes each key and compares tags from level 8 on. Its test in the ledger passed, but its part in the commands was never built, so it was not merged.
