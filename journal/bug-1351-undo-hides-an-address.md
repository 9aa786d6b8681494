# Bug 1351: an undo hid an address of the registry's

**Found by** a model that tested the fix of bug 1200.

**How it showed.** The operators delegated a name above one of the registry's addresses. An undo put that name on hold and exited with 0, while the address was denied.

**Cause.** It took the exported address for the glue of a held name.

**Fix and test.** Those of [bug 1350](bug-1350-undo-frees-a-name-of-the-registry.md).
