# Bug 631: an export without saved updates exited with 0

**Found by** a model that followed leads from reading the code.

**How it showed.** With only a lagging site up, the export lacked a saved update. It printed a warning, which a nightly job does not read, and replaced the last backup.

**Cause.** The command knew that too few sites had vouched, and only warned.

**Fix.** Such an export exits with 2, and its files get names that end in `.unproven`. It is still written, since operators need the zone most when the cluster has stopped.

**Cost** (D35). In an outage no export has status 0, even one that lacks nothing. The sites are asked for 2 s, and not 0.6 s, before that is concluded.

**Test.** `only_a_whole_and_current_export_replaces_the_last_backup`.
