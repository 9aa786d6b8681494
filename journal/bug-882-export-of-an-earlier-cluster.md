# Bug 882: `sync` with an export of an earlier cluster undid saved updates

**Found by** a model that tested the backups and `sync`.

**How it showed.** A cluster was restored from a backup. `sync` with an older export deleted a registered name, and exited with 0.

**Cause.** The history begins at the import, and was taken to reach back for ever. Only stamps named their cluster.

**Fix.** An export's version line names its cluster too, and one test refuses both kinds of file.

**Test.** `an_export_of_another_cluster_says_nothing_of_its_age`.
