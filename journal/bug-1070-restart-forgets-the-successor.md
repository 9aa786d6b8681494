# Bug 1070: old sites forgot a successor's seal when they restarted

**Found by** a model that read the code, and repeated by the one that fixed it.

**How it showed.** Two of four sites were cut off together, given up in a rescue, and kept running. Once the new cluster was in reach, they refused all queries.
Then they were cut off again and restarted. Within 4 s both denied a name that the new cluster had saved.

**Cause.** The seal was only in memory, and a restart of under a minute counts as no [absence](bug-647-old-sites-serve-until-told.md).

**Fix.** A replica writes the first such seal that it verifies to `superseded` in its data folder, and reads it at its start. It then refuses, and passes the seal on, as before the restart.

**Test.** `a_restarted_replica_still_knows_of_a_successor`.

**Cost.** A restart no longer ends the refusals of [bug 420](bug-420-replayed-and-unheard-seals.md) (promise D9). A recovery and `serve_stale` still do.

## Withdrawn sites, failed disks and renewals

The first fix left those out. A site also forgot its replica's seal when it withdrew.

**Fix.** The file now has a fixed place for a successor's seal and one for a renewal's, and is made at the start.

- A withdrawn site opens `rescue/superseded` before it is confined, and also reads what its replicas have stored. It refuses `--first` once it has seen a successor.
- A full disk takes the seal too. After a failed write the replica keeps trying, and stops noting its presence, so that its next run counts as having been away.
- A process that stands in reads the files. It gives no pledge, so it need not store anything.
- What is read is verified like a stranger's seal.

**Tests.** `restarted_survivors_still_know_of_a_founding_that_they_have_seen` and `a_restarted_survivor_still_knows_of_the_renewal_of_a_later_estate` run real processes.

**Cost.** An intruder in a withdrawn site can now fill its disk, through that one file. Survivors of a successor that was lost need `serve_stale` to answer again, where a restart was enough (D9).

A replica whose disk fails, and which hears the seal and is restarted within that same minute, can have stored nothing. It is then an old site that was never told, as in bug 371.
