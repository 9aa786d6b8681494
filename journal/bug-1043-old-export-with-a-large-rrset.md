# Bug 1043: an export of `9c93cd50` with over 100 addresses of one host did not import

**Found by** a model that checked the manual against the rule that every unchanged export imports.

**How it showed.** Level 6 imports such a delegation. Its export was then refused, as data that BIND would not load.

**Cause.** No key signs glue, so only an export with a checksum was excused. Those of `9c93cd50` have none.

**Fix.** Such a file is also excused, with the same warning, if it still ends with a signature. So appended records are refused as before. Records that someone inserts in the middle now get only the warning.

**Test.** `unloadable_data_is_restored_only_as_a_cluster_has_signed_it`.
