# Bug 1251: a backup with a name inside another did not import

**Found by** a model that tried to restore the zone of [bug 881](bug-881-silent-deletion-at-the-raise.md), and then 700 random histories at level 7.

**How it showed.** The import refused an unchanged export: as cut short if a delegation was hidden, and otherwise for a held, locked or reserved name inside another, or a TXT record below a held name. Six of the histories ended so.

**Cause.** After the orders of bug 601, level 7 lets a name be registered above others. The import excused only hidden records in the zone file.

**Fix.** In an unchanged backup the lower name is dropped with its marks, and reported. The zone that is founded has none of the damage.

**Tests.** `a_backup_is_restored_with_a_name_that_level_7_has_left_below_another` and `whatever_release_0_1_0_has_let_in_its_export_imports`. Both failed without the fix.
