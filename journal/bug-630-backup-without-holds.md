# Bug 630: someone on the path could take all holds, locks and reservations out of a backup

**Found by** a model that followed leads from reading the code.

**How it showed.** A proxy set `level` to 6 in `/status`, and dropped the last byte of `/zone`. The export exited with 0, and its owners file had no marks.

**Cause.** Sites of level 6 may send no proof of those names, and the client took the level from the unsigned status.

**Fix.** The proof is required, unless a seal at or above the version's height proves level 6. Levels never fall. Requiring the proof always would have ended backups of
sites that run `9c93cd50`, just before their upgrade.

The list of accounts had the same flaw: each entry was proven, but not that none was missing. The client now builds their part of the trie again, and compares its hashes.
An empty list cannot be checked so, but passes only if no name belongs to a registrar.

**Test.** `neither_the_proof_of_held_names_nor_an_account_can_be_left_out`.
