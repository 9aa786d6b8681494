# Bugs 402, 754 and 784: a witness vouched for a disk that lacked votes

**Who found them.** A model that reviewed [the witness](witness.md) found 402. Another, which compared the manual's limits with the code, found 754 and 784.

**How they showed.** A restored disk passed as current. Beside two sites that had missed an update, it denied that update, and it could vote twice in a view.

| Bug | The witness had missed |
|---|---|
| 402 | All votes while its volume failed or was slow, and a second vote in one view |
| 754 | The votes of the last second |
| 784 | Nothing, but a machine that was restored with its memory read the file from its restored page cache |

**Cause.** The witness was allowed to lag, so that it could never stop its site. Three time limits guessed when that was harmless.

**Fix.** One rule replaces them: no vote leaves a site before the witness has it.

- A watermark now names the last vote by its place in the journal: the epoch, the file's number and the count of records. The journal's format is unchanged.
- The replica reports each flushed vote to its warden, and sends it on the warden's word. So does a site whose only witness is its warden's memory. After a restart, the votes in the journal wait too, since Simplex may send them again.
- For each vote the warden reads the file, finds what it last wrote, and flushes the new record. If it finds later votes, it lets none go and restarts the replica.
- The file has two slots, which are read and overwritten with `O_DIRECT`. Replacing it by a rename would not do, since a restored kernel would read the old file's blocks. Files of release 0.1.0 are read, and converted by the first write.

**Tests.** `a_witness_that_takes_no_writes_stops_only_its_sites_votes_and_they_resume_unaided` runs real processes, and failed without the fix.
The simulator's votes now wait for a witness in every run, and its snapshots need no longer be a second old: see `witnesses_that_have_hung_vouch_for_no_snapshot_that_lacks_a_saved_update`.
`each_vote_waits_with_a_place_that_no_earlier_disk_reaches_and_again_after_a_restart` covers the second vote in a view, and `a_machine_that_is_restored_with_its_memory_sends_no_vote` the warden's part of 784.
No test restores a real kernel's memory.

**Cost.** Promise N5 is weaker: a witness that is missing, fails or hangs makes its site one of the two faults, and so does a paused warden. The site still follows the zone and answers queries.
Each vote takes one more read and one more flush. These are the times of `septet update` for single updates, as the median and the longest of 25 to 60, in ms.
Seven sites shared four cores and one busy disk, which was busier in the later run.

| Delay between sites | Before, two runs | After |
|---|--:|--:|
| None | 26 (55), 28 (65) | 44 (120) |
| 25 ms | 140 (189), 154 (222) | 152 (922) |
| `deploy/world.csv`, five sites up | 834 (1,018), 777 (922) | 819 (975) |
| The same, once they serve after `kill -9` of all five wardens | 810 (907), 829 (883) | 853 (914) |

A machine that was restored with its memory at first still pledged until its warden had read the file, for up to 350 ms. Such a replica finds its lease gone. So whenever that happens, it now has the witness read, and pledges as unconfirmed until then (`a_machine_that_is_restored_with_its_memory_gives_no_pledge`).
It waits for a second at most, since one hung witness would otherwise darken three survivors.
A snapshot from within an outage has no such moment, and needed [a further rule](bug-784-pledges-of-a-restored-memory.md).

We had `rescue withdraw` distrust a watermark that names no last vote, as those of 0.1.0 do, and undid that. A crash between the writes of the witness's two files leaves the same, so sound survivors refused all queries.

## What remains

- On a file system that moves blocks as it writes, a restored kernel looks for the file where it was. Refusing such file systems was not tried.
- A warden of 0.1.0 never says that the witness has a vote, and a replica of 0.1.0 never asks. Votes that waited would stop every upgrade (`known_bug_402_no_vote_passes_the_witness_under_a_warden_of_0_1_0`). Letting such a watermark confirm no disk was not tried. In an outage it would take `site confirm-disk` after every restart of the replica.
