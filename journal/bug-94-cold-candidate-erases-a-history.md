# Bug 94: a candidate that the warden began cold erased the only copy of a history

**How it showed.** Three of four sites were restored from snapshots, and went on without a saved name. The fourth still had that name in `data/`, but had lost its secrets. Its warm candidates
died while they loaded, so its warden began a cold one. That joined the other history, and the old folder was deleted.

**Cause.** The warden knew of [a fork](bug-23-restored-quorum.md) only from a process that held the site's own history, and none was left.

**The first fix, and how it broke.** The warden kept a seal that the replica showed it once a second, and compared a cold candidate's with that. The history was still erased in four ways:

- The candidate got its ticket before the restored sites had forked: [bug 95](bug-95-ticket-before-the-fork.md).
- The warden restarted, took the cold candidate for the active replica, and kept its seal in place of the site's. A note of which incarnation had begun cold mended that, but it named only one.
- The kept seal was up to a second old. If the snapshots were taken after it, it was in both histories.
- Nothing was compared after the ticket, although the old replica may store more until the handover.

**Fix.** The seal now lies in the folder that it describes, and the warden keeps no record on disk. A replica flushes the seal of each version to `seal-0` or `seal-1`, in turn, before that version counts as stored.
One rule holds for every successor, warm or cold: **it gets a ticket, and the earlier data folders are deleted for it, only when it has shown a seal that agrees with the seals in those folders and is no lower.**
If they disagree, the warden notes the fork. Only [what an operator has given up](bug-221-cold-order-passes-to-the-next-recovery.md) with `--erase-fork` is exempt.

The warden reads at most 32 kB of each file, follows no link, and counts only genuine seals. An error of the disk makes the successor wait. For the ticket, the height is fixed at the candidate's start,
so that a running thief cannot keep it out of reach. Nothing is set aside, so a thief cannot have its files kept, except [with the seal of a lost history](bug-111-replayed-fork.md).

**Tests,** on real processes in `lab/tests/main/faults/forks.rs`. The first failed without the first fix, and the others with only the first fix.

- `a_site_that_has_lost_its_secrets_keeps_its_history_when_its_candidates_die` is the first reproducer.
- `a_site_keeps_what_it_has_stored_since_its_warden_last_heard_of_it` was the expected failure for the last second.
- `a_cold_candidates_folder_does_not_cost_the_history_after_the_warden_has_restarted` now also takes the warden's notes away.
- `a_successor_that_already_has_its_ticket_does_not_cost_the_history` failed when only the ticket was checked.

`the_seal_of_each_version_is_in_the_folder_before_that_counts_as_stored` checks the replica's part, and `driver/history.rs` has tests of what a thief or a failing disk can put in place of a seal.
A paused warden reads no reports, so a replica leaves its seals out of those while the pipe is a quarter full: `a_replica_goes_on_voting_while_its_warden_reads_no_reports`, which failed without that. Since [votes wait for the warden](bug-402-witness-that-lags.md), its successor demands answers in their place.

**Cost.** A second write, of about 600 bytes, and its flush for each batch of versions, which an update waits for. Two new files in each data folder, in place of `warden/history` and `warden/cold`.
A site that keeps a lost history is not recovered again until an operator chooses a history. If the warden restarts during that operator's cold recovery, the order may have to be repeated.
If the log stands still below what a damaged folder once held, or a seal cannot be read, a warm candidate too waits for its ticket.

**Its limits.** A folder whose seals are both destroyed, or overwritten by a backup, is protected only as far as a candidate can load it, until its replica has run again.
So is a version that a replica was still storing when it died. The simulator does not play this rule.

## An attempt to break it

Another model broke the exemption for operators in three ways, on real processes: bugs [205](bug-205-cold-order-outlives-its-recovery.md), [206](bug-206-rollback-overtakes-a-cold-recovery.md) and [207](bug-207-warm-candidate-takes-a-cold-order.md).
The rest was only read, and held:

- The sandbox leaves a thief no call that makes a read fail with an error that counts as the disk's. A seal's lists are bounded, and so is the rate of reports.
- A seal of the cluster before a re-founding verifies, but it is lower and agrees, since the pauses are carried over.
- A power cut tears one seal. That a second cut could tear the other was later shown, as [bug 220](bug-220-two-power-cuts-tear-both-seals.md).
- An unreadable seal at a candidate's start lowers the height for its ticket to 0. The deletion reads the seals again.
