# Bug 24: three old or empty disks ended the cluster, short of a rescue

**How it showed.** Three sites came back with disks that were 8 s old, and no update was ever saved again (`three-old-disks`). Deleting `data/` at three sites did the same.

**Cause.** A replica that has lost votes must not vote, and its successor must be admitted by five sites that do.

**Fix.** A replica that finds such a loss notes that in its data folder, and follows the zone without a vote. If the log moves, it ends and is replaced. One whose folder is empty ends at once, and the warden tries it again if its successor is not admitted.
Meanwhile it asks all six other sites where they stand, and they sign their answers over its nonce. It rejoins if each of them has either lost
its votes too, or has voted to nullify one and the same view and got no further, and at least four have done that. Every certificate needs two of those
four. So that view was never finalized, and the lost votes of this epoch were cast in the next view at the latest. In those two views the replica only votes to nullify,
and in earlier ones not at all. The log then moves, and admits the three successors.

- Three sites that have given up would be enough beside honest ones. But then four lost sites and a single liar, who are a quorum, could rejoin without what they had saved.
- It must hear all six. Four sound sites would do if none were hostile, but then one old disk, two hostile sites and a partition could fork the log.
- It does not rejoin if one of its own marks is from a later view, or before it holds every peer's newest seal. Until it holds those it gives no pledge either, since it has lost the blocks that a pledge must list.
- It votes in the next epoch only if the block that ends this one is from the view of its rejoin or a later one. Otherwise it ends, and must rejoin anew.
- It does not end for want of a later period's key, which a snapshot from the first second after a founding or a recovery lacks. It has its warden replace it instead.

**Tests.** `three_sites_with_old_or_empty_data_rejoin_four_sound_ones` on real processes. On the binaries from before the fix it was stopped after 200 s, and without the last point above all three replicas ended as unfit and it failed.
`three_sites_with_snapshots_from_before_three_recoveries_of_others_rejoin_too` shows how old a snapshot may be.
`it_rejoins_only_when_all_sites_are_heard_and_2f_stand_in_one_view` failed while three sites were enough, and `a_replica_that_has_rejoined_only_nullifies_where_it_may_have_voted_before` with its rule taken out.
[A model](models-in-full.md#the-rejoin) checks the argument. In `three-old-disks` every update gets its outcome.

**Cost.** Updates stop for a few seconds, or for about 10 s if folders are empty. Four old disks still need a rescue. A new request and reply at the transfer port, and a folder `lost-votes`. If an epoch was just ending, the rejoin waits for the warden's next try. An unsealed last block was [bug 352](bug-352-no-rejoin-in-an-unsealed-handover.md).
While a site is down, those that have lost votes do not count towards the pledges of an outage.

## Where nothing can help

Let three sites and two hostile ones save updates while the other two are cut off. Then let the three be restored, secrets and all, to a moment just before the cut, and let the cut end.
The two sound sites stand in the view of the cut, and have marks of the three up to that view. The two hostile ones say just the same. That is, message for message, what five correct sites see when three old disks come back beside
four sound sites, and no correct site has a trace of the updates. So any rule that lets the three rejoin in the one case does so in the other. Before the rejoin existed the cluster stopped in both, and the rescue that followed lost the same updates, since the hostile sites need not testify to them.
What is lost is that an operator was asked first, who might still have had the folders from before the restore.

Refusing in both cases is possible, and is this bug: any three old disks then need a rescue. Nor would it end the loss. If the snapshots are from just *after* the cut, no correct site has a mark against them,
the three look as they would after a power cut, and they go on without any rejoin, as they always did ([bug 23](bug-23-restored-quorum.md)). So the rejoin is kept, and allowed only where a loss needs a fault at each of the seven sites. A guard, or `septet status`, that has seen those updates reports the rollback.
`known_bug_24_three_restored_sites_do_not_rejoin_on_the_word_of_two_hostile_ones` shows it on the real code. The model finds a fork when the lost and the hostile sites are a quorum (`known_bug_24_the_lost_and_the_hostile_may_be_a_quorum`), and none otherwise.

## Still open: lost keys

Three sites that have lost the *keys* of the present period cannot sign a vote that anyone accepts. That is so if `secrets/` is gone, or
a snapshot is from before that site's own last recovery, or before four recoveries of others, since [three pairs of keys](period-keys.md#keys-in-advance) are made in advance. With the default period there is a recovery every 86 s. No update is lost, and a rescue keeps them all.
`known_bug_24_three_sites_that_have_lost_their_keys_rejoin_four_sound_ones` shows it.

If one of the three still has its keys, its vote is enough. But it must know that the other two have lost theirs and are not merely cut off, and they have no key in the roster to say so with.
That case is now mended. Once a warden has found its incarnation unfit, its candidate says so, and shows its ticket, which the site key has signed. The log must still have use for that ticket, so an old theft gains nothing.
Such a site counts among the lost, so the rule is the same. The model has such sites (`--keyless`), and even lets them vote on. It finds no fork beside honest sites, and finds one if the keyless, the lost and the hostile are a quorum. It costs one new reply, which a waiting replica of release 0.1.0 cannot read.
The test is `one_site_that_has_kept_its_keys_rejoins_beside_two_that_have_lost_theirs`.

If none has its keys, no change to the rejoin can mend it. Only four valid keys are left, a certificate needs five, and only a certificate can name new keys. So the cure must name them outside the log, on the word of four sites and three site keys.
Every party that believes a roster only by its seal would need a second rule, and the three new incarnations would be dealt shares, which together are the zone key, by a resharing that five sites never agreed on.
That is a rescue without its operators. It is not impossible, but it would put the key at risk to save time, and was not built.

## Attempts to break it

An independent reviewer checked the argument line by line, and a second one wrote the model. These did not hold, and are mended.
The tests are in `replica/src/fitness/tests.rs`. They play the peers, and show the wrong vote or word, not the whole fork. The last three failed without their fixes.

- **One old disk and two hostile sites could fork the log in the next epoch.** The replica may have been the only old one to see its epoch end. With the hostile sites and two newcomers, whose sites' old replicas know nothing of it, it is a quorum there, for any number of views.
  A first mend held it back only in the first view. The model finds the fork under that rule, as the mutant `trusts-next-epoch`. `a_replica_that_has_rejoined_does_not_vote_in_an_epoch_that_may_have_begun_before` pins the present one.
- A sound site that had restarted could sign that it stood in one epoch, while it had a journal of the next: `a_site_that_has_voted_in_the_next_epoch_does_not_say_that_it_stands_in_this_one`.
- It rejoined against the evidence of its own marks: `a_replica_does_not_rejoin_behind_its_own_marks`.
- It gave pledges while it waited: `a_replica_that_has_lost_votes_gives_no_pledge_before_it_has_every_peers_version`.

The second reviewer also read the exception for a missing key. Without the key a replica cannot acknowledge or vote in that period, and ends then, so no wrong vote follows. But it relied on a recovery being under way, which a restarted warden may have forgotten. The replica now asks for one when it rejoins.
