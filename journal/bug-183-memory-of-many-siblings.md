# Bug 183: a pledge still took memory by the square, for many blocks of one height

**How it showed.** An attack on [the fix of bug 133](bug-133-memory-of-long-chains.md) found it, and a unit test showed it. It was not played on real processes, and takes three faults and a restart.
For a while views are notarized and not finalized, and then they are only nullified. All later blocks are children of the last notarized one. A site that restarts reads them all from its journal,
and kept a copy of the ledger for each: 112 copies for 100 such blocks. Each copy has an index of all edits of the long chain.

**Cause.** The fix kept the copies of the last twelve heights, however many blocks those have.

**Fix.** A copy is kept until the block's last child has been executed. Only those of the twelve latest blocks and of their parents are kept longer.

**Test.** `many_children_of_a_long_chain_keep_few_copies_of_the_ledger`, which was seen to fail without the fix. The test of bug 133 passes unchanged.

**Many branches.** That left a copy for each of many branches that go on, since blocks were executed by height. It needs views that are both notarized and nullified.
Now one branch is executed after the other, and at each fork the largest comes last. So the copies that wait grow only with the logarithm of the blocks. A pledge still lists its changes by height.
`many_branches_that_go_on_need_few_copies_of_the_ledger_at_a_time` counts the copies that the order needs, and found 101 with the old one.
By reading, a first version let a block with a false height take its siblings ahead of their parent. `a_block_with_a_false_height_takes_no_sibling_ahead_of_their_parent` guards against that.

**Cost.** The blocks are sorted twice more whenever they change.

**An attempt to break it,** by another model and by reading only, found nothing. A block whose parent has lost its copy has all executed again, and that second pass keeps each copy until its last child. So no change is left out of a pledge.

**An attempt on the order of the branches,** by another model, found nothing either. `no_shape_of_the_branches_keeps_a_change_out_of_the_doubts` grows random trees with false heights and restarts,
and compares the changes with those of a site that keeps every ledger. It passed with 300 trees of 50 blocks, and keeps eight of them. The seal does not move in it.
