# Bug 1161: `sync` took away a name that was registered during its run

**Found by** a model that tested the fixes of `sync`.

**How it showed.** A back end registered a name without NS records for one registrar. An update of `sync` was on its way, and gave the name to another.

**Cause.** The update required that the name was not in use. In RFC 2136 that means only that it has no records.

**Fix.** At level 8 the prerequisite `free` requires that a name has no owner, and `sync` sends it with each creation.

**Test.** `a_name_that_is_registered_without_a_delegation_during_the_run_keeps_its_owner`.

A registrar's deletion of a missing name does not stop a creation that is already on its way. The two updates are concurrent, so either order is right.

`known_bug_1161_a_name_that_an_order_gives_away_during_the_run_keeps_its_owner_at_level_7` shows what remains below level 8.
