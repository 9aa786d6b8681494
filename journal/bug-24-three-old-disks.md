# Bug 24: three old or empty disks ended the cluster, short of a rescue

**How it showed.** Three sites came back with disks that were 8 s old, and no update was ever saved again (`three-old-disks`). Deleting `data/` at three sites did the same.

**Cause.** A replica that has lost votes must not vote, and its successor must be admitted by five sites that do.

**Fix.** A replica that finds such a loss notes that in its data folder, and ends as before. If its successor is not admitted, the warden tries it again, with an
empty folder if need be. It then asks all six other sites where they stand, and they sign their answers over its nonce. It rejoins if each of them has either lost
its votes too, or has voted to nullify one and the same view and got no further, and at least three have done that. Every certificate needs one of those
three. So that view was never finalized, and the lost votes were cast in the next one at the latest, or in the first of the next epoch. In those views the replica only votes to nullify,
and in earlier ones not at all. The log then moves, and admits the three successors.

It must hear all six. Four sound sites would do if none were hostile, but then one old disk, two hostile sites and a partition could fork the log, which they
could not before. As it is, that takes three old disks and two hostile sites, which are a quorum by themselves.

**Tests.** `three_sites_with_old_or_empty_data_rejoin_four_sound_ones` on real processes, `it_rejoins_only_when_all_sites_are_heard_and_f_plus_one_stand_in_one_view`,
and `a_replica_that_has_rejoined_only_nullifies_where_it_may_have_voted_before`. On the earlier binaries the first was still running when it was stopped after 200 s,
and the last failed with its rule taken out. In `three-old-disks` every update now gets its outcome. The argument has not been put into a model or into the simulator.

**Still open.** Three sites that have lost the *keys* of the present period cannot sign a vote that anyone accepts. That is so if `secrets/` is gone, or
a snapshot is from before the last recovery at any site, which with the default period is every 86 s. No update is lost, and a rescue keeps them all.
The cure would be a change of roster outside the log, signed by four sound sites and three site keys. That is a rescue made automatic, and was not built.
`known_bug_24_three_sites_that_have_lost_their_keys_rejoin_four_sound_ones` shows it.

A snapshot also lacks a key if it is from the first second after a founding or a recovery, while the replica makes its keys for the next periods. Such a replica rejoined and then ended as unfit,
which failed the test of the rejoin in 2 of about 20 runs. A replica that has rejoined no longer ends for want of a later period's key, and the test now takes such a key from all three sites.

**Cost.** Updates stop for about 25 s. A new request and reply at the transfer port, and a folder `lost-votes`.

## An attempt to break it

An independent reviewer checked the argument line by line. It holds within one epoch, while the hostile and the lost sites are fewer than five. Four things did not hold, and are mended.
The tests are in `replica/src/fitness/tests.rs`, and each failed without its fix. They play the peers, and show the wrong vote or word, not the whole fork.

- **One old disk and two hostile sites could fork the log.** The replica may have been the only correct one to see its epoch end, and may have voted for a block in the first view of the next.
  After it had rejoined it could vote for another there. It now only nullifies that view: `a_replica_that_has_rejoined_does_not_vote_for_a_block_in_the_next_epochs_first_view`.
- A sound site that had restarted could sign that it stood in one epoch, while it had a journal of the next: `a_site_that_has_voted_in_the_next_epoch_does_not_say_that_it_stands_in_this_one`.
- **It rejoined against its own evidence.** Three sites that later lost `data/` and two hostile ones could save updates while two were cut off. The hostile ones then claimed to stand with those two, and
  a second history began, where the cluster used to stop. A replica now waits for every peer's mark, and does not rejoin if one of those, or the one with its secrets, is from a later view:
  `a_replica_does_not_rejoin_behind_its_own_marks`.
- A replica that waited to rejoin gave pledges, though it had lost the blocks that a pledge must list. Three such sites that were cut off could have served stale answers, marked. It now pledges only when
  every peer has answered and it holds the newest seal of each: `a_replica_that_has_lost_votes_gives_no_pledge_before_it_has_every_peers_version`.

**What is left of the third.** If the three sites' secrets go back too, to about the time of the cut, only hostile sites have their later marks and the updates. Nothing then tells this from the case that the rejoin is for.
The cluster goes on without those updates, which a rescue would lose as well, but no operator is asked first. `known_bug_24_three_restored_sites_do_not_rejoin_on_the_word_of_two_hostile_ones` shows it.

**Cost.** The first view of the epoch after a rejoin has no block. While a site is down, those that have lost votes do not count towards the three pledges of an outage.
