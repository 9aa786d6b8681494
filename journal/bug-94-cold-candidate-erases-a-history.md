# Bug 94: a candidate that the warden began cold erased the only copy of a history

**How it showed.** Three of four sites were restored from snapshots, and went on without a saved name. The fourth still had that name in `data/`, but had lost its secrets. Its warm candidates
died while they loaded, so its warden began a cold one. That joined the other history, and the old folder was deleted.

**Cause.** The warden knew of [a fork](bug-23-restored-quorum.md) only from a process that held the site's own history, and none was left.

**Fix.** Each replica shows its warden the seal of its stored version once a second, and a candidate also before it asks for a ticket. The warden keeps the active replica's in `warden/history`.
If a candidate that it has begun cold shows one that disagrees, the warden notes the fork, ends that candidate and signs no ticket for it. It parses nothing from the folder that it distrusts.

**Test.** lab: `a_site_that_has_lost_its_secrets_keeps_its_history_when_its_candidates_die`. Before the fix the folder was erased. A paused warden reads no reports, so a replica leaves these out
while the pipe is a quarter full: `a_replica_goes_on_voting_while_its_warden_reads_no_reports`, which failed without that.

**Cost.** A new report, and one write and flush a second at each warden. Nobody else has tried to break this.

**What it does not cover.** The kept seal is up to a second old, so it misses a fork in the site's last second. A warden that restarts does not know that a candidate which it finds began cold.
Both need a restored quorum, a site without a running replica, and warm candidates that die.
