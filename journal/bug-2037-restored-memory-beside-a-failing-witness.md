# Bug 2037: sites that are restored with their memory deny saved names while their witnesses are away

**Open.** A model that wrote none of the code found it on real processes. Commit 82180db4 is worse, and goes on from the old state for good.

**How it showed.** All four sites woke from a restore with their memory. With witnesses that were unmounted for 5 s, they denied a saved name, unmarked, for those 5 s. With witnesses that worked, five runs had no such denial. No update was saved on the old state.

**Cause.** The sites renew each other's leases without a new vote, so no lease waits for the witness. Only the poll of the witness, every 100 ms, finds the restore. So up to 100 ms may be exposed with a sound witness too, which was not shown.

**Fix to try.** Let a site whose witness fails, or has not been read since a gap in its clock, not count towards others' leases. That costs answers while witnesses fail.

**Test.** `known_bug_2037_sites_restored_with_their_memory_answer_while_their_witnesses_are_away`.
