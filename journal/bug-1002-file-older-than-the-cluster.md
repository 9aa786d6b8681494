# Bug 1002: bug 882 remained for exports of 0.1.0

**Found by** a model that tested the fixes of `sync`.

**How it showed.** In a restored cluster, `sync` with an older export deleted a saved name.

**Cause.** A file that does not tell its age counts as being as old as the cluster.

**Fix.** An export without a version changes nothing unless `--undo-later-changes` is given. Nor does any other file without a stamp, if the sealed books say that the zone may have had an earlier life.
The import of a sealed file notes that at level 8. So does every raise to level 8, since lower levels kept no such note.

Refusing every file without a stamp would be simpler. But it would stop the scripts of 0.1.0 at the upgrade, and in new clusters that have no earlier updates to lose.

**Cost.** After a restore or the raise, `sync` needs a stamp or `--undo-later-changes` (S1). **Open** below level 8.

**Tests.** `an_export_that_names_no_version_may_be_older_than_the_cluster`, `so_may_a_file_without_a_stamp`, `known_bug_1002_level_7_does_not_know_of_a_restore`.
