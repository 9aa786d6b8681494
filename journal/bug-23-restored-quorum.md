# Bug 23: five restored sites went on without saved updates

**How it showed.** Five or more sites that are restored from snapshots are a quorum. They began a second history at once, also while another
site, in reach, held the updates that they had lost. That site's copy could then be erased by a recovery that its own warden had made cold.

**Cause.** The restored sites vouched for each other before the others had answered. The others kept their marks in memory only, and
had none of an incarnation that had been replaced since. A higher seal counted only if f + 1 sites offered it. And a warden whose
candidate died while loading began a cold one, whatever history was on the disk.

**Fix.** [A replica now waits for all its peers, and they store its marks](bug-10-old-disk-believed.md). Each answer also has the peer's newest seal
and the height of its highest block. A replica does not vote while it lacks a version that any one peer has proven, unless f + 1 sites have kept that
block. If no disk has gone back, f + 1 correct sites have, so a hostile site gains nothing by showing a seal and withholding its version. A forked replica
shows its warden two seals that disagree, and the warden then starts no cold candidate unless an operator [asks for one](bug-05-cold-recovery.md).

**Tests.** On real processes, in `lab/tests/main/faults/forks.rs`: `a_restored_quorum_does_not_go_on_while_a_site_in_reach_has_what_it_has_lost`,
`nor_does_one_from_an_earlier_key_period_whose_marks_nobody_keeps` and `a_candidate_that_dies_while_it_loads_does_not_cost_the_only_copy_of_a_history`.
In `replica/src/fitness/tests.rs`: `a_seal_whose_block_a_quorum_has_forgotten_keeps_a_replica_from_voting`. All four failed without the fix.

**Where nothing can help.** Let five sites be restored, and no other answer them. All that they can see is also what they would see after a power cut
at the moment of the snapshot, which the other two have not survived. Then they must go on, since two faults may not stop the cluster. So they go on
in both cases. `known_bug_23_a_restored_quorum_that_reaches_no_other_site_has_every_saved_update` shows it, and `restore-snapshot.py`, which restores all
seven, is such a case. A site that comes later keeps its history, and reports `forked`.

**Short of that line, and not reached.**

- A site that is still loading its zone does not answer, and so is not in reach: `known_bug_23_a_restored_quorum_waits_for_a_sound_site_that_is_still_loading`.
  It could answer marks before it loads, since they are stored with its secrets.
- Marks are up to a second old. Five disks that go back by less than that, within one key period, fetch the newest version of a site in reach, but are not convicted:
  `known_bug_23_a_restore_of_under_a_second_is_found_out`. Showing a peer the latest certificate that it has signed would close the gap. So might casting no vote up to the view of the fetched version.
- A machine that is restored with its memory votes until its next exchange of marks, for up to half a second: `known_bug_23_a_replica_that_is_restored_with_its_memory_casts_no_vote`.
- The warden knows of a fork only once a replica has shown it since the warden's start.

**Cost.** As for bug 10, and a new report to the warden. Five restored sites beside one or two sound ones now stop until the operators choose a history.

## An attempt to break it

An independent reviewer tried to stop a sound cluster with a withheld seal, and to hide a restore. Two things did not hold, and are mended. Each test failed without its fix.

- A replica that had once reached a site's candidate went on asking that one, which has neither the site's marks nor its blocks. After a power cut, a hostile site's withheld seal
  then kept it from voting for as long as the candidate ran. Until it votes, it now tries the site's usual port first every time: `a_candidate_that_is_up_sooner_does_not_go_on_speaking_for_its_site`.
- A replica ignored all marks of its own run, so a machine that was restored with its memory was never found out. One that is beyond its own now convicts it:
  `a_replica_that_is_restored_with_its_memory_is_convicted_by_its_next_exchange`.

The changed test `unfit_sites_get_their_own_folders_back_or_else_the_others_withdraw` only waits for its scene, and asserts what it did before.
