# Bug 1020: a damaged witness falls back on its older record

**Found by** a model that [reviewed the changed tests](review-of-changed-tests.md). `a_damaged_witness_counts_as_none` damages only a file that was written once.

**How it showed.** In a unit test, after two writes and one flipped bit in the newer slot, the file gave the first record. [The manual](../docs/witness.md#when-the-witness-fails) said that a damaged file knows nothing. So a witness could vouch for a disk that was restored to just before its last write. That was not tried on real processes.

**Cause.** Since [bug 402](bug-402-witness-that-lags.md) the file has two slots, and the newest whole one counts. That is right after a torn write, which no vote has relied on. Later damage looks the same.

**Fix.** If any part of a witness is damaged, the rest confirms no disk. It can still show that one is old, and the [second copy](bug-990-snapshot-from-before-the-upgrade.md) keeps the last view.

**Cost.** After a power cut that tears a write, a site needs `site confirm-disk` to count as one of three survivors (D9).

**Test.** `a_witness_whose_newer_slot_is_damaged_confirms_no_disk_and_keeps_its_view` replaces the expected failure.
