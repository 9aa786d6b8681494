# Bug 648: no command read the zone out of sites that had withdrawn

**Found by** a model that tested the runbooks.

**How it showed.** The last survivor served the saved names, but `septet export` got 404 there, and a withdrawal cannot be undone.

**Cause.** A withdrawn site's HTTP port had only `/status`, `/metrics` and `/healthz`.

**Fix.** It hands out the version that it holds, to its own machine and to `export_to`. Lost sites' addresses do not count, since strangers may have them.
That version lacks what was never sealed, so `rescue export` writes the estate as a backup.

**Test.** lab: `the_last_survivor_gives_its_sealed_version_and_its_estate_as_backups`, which also founds a cluster from the backup.
