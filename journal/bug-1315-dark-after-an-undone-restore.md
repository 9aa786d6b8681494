# Bug 1315: guards stayed dark after a restore had been undone

**Found by** a model that tried to break the fix of [bug 767](bug-767-young-snapshot.md).

**How it showed.** All sites were restored by mistake, sealed nothing, and got their own folders back. The guard went on refusing until `--accept-rollback`.

**Cause.** It took restored sites whose seals' date rose by 10 s for a cluster that had forked without a pause. A second snapshot, or a site that starts late with a younger one, shows the same.

**Fix.** That rule is undone. Only the pauses prove a fork.

**Test.** `the_report_ends_when_the_right_folders_are_back`.
