# Bug 1020: a damaged witness falls back on its older record (open)

**Found by** a model that [reviewed the changed tests](review-of-changed-tests.md). `a_damaged_witness_counts_as_none` damages only a file that was written once.

**How it showed.** In a unit test, after two writes and one flipped bit in the newer slot, the file gave the first record. [The manual](../docs/witness.md#when-the-witness-fails) says that a damaged file knows nothing. So a witness could vouch for a disk that was restored to just before its last write. That was not tried on real processes.

**Cause.** Since [bug 402](bug-402-witness-that-lags.md) the file has two slots, and the newest whole one counts. That is right after a torn write, which no vote has relied on. Later damage looks the same.

**Fix.** None was tried. If a bad slot voided the file, a power cut could cost a site its witness's record.

**Test.** `known_bug_1020_a_witness_whose_newer_slot_is_damaged_counts_as_none`.
