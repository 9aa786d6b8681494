# Bug 1420: an undo freed a name of the registry's that had gone to a registrar

**Found by** a model that tested the operators' tools.

**How it showed.** As bugs [1350](bug-1350-undo-frees-a-name-of-the-registry.md) and 1351, if a back end had also transferred the delegation. The undo deleted or held it, and exited with 0 while the exported records were denied.

**Cause.** Their fix asked who owns the name now. What matters is whose it is in the files.

**Fix.** A registered name is skipped and reported if the files have the registry's records at or below it, whoever has it now, and also if it is on hold already. Without an export's owners file, only other records than addresses show that.

**Cost.** A thief's delegation of such a name stays until the operators order its move.

**Test.** `nor_one_that_has_since_gone_to_a_registrar`, which failed before the fix.
