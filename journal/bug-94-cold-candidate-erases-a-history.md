# Bug 94: a candidate that the warden began cold erased the only copy of a history

**How it showed.** Three of four sites were restored from snapshots, and went on without a saved name. The fourth still had that name in `data/`, but had lost its secrets. Its warm candidates
died while they loaded, so its warden began a cold one. That joined the other history, and the old folder was deleted.

**Cause.** The warden knew of [a fork](bug-23-restored-quorum.md) only from a process that held the site's own history, and none was left.

**Fix.** Each replica shows its warden the seal of its stored version once a second, and a candidate also before it asks for a ticket. The warden keeps the active replica's in `warden/history`.
If a candidate that it has begun cold shows one that disagrees, the warden notes the fork, ends that candidate and signs no ticket for it. It parses nothing from the folder that it distrusts.

**Test.** lab: `a_site_that_has_lost_its_secrets_keeps_its_history_when_its_candidates_die`. Before the fix the folder was erased. A paused warden reads no reports, so a replica leaves these out
while the pipe is a quarter full: `a_replica_goes_on_voting_while_its_warden_reads_no_reports`, which failed without that.

**Cost.** A new report, and one write and flush a second at each warden.

## An attempt to break it

Another developer erased the history in two more ways, on real processes. One is [bug 95](bug-95-ticket-before-the-fork.md).

**The warden restarted while its cold candidate held the other history.** The next warden did not know how that one had begun. It took it for the active replica, since no other had its secrets, and kept its seal
in place of the site's. A warm candidate then inherited the higher of the two versions on the disk, and the old folder was deleted.

The warden now notes in `warden/cold` which incarnation it has begun cold unasked. While that folder exists, it compares the seal of every candidate, and keeps no seal from that incarnation or a later one.
The note goes when a replica is established, or an operator orders a cold recovery. lab: `a_cold_candidates_folder_does_not_cost_the_history_after_the_warden_has_restarted` failed without it.
The cost is that such a site stays out until an operator chooses a history, as any forked site does.

A thief gains nothing by the new report in a cluster that was never rolled back, since only genuine seals count. In one that was, it is another way to [bug 111](bug-111-replayed-fork.md). That was only read.

## What is left

The kept seal is up to a second old. If the snapshots were taken after it, it is in both histories, and the updates of the site's last second are erased.
That needs a restored quorum, a site without a running replica, and warm candidates that die. `known_bug_94_a_site_keeps_what_it_has_stored_after_its_wardens_seal` shows it, with a seal that the test sets back.

The warden could distrust any history that has a pause soon after its seal. But a power cut leaves such a pause too, and a thief could pick an old seal from just before one, and so bar every cold candidate.
A fix has the warden flush a seal for every version, or has a process that it can lose read the old folder. Neither was built.

By reading only: `warden/cold` names one incarnation. If that one is killed and takes longer to end than the pause before the next, the next begins before its folder is removed, and the note is not moved on.
A warden that restarts then drops the note, and does not know that the next one began cold too.
