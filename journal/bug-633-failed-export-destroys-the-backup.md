# Bug 633: a failed export destroyed the last backup

**Found by** a model that followed leads from reading the code.

**How it showed.** On a full disk the export exited with 1, and left a cut owners file without the held names.

**Cause.** It truncated that file before writing. The manual's command also had the shell truncate the zone file, before anything was fetched.

**Fix.** `--owners` is written beside its target, flushed and renamed. The manual now uses `--backup DIR`, which makes both files in a new folder and swaps the two folders with `RENAME_EXCHANGE`.
Renaming two files was rejected: a kill between them leaves no pair of one version. The next export deletes what a killed one has left.

**Cost.** The parent folder must be writable, with room for a second copy. NFS cannot swap folders, so each backup needs a new name there. A script that still redirects over its last zone file loses that file as before.

**Test.** `only_a_whole_and_current_export_replaces_the_last_backup`.
