# Bug 769: `--erase-fork` went by the date

**Found by** a model that read the journal of [bug 221](bug-221-cold-order-passes-to-the-next-recovery.md) for limits that no list named.

**How it showed.** By reading. At a machine whose clock was ahead, the order also gave up what the old replica stored afterwards. And a seal that was dated after the order, and planted after it, made the order fail. That was the open part of bug 221.

**Cause.** The old replica ran on, so the warden had to tell what it stored later from what a thief planted. It did so by the date, which cannot tell them apart.

**Fix.** The order gives up whole folders, and no process runs on those while it stands. The old replica returns if the recovery is called off. `site start` runs it again too, and turns the order into a plain cold recovery, which erases no only copy.
The warden does the same when its scout sees the log stand still. Without that, the order darkened a cluster whose sites all got it at once, as an older test showed.
Ending the replica only while the warden reads the seals would not do, since its files may let the thief into the next process.

**Tests.** lab: `a_planted_seal_that_is_dated_after_an_order_to_erase_a_fork_does_not_undo_it`. `an_order_to_erase_a_fork_spares_what_the_old_replica_stores_after_it` now also expects that the old replica stores nothing until it is started again. The first was seen to fail without the fix. No test sets a clock, since none is read any more.

**Cost.** The site neither votes nor answers from the order until its successor is in force, so that recovery needs five other sites. A forked site did neither before.

**Destroyed seals.** A folder whose two seal files were destroyed while its site was down was [protected only as far as a candidate could load it](bug-94-cold-candidate-erases-a-history.md).
The warden now copies each seal that it follows into an extended attribute of the folder, and reads that if the files have none. The witness's seal would not do, since its pauses are only the replica's word.
lab: `a_site_keeps_its_history_if_its_seals_are_destroyed_while_it_is_down`.

## The last second

The copy is up to a second old, and is not flushed. If the others' snapshots were taken after it, it is in both histories.

**Fix.** The witness has a later seal, whose height and date are genuine. A rollback leaves a pause between the heights of those two seals that is longer than their dates leave room for, and the warden now takes that for a fork.
It allows a second for each block in between, since leaders can date those back. So no thief can feign this with seals of the one history.

**Tests.** lab: `a_site_without_seals_keeps_the_last_second_of_its_history_by_its_witness`. ledger: `no_two_seals_of_a_history_are_ruled_out_by_it_however_its_leaders_date_their_blocks`.

**What remains.** The proof needs a witness (`known_bug_769_it_does_without_a_witness_too`), and a rollback that takes longer than that allowance. Nor does any seal cover blocks that the site had saved and not sealed.
In those cases the warden sees just what it sees after a power cut, with a thief that has destroyed the seals. Keeping every such folder would let that thief hold up its replacement in a cluster that was never rolled back.

## Tried and failed: keeping what cannot be shown to be held elsewhere

The burden was turned round: a folder is kept unless the peers' history ran on, without a pause of over 30 s, from the warden's copy to the folder's end.
The end is the witness's seal, or else 4,096 blocks after the copy. Two forms were built.

| The rule holds for | Outcome |
|---|---|
| Every folder that the warden has not followed since its start | After a long stop of all sites, one damaged disk passed for a fork and waited for `--erase-fork` |
| Those whose seal files are both destroyed (commit `60f37e3e`) | It passed the test without a witness. But a power cut then [stopped a sound site's recoveries](bug-1530-power-cut-passes-for-a-fork.md), so it was undone |
