# Bug 132: one hostile site could darken an outage that followed a power cut

It came with the rule that [a restored quorum gives no pledge](bug-23-restored-quorum.md). No answer was wrong. At a handover it remains, as [bug 364](bug-364-no-pledge-at-a-withheld-handover.md).

**How it showed.** An attack on that rule found it, and a test of one replica's check showed it. It was not played on real processes.
All sites restart, and two stay down. A hostile site shows a seal that the four honest ones had not stored, and withholds its version. Only two of them have its block.
None of the four then voted or pledged, and the zone was dark until a fifth honest site returned. That takes three faults, one of them hostile.

**Cause.** A site that lacks the block hears just what a restored one does, beside a sound site that is slow to hand its version over and two liars that claim to have the block. There a pledge without it would give stale answers.

**Fix.** The proof that comes with a peer's seal now also proves the digest of its block, and a seal without that is passed over. A replica that has waited 0.4 s for such a version fetches the block and its ancestors, and pledges once its doubts list them.
That is as good as a pledge from the version itself. One of any three honest survivors has voted for the blocks, and so has them.

It still does not vote. Nor does it store the blocks, or tell its peers that it has them: with two liars it would then make the three holders on whose word the rest of a restored quorum votes.

**Tests.** `a_withheld_seal_does_not_darken_an_outage_after_a_power_cut` plays the scene in the simulator. It failed without the fix.
The first case is now `a_replica_that_lacks_a_withheld_version_pledges_once_it_lists_its_block`, which also requires that it gives no pledge without the block, and no vote.

**Tried against it,** by reading. A liar's higher seal of a lost history hides no other, since every seal's block must be listed. A mark against the disk ends the pledges as before. A handover among the blocks counts as in [bug 210](bug-210-restart-in-an-unsealed-handover.md).
`no_changed_byte_makes_a_proof_of_other_pauses` now also changes each byte of the digest's proof.

**Cost.** That proof has one more leaf with its path. It is in the answers to marks and to requests for the newest version, in a replica's secrets and seal files, and on the HTTP port, so those formats have changed.

**An attempt to break it,** by another model, found nothing, and was by reading only. The digest is proven under the same root as the seal's pauses, so a liar cannot name another block.
A block counts as listed only if it has been executed on a copy, from the replica's own version on. The pledge keeps that version's serial, and lists the later ones, so none is shown that may have been passed.
A liar gets one seal for each of its first answers, and each costs at most 512 borrowed blocks.

**By running,** about 80 seeds of the simulator had withheld versions beside false pledges, power cuts, or five restored disks. They found [bug 362](bug-362-pledge-without-the-last-final-block.md), and another case of [bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md#what-remains).
