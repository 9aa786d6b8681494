# Bug H22: the history of changes is lost, or is told in part

**Open.** A model that wrote none of the code found it on real processes. The zone itself is not affected.

| How it showed | Cause | Fix to try |
|---|---|---|
| On disks of five times the state, `log` lost three quarters of 12,000 changes within 66 s. The status showed no problem | `warden/src/archive.rs` subtracts a recovery's room from the free space, although the reserve has already taken it | Count it once, size the disk for the archive, and report an archive that fails |
| A cluster that was founded again had only the last 16 MiB of changes | The estate has the two tries, and older changes lie in the archive | Let every site fetch the volumes that it lacks |
| `history` printed no change and exited with 0, while `log` proved the changes from the one site that had them | Each site stops at its first missing volume, and the client takes what three sites tell for whole | Read the proven chain, as `log` does |

**Test.** `known_bug_h22_a_history_that_lacks_what_one_site_tells_is_not_called_whole` shows the last row. The first two need real sites, and have no test.
