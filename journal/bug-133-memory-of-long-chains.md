# Bug 133: working out a pledge took memory by the square of the blocks

**How it showed.** [The fix of bug 116](bug-116-dark-without-finalizations.md) lets a site execute 16,384 blocks for a pledge, and its scene was played without updates. With one update in each block, a test took 43 MB for 512 blocks, 460 MB for 2,048 and 1.6 GB for 4,096.
That attack piles up 4,096 views in twenty minutes. By arithmetic 16,000 blocks take 25 GB, at every honest site at once.

**Cause.** The site kept the ledger after each block, and each of those has its own index of all edits since the seal.

**Fix.** It keeps the ledger only for the last twelve heights, and for the others what they changed. A branch that begins further down has all blocks executed again. The same test took 72 MB for 4,096 blocks, and 270 MB for 16,000.

**Test.** `a_long_chain_keeps_few_copies_of_the_ledger_and_can_still_be_forked`, which was seen to fail without the fix.

**Cost.** Executing all blocks anew, as after a restart, still takes time by the square: 1.6 s for 4,096 and 19 s for 16,000. The site refuses queries meanwhile.

**Tried against the fix.** Many blocks of one height were [bug 183](bug-183-memory-of-many-siblings.md), whose fix has replaced the rule of twelve heights.
