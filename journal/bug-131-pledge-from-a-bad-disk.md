# Bug 131: a site pledged from a disk that it could have known to lack a block

A pledge says that the site knows of no other block that may be final. A false one counts as a hostile site's, so within two faults it does no harm. But one is enough to make three survivors give stale answers.
A review found both cases below, and unit tests showed them. They were not played on real processes.

## The end of the journal of blocks is damaged

**Cause.** The reader takes bad bytes at the end for the work of a crash. The site then pledges without a block that it has voted to finalize, and of which it may be the only survivor to know.

**Fix.** The vote journal names the last block that the site has voted to finalize. That block and its ancestors must be in the pledge, unless a sealed version covers them or the site has cast a later such vote.
If it lacks one, it asks its peers for it, and gives no pledge meanwhile.

**Test.** `a_replica_gives_no_pledge_without_the_last_block_that_it_has_voted_to_finalize`, which was seen to fail without the fix.

**Cost.** A site that has lost its blocks and kept its votes may not count among three survivors, even if its version has that block. It cannot tell that unless the version is that block's own, or it gets hold of that block or a later one.

## The disk fails while it is being checked

**Cause.** A disk that fails ends the check for [an old disk](bug-23-restored-quorum.md), and the replica stays to pledge. It did so even if a peer had just shown it a mark or a version that it had lost.
That is a likely order of events, since the replica then writes the mark down and fetches the version.

**Fix.** Such a replica gives no pledge until it is restarted. A replica also withholds its pledge from the moment when it has read its blocks, and no longer only once the check has begun on its own thread.

**Test.** `a_disk_that_fails_once_a_peer_has_shown_it_to_be_old_gives_no_pledge`, which was seen to fail without the fix. No test shows the earlier start, nor the case of a peer that answers after the check.

## What remains

A disk that has gone back and fails before any peer has answered still pledges. So does one that has lost the ends of both journals, by too little for a mark to show. Both are old disks that [nothing finds out](../docs/recovery.md).

## Tried against the fix

A peer that answers late in an outage was [bug 180](bug-180-old-disk-is-up-first.md). By reading, a pledge that was worked out just as a new vote replaced the last one could have missed both, so the two are now read in the other order. No test shows that.
Also by reading, a vote for a block that was sealed and not yet stored, void blocks of an epoch that has ended, and blocks that were pruned give no false pledge.
