# Bug 880: a held name above an overlooked address spoiled every backup

**Found by** a model that tested the backups and `sync`.

**How it showed.** After the orders of bug 601, a name was registered on hold at level 7. No export imported, and after the raise nobody could release the name.

**Cause.** The raise looked for overlooked hosts only on the way to listed ones, and the hold had emptied the list.

**Fix.** The raise derives every record in a held name anew from that name's own. The import of an unchanged export drops such an address with a warning.

**Test.** `it_also_removes_an_overlooked_record_from_a_name_that_was_registered_on_hold`, `a_backup_is_restored_with_a_held_name_above_an_address_that_level_7_has_overlooked`.
