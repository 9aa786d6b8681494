# Bug 24: three old or empty disks ended the cluster, short of a rescue

**How it showed.** Three sites came back with disks that were 8 s old, and no update was ever saved again (`three-old-disks`). Deleting `data/` at three sites did the same.

**Cause.** A replica that has lost votes must not vote, and its successor must be admitted by five sites that do.

**Fix.** A replica that finds such a loss notes that in its data folder, and ends as before. If its successor is not admitted, the warden tries it again, with an
empty folder if need be. It then asks all six other sites where they stand, and they sign their answers over its nonce. It rejoins if each of them has either lost
its votes too, or has voted to nullify one and the same view and got no further, and at least three have done that. Every certificate needs one of those
three. So that view was never finalized, and the lost votes were cast in the next one at the latest. In those two views the replica only votes to nullify,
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

**Cost.** Updates stop for about 25 s. A new request and reply at the transfer port, and a folder `lost-votes`.
