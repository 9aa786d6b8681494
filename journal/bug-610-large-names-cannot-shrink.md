# Bug 610: a large apex or held name could not be shrunk

**Found by** a model that read the code and then tried its leads on the real programs.

**How it showed.** Removing one NS of a large apex was refused, and so was any update of a held name with 600 hosts.

**Cause.** Orders counted the apex's keys, and the import did not. An update was charged for all glue of a held name, served or not.

**Fix.** From level 8 both use `zone/src/rules.rs`, and only glue that is served is charged. A name with about 480 hosts that others use still needs an order to be held or released.

**Test.** `an_apex_that_the_import_takes_can_be_changed`, `a_held_name_with_many_hosts_can_be_shrunk_and_released`.

`known_bug_610_it_can_at_level_7_too` shows what remains below level 8.
From level 10 an update can also hold and release a name whose many hosts are in use: see [bug H4](bug-h4-held-glue-and-the-quota.md).
