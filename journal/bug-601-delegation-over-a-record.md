# Bug 601: a name was delegated over a record that stayed

**Found by** a model that tested the operators' tools.

**How it showed.** After three checked orders and four updates, all replicas aborted at every start. With a TXT as the hidden record, no export imported.

**Cause.** `lists_all` counted the leaves on the way to each listed host, and did not ask whether one had records of its own. The delegation's leaf then had no children, and removing the hidden leaf counted below zero.

**Fix.** Level 8 requires each such leaf to be listed or empty, and asks at every delegation, release and change of a locked name. Previews at lower levels also try level 8. Level 7 must still hide the record, but removing it now stops at the leaf that does not count it, which changes only blocks that aborted. The raise to level 8 deletes hidden records and links the rest again, for one pass over the zone. An unchanged export with a hidden record imports without it, with a warning.

**Test.** `no_name_is_delegated_over_a_record_that_its_list_overlooks`, `level_7_executes_the_blocks_that_remove_a_hidden_record`, `the_step_to_level_8_removes_hidden_records_and_links_the_rest_again`.

`known_bug_601_nor_at_level_7` shows what remains below level 8.
