# Bug 1003: any key could wipe the history

**Found by** a model that tested the fixes of `sync`.

**How it showed.** 325 updates, each of which deleted the DS of 800 names that did not exist, left no earlier entry.

**Cause.** The fix of 883 gave each such name a page, outside roles and quotas.

**Fix.** Only a back end's deletion of a free name is noted. That key can change every name anyway. A registrar's goes into [a list of its own](bug-883-update-that-changed-nothing.md).

**Test.** `a_registrar_cannot_fill_the_history_with_names_that_do_not_exist`.
