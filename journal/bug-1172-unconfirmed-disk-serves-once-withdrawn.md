# Bug 1172: a restored site without its witness answered once it had withdrawn

**Found by** a model that tested the fixes of the rescue.

**How it showed.** Its witness's volume was not mounted. As a replica it refused, and after its withdrawal it denied saved names.

**Cause.** The fix of 1123 barred only disks that were known to be old.

**Fix.** The rule of outages holds here too: only a confirmed disk counts, until an estate is settled.

**Test.** `a_survivor_without_a_witness_counts_only_on_its_administrators_word`.

**Cost.** Survivors without witnesses need `site confirm-disk` to answer between steps 1 and 2 (promise D9).
