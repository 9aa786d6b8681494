# Bug 1004: `sync` half changed a large hoster at level 7

**Found by** a model that tested the fixes of `sync`.

**How it showed.** It reported a refusal, and had deleted 744 of 1,602 addresses.

**Cause.** After the fix of 886, parts that only deleted came before the one that level 7 refuses.

**Fix.** The first part has a new address.

**Test.** `level_7_refuses_the_very_first_part_of_a_large_hosters_new_address`.
