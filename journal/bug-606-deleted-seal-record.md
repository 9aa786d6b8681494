# Bug 606: an order deleted the record at `_seal`

**Found by** a model that read the code and then tried its leads on the real programs.

**How it showed.** Its answer was bogus, the import refused the backup, and one liar chose the DS that was printed.

**Cause.** The name was checked with each datum, and a deletion has none.

**Fix.** `check_form` refuses the name. The raise to level 8 restores the record. An export that was taken without it imports too.

**Test.** `no_order_deletes_the_record_of_the_cluster_key_and_level_8_restores_it` and `a_backup_is_restored_though_an_order_had_deleted_the_record_of_the_cluster_key`.

`known_bug_606_level_7_refuses_that_order_too` shows what remains below level 8.
