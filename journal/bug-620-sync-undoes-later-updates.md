# Bug 620: `sync` undid updates that were saved after its file was written

**Found** by a model that tested the nightly run.

**How it showed.** A new name and a new DS were deleted, with status 0.

**Cause.** Nothing said how old a file was.

**Fix.** `septet stamp` prints the sealed count of changes, and the file carries it. `sync` fetches all pages of the history as a Merkle range under a seal (`/changes`), and changes only names whose last change lies before the stamp. A file without a stamp counts as older than every update.

| Option | Verdict |
|---|---|
| The file's modification time | It is when the dump ended, on another clock |
| Compare with an export from before the dump | It misses a name that is created before the dump and deleted after it, and needs a third zone in memory. Not built |
| The seal's time alone | The history has whole seconds, so an idle cluster's last change would always look new. Used only for exports |
| The count and the time | Chosen. The time covers a rollback, which sets the count back |

It costs availability (D93, N42). Nightly scripts need the stamp, and an undo needs `--undo-later-changes`. If over 250,000 names change between the stamp and the run, which takes 14 minutes at the peak, nothing can be proven and every difference is only listed.
Sites of release 0.1.0 give no proof. A file without a stamp cannot be told from one that is older than the backup from which its cluster was restored. The proof's time and size were not measured with a full history.

**Tests.** `sync/tests/later.rs`, and `the_nightly_run_mends_drift_and_keeps_later_updates_and_what_a_failed_dump_lacks`, which runs the script of the manual. The reproducer was rerun with a stamp and a closing line in its files.
