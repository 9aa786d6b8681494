# The registrars in a backup

**The problem.** A cluster that was founded on a backup refused its back end, which had lost its role. Worse, it took the updates of a key that had been suspended. The keys themselves had to be collected again.

| Where they lie | Verdict |
|---|---|
| Comment lines in the owners file | They would be restored without a further option. But that file's checksum leaves comments out, people write and pass it on, and one line in it would silently make a key a back end. |
| **A third file, named by an option** | Chosen. It is in the folder that is replaced in one step, so it is of the same version. |

| How they come back | Verdict |
|---|---|
| As orders after the founding | Two operators must act, and a suspended key works until they have. |
| **In the genesis** | Chosen. The fingerprint covers them, and `genesis`, `site join` and `operator endorse` name each role and suspension. A genesis without them keeps its digest. |

The reply to an export ends with a proof of all entries for roles and limits, so a hostile site can neither add nor omit one. Sites of 0.2.0 send none, and `export` must work with them during an upgrade.
The client tells the two cases apart by the zone's salt, which its root covers, and which only level 9 has. Below that level a site can leave the proof out, and the export then warns.

A backup may have a key that was stolen and changed since. So a key file in `--registrars` replaces the key of its name, and keeps the role.
At first the founding's old key files did that too, and so [brought a revoked key back](attacks-before-0.3.0.md). The backup therefore lists the keys that were replaced, and `genesis` refuses them.
An older backup has no third file whose access the new one could take, so that gets the access of the owners file.
