# Bug 295: a replica with an old disk voted again, though the others were a quorum

**Fixed.** No wrong answer or lost update was seen.

**How it showed.** `an_old_disk` failed once in CI. One of four sites came back with an old disk, caught up, logged that no quorum was left, and voted. It should only have been replaced.

**Cause.** This is from the log and from reading. A replica [rejoins](bug-24-three-old-disks.md) if every other site has lost its votes or given up the same view. Sound sites also give a view up together, whenever its leader fails,
and the question can reach them all in that moment. The argument for the rule's safety covers that case, but the vote is not needed.

**Fix.** It does not rejoin if those that have given the view up are a quorum, since their votes end that view.

**Test.** `it_does_not_rejoin_a_quorum_that_has_just_given_a_view_up` was seen to fail without the fix. `an_old_disk` is unchanged, and meets that moment only by chance.
Three tests in `fitness/tests.rs` had a replica rejoin beside six peers that had given up, which is this bug, and failed with the fix. Two of those peers have now lost their votes too. Their assertions are unchanged, and the change is [reviewed](review-of-changed-tests.md).

**Cost.** A hostile site can keep a replica from rejoining by saying that it has given up, and withholding its vote. It could do the same by silence before.

## An attempt to break it

The fix held. The attempt found three older bugs beside it.

| Attempt | How | Outcome |
|---|---|---|
| Two or three old or empty disks return at different times, amid kills, power cuts, pauses, partitions, full disks and recoveries | Run, with about 200 seeds in the simulator, and no hostile site | No wrong answer. One run healed only after a minute: a disk was full as its replica found the loss, so that ended, and was tried again when its recovery was overdue. One never healed: [bug 352](bug-352-no-rejoin-in-an-unsealed-handover.md) |
| The first of three to rejoin makes a quorum that has given up, and so shuts the other two out | Run, in the same seeds | Often only one or two rejoin. The log then moves, and the others are replaced |
| Hostile sites say that they have lost votes, to make a replica rejoin | Read | Two can, if the four others have just given one view up. That is safe, since those four are honest, and they could as well withhold their votes |
| A hostile site keeps it from rejoining | Read | It can, as under Cost |
| A standing is old by the time that the last one comes | Read | It was signed after the votes were lost, which is all that the argument needs |
| A replica is restored again after it has rejoined | Run | It went on voting: [bug 350](bug-350-rejoined-replica-is-never-convicted.md) |
| Replicas that wait to rejoin pledge without the blocks that they have lost | Run | They denied a saved update: [bug 351](bug-351-old-disks-outvote-a-sound-site.md) |
