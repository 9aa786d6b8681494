# Bug 628: a delegation grew until no export imported

**Found by** a model that tested the operators' tools.

**How it showed.** One update took a delegation past 120,000 bytes.

**Cause.** Only the import had that limit.

**Fix.** `zone/src/rules.rs` has the sizes once, for the import, and from level 8 for updates and orders. What is beyond a limit may change but not grow, and its unchanged export imports with a warning.

**Test.** `no_delegation_grows_beyond_what_an_import_takes`.

`known_bug_628_nor_at_level_7` shows what remains below level 8.
