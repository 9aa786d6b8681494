# Bug 1002: bug 882 remained for exports of 0.1.0

**Found by** a model that tested the fixes of `sync`.

**How it showed.** In a restored cluster, `sync` with an older export deleted a saved name.

**Cause.** A file that does not tell its age counts as being as old as the cluster.

**Fix.** An export without a version changes nothing unless `--undo-later-changes` is given. **Open:** any other file without a stamp still counts so. Refusing it would make all nightly runs of 0.1.0 do nothing.

**Test.** `an_export_that_names_no_version_may_be_older_than_the_cluster`, `known_bug_1002_so_may_a_file_without_a_stamp`.
