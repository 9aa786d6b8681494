# Bug 295: a replica with an old disk voted again, though the others were a quorum

**Fixed.** No wrong answer or lost update was seen.

**How it showed.** `an_old_disk` failed once in CI. One of four sites came back with an old disk, caught up, logged that no quorum was left, and voted. It should only have been replaced.

**Cause.** This is from the log and from reading. A replica [rejoins](bug-24-three-old-disks.md) if every other site has lost its votes or given up the same view. Sound sites also give a view up together, whenever its leader fails,
and the question can reach them all in that moment. The argument for the rule's safety covers that case, but the vote is not needed.

**Fix.** It does not rejoin if those that have given the view up are a quorum, since their votes end that view.

**Test.** `it_does_not_rejoin_a_quorum_that_has_just_given_a_view_up` was seen to fail without the fix. `an_old_disk` is unchanged, and meets that moment only by chance. Nobody else has tried to break the fix.
Three tests in `fitness/tests.rs` had a replica rejoin beside six peers that had given up, which is this bug, and failed with the fix. Two of those peers have now lost their votes too. Their assertions are unchanged, and nobody has reviewed that change.

**Cost.** A hostile site can keep a replica from rejoining by saying that it has given up, and withholding its vote. It could do the same by silence before.
