# Bug 1236: a name without records never gave its quota back

**Found by** a model that tested the core.

**How it showed.** A back end registered names without records for a registrar, and freed them again. After about 5,000 times, that registrar had used up a quota of 1 MiB, and owned nothing.

**Cause.** Only the update that made such a name counted it. Nothing took it off the owner's usage when it was freed, moved or delegated.

**Fix.** At level 8 a name counts for its owner for as long as it has one, with or without records, in updates and in orders.

**Test.** ledger: `a_name_without_records_counts_once_for_its_owner_until_it_is_free`.

**Cost.** A name that got its owner by an order below level 8 was never counted, and gives about 200 bytes back all the same. An imported name does so too.
