# Bug 364: a replica that waits for a version gives no pledge at a handover

**Fixed.** No answer was wrong.

**How it showed.** In a test of one replica, which waits for a version that is [withheld](bug-132-withheld-seal-after-a-power-cut.md). Its blocks end in a handover that it has not executed.
It gives no pledge, although it lists all that is final. An outage that needs its pledge stays dark until the version comes, or a fifth honest site returns. So the three faults of bug 132 still darken the zone, if they meet a handover.

**Causes.** There are two.

- Since [bug 362](bug-362-pledge-without-the-last-final-block.md) it must list the newest final block. The old epoch can finalize a child of its handover's block, which is void and is never listed.
- Since [bug 365](bug-365-pledge-without-the-next-epoch.md) it abstains at any such handover, because it may lack blocks of the next epoch.

**Test.** `a_replica_that_waits_for_a_version_pledges_at_a_handover` has both, and was an expected failure before the fix. It also failed before the fix of bug 365, by the void block alone.

**A fix that was rejected,** by reading: to wait for no block of the old epoch once a handover is known. The replica would then pledge without the next epoch's blocks, which is bug 365.
And a handover of [a lost history](bug-96-replayed-finalization.md) would excuse it from the blocks of the true one.

**Fix.** A final block of the old epoch that descends from the handover need not be listed. The replica verifies the next epoch's finalizations by the roster that follows, and must list their newest block.

A handover of a lost history would verify none of the true finalizations. So it still abstains if its blocks, which include those of all seals that it waits for, have a second handover.

**Cost.** While it waits at a handover, it verifies those finalizations at each pass.
