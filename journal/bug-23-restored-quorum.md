# Bug 23: five restored sites went on without saved updates

**How it showed.** Five or more sites that are restored from snapshots are a quorum. They began a second history at once, also while another
site, in reach, held the updates that they had lost. That site's copy could then be erased by a recovery that its own warden had made cold.

**Cause.** The restored sites vouched for each other before the others had answered. The others kept their marks in memory only, had none of an
incarnation that had been replaced since, and answered nobody while they loaded their zone. A mark is up to a second old, so a shorter restore left no trace. A higher seal counted only if f + 1 sites offered it.
And a warden whose candidate died while loading began a cold one, whatever history was on the disk.

**Fix.** Before a replica votes, [every peer has had the time to tell it](bug-10-old-disk-believed.md) what that peer knows of the past, and one peer's proof is enough.

- The peer shows the replica's own highest mark, which convicts a disk that has gone back by a second or more.
- It shows its newest seal. The replica does not vote while it lacks that version, unless f + 1 sites that lack it too have kept the block. If no disk has gone back, f + 1 correct sites have the one or the other,
  so a hostile site gains nothing by showing a seal and withholding its version. Once it has the version, it executes only blocks that go on from it.
- It shows its newest finalizations, and the replica's Simplex engine starts from the highest that is genuine (`consensus/floor.rs`). After a restore that no mark shows, the five
  therefore go on from the blocks that they had forgotten, sealed or not. If the peer has the version and no finalization, they stop.
- A peer shows all three before it has loaded its zone. It keeps the marks and a seal with its secrets, and reads the finalizations from its vote journal. Such an answer is evidence, but is not one of the four that a replica needs.
- A replica whose date has leapt by over 5 s asks all peers again before its next vote for a block, since its machine may have been restored with its memory.
  It waits for their versions as at a start. Its running engine is handed the newest genuine finalization as a certificate, and it votes for no block that would undo that one.
- Until it may vote it gives no pledge for an outage, unless fewer than five sites answer it.

A forked replica shows its warden two seals that disagree, also before it has loaded its zone. The warden notes that in `warden/forked`, ends a candidate that has begun cold and has no ticket, and starts no other cold one unless an operator [asks for it](bug-05-cold-recovery.md).

**Tests.** Each of these failed without its part of the fix. On real processes, in `lab/tests/main/faults/forks.rs`: `a_restored_quorum_does_not_go_on_while_a_site_in_reach_has_what_it_has_lost`,
`nor_does_one_from_an_earlier_key_period_whose_marks_nobody_keeps`, `a_quorum_whose_restore_no_mark_shows_goes_on_from_what_a_site_in_reach_has`, `a_candidate_that_dies_while_it_loads_does_not_cost_the_only_copy_of_a_history`,
`nor_does_it_after_the_warden_has_restarted` and `a_cold_candidate_is_ended_when_the_replica_finds_a_fork`.
In `replica/src/fitness/tests.rs`: `a_seal_whose_block_a_quorum_has_forgotten_keeps_a_replica_from_voting`, `a_restored_quorum_waits_for_a_sound_site_that_is_still_loading`, `it_also_waits_for_the_version_that_such_a_site_is_loading`,
`a_replica_shows_its_warden_a_fork_before_it_has_loaded`, `a_restore_of_under_a_second_leads_to_no_vote_against_what_a_peer_has`, `a_replica_that_is_restored_with_its_memory_and_sees_the_date_leap_votes_for_no_block`,
`a_replica_that_is_restored_with_its_memory_by_under_a_second_goes_on_from_a_peers_finalization` and `such_a_replica_also_waits_for_a_peers_version`. No test restores a real process with its memory.

**Where nothing can help.** Five sites must go on without the other two, since two faults may not stop the cluster. So they go on whenever all that they can see is what they would see without a restore.

- No other site answers them. It is then as after a power cut at the moment of the snapshot, which the other two have not survived.
  `known_bug_23_a_restored_quorum_that_reaches_no_other_site_has_every_saved_update` shows it, and `restore-snapshot.py`, which restores all seven, is such a case. A site that comes later keeps its history, and reports `forked`.
- The five machines are restored with their memory, and their clocks go on from the snapshot. Each is then in the very state in which it voted without waiting for the other two, and does so again.
  Only a wait for all seven sites before every vote would prevent that. A site in reach convicts them at their next exchange of marks, within half a second, and keeps its history. If they went back by under a second, no mark convicts them.
  `known_bug_23_a_replica_that_is_restored_with_its_memory_casts_no_vote` shows that half second.

**Short of that line.** Only a replica that has its secrets and is not stopped finds a fork before loading. Without one, [the warden compares seals itself](bug-94-cold-candidate-erases-a-history.md).

**Cost.** As for bug 10. There is a new report to the warden and a new reply at the transfer port, and the answer to a mark and the file `mark` have new formats. A replica reads its vote journal once more at its start.
After a pause or a step of the date of over 5 s, it votes for no block until all peers have answered, or for 200 ms and eight delays if one is silent, and until it has their versions.
A replica that restarts in an outage pledges that much later, or twice that.
Five sites that are restored by a second or more, beside one or two sound ones, stop until the operators choose a history.

## An attempt to break it

An independent reviewer tried to stop a sound cluster with a withheld seal, and to hide a restore, before the finalizations, the answers while loading and the leap of the date were added. Two things did not hold, and are mended. Each test failed without its fix.

- A replica that had once reached a site's candidate went on asking that one, which has neither the site's marks nor its blocks. After a power cut, a hostile site's withheld seal
  then kept it from voting for as long as the candidate ran. Until it votes, it now tries the site's usual port first every time: `a_candidate_that_is_up_sooner_does_not_go_on_speaking_for_its_site`.
- A replica ignored all marks of its own run, so a machine that was restored with its memory was never found out. One that is beyond its own now convicts it:
  `a_replica_that_is_restored_with_its_memory_is_convicted_by_its_next_exchange`.

The changed test `unfit_sites_get_their_own_folders_back_or_else_the_others_withdraw` only waits for its scene, and asserts what it did before.

## A second attempt

Another model attacked the rest as an operator with two hostile sites, and ran the tests of the finalizations, the loading site, the leap and the warden's note without their fixes. All failed, as they should.
Two things did not hold. Both need snapshots from before the sites' own last recoveries, of which nobody keeps marks. Each test plays the peers, and failed without its fix.

- **Two liars made three restored sites vote while two sound sites in reach had more.** The liars said that they had kept every block. With one sound site that made f + 1, so the restored ones did not wait for its version, and were a quorum with the liars.
  A site that has the version no longer counts, and the rule holds for each seal that is shown: `two_liars_and_the_sound_sites_do_not_pass_for_a_quorum_that_has_kept_a_block`.
- **Five restored sites pledged to each other while they fetched a sound site's version,** which is enough to serve their old zone, marked: `a_restored_quorum_gives_no_pledge_while_it_lacks_what_a_site_in_reach_has`.

Two more come from reading, and have no test. A replica whose blocks could not be read went on saying that it was loading, and so handed out no version. It now stops saying so once the version is loaded.
And after a rollback, a hostile site that has kept a finalization of the lost history can hand it to the engines of the same epoch, as it could before. That stops the log: [bug 96](bug-96-replayed-finalization.md).
