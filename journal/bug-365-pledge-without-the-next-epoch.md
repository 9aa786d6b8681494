# Bug 365: a replica that waited for a version pledged without the next epoch's final blocks

**Fixed.** It could give wrong answers, which are marked. It takes a quorum of disks that have gone back to just before a handover.

**How it showed.** In a test of one replica, which waits for a version that is [withheld](bug-132-withheld-seal-after-a-power-cut.md). A peer proved a handover final, and also a block of the next epoch.
The replica pledged without that block. Five such pledges outvote the two that list it, as in [bug 362](bug-362-pledge-without-the-last-final-block.md). The scene was not played in the simulator.

**Cause.** The fix of that bug takes only the finalizations of the epoch that the replica has executed.
The fixes of bugs [351](bug-351-old-disks-outvote-a-sound-site.md) and [363](bug-363-rejoined-sites-are-not-heard.md) do not help, since no mark has convicted the disk, and so the pledge does not say that votes were lost.

**Fix.** While it waits for a version, a replica gives no pledge if it knows of a final handover that it has not executed. It abstains, and so still counts as present: the others need as many pledges as before.

**Test.** `a_replica_that_waits_for_a_version_gives_no_pledge_without_the_next_epochs_final_blocks` is the first case, and was seen to fail without the fix.

**Cost.** Refusals, which are [bug 364](bug-364-no-pledge-at-a-withheld-handover.md).

**Its limit,** by reading. The replica must know of the handover. It does before it pledges, if one peer's answer to its mark has the handover's finalization or a later seal.
If none has, it can pledge until it has fetched the handover's blocks.

**Attempts to break it,** by someone who did not write it, found nothing beyond that limit. All were by reading. Only the existing tests of a replica that waits for a version were run.

- The fix only takes a pledge away. A replica that abstains is not found absent, so no fewer pledges suffice, and whether it counts as faulty is worked out as before.
- An offer that was made before the handover was known is withdrawn when that ends the hearing.
- If the list of withheld blocks is filled or emptied between the two times that it is read, the replica counts as gone back and gives no pledge, unless it has caught up.
- If it executes the handover meanwhile, the next epoch's finalizations are verified, and it must list their block, by the rule of bug 362.
