# Bug 1070: old sites forgot a successor's seal when they restarted

**Found by** a model that read the code, and repeated by the one that fixed it.

**How it showed.** Two of four sites were cut off together, given up in a rescue, and kept running. Once the new cluster was in reach, they refused all queries.
Then they were cut off again and restarted. Within 4 s both denied a name that the new cluster had saved.

**Cause.** The seal was only in memory, and a restart of under a minute counts as no [absence](bug-647-old-sites-serve-until-told.md).

**Fix.** A replica writes the first such seal that it verifies to `superseded` in its data folder, and reads it at its start. It then refuses, and passes the seal on, as before the restart.

**Test.** `a_restarted_replica_still_knows_of_a_successor`.

**Cost.** A restart no longer ends the refusals of [bug 420](bug-420-replayed-and-unheard-seals.md) (promise D9). A recovery and `serve_stale` still do.

**Left.** A site that has withdrawn, or whose disk has failed, keeps the seal only in memory. So does every site with the seal of a rescue's renewal.
After a restart out of reach they are old sites that are cut off, as in bug 371.
