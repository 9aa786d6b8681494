# Bug 191: two leaders could put the next seal off until the log stopped for good

**How it showed.** By reading, and then in a test of the ledger. An empty block [makes no seal](bug-29-dates-spoil-signatures.md) if its leader's uptime shows a stall that the log has missed, and two liars can show one in every block.
If no honest leader's block is finalized meanwhile, as when one site is down and the liars vote only for their own blocks, 256 blocks go without a seal. Replicas then vote for no block until there is one, also after the faults have ended.
That last step was read, and not played.

**The cause.** The wait for a true date was limited in steady time, which two sites cannot move, and not in blocks.

**The fix.** It ends after 128 blocks.

**The test.** `two_leaders_that_feign_stalls_cannot_put_the_next_seal_off_for_ever` was seen to fail without the fix.

**The cost.** If a real stall is hidden by a step back, and no third site shows it in 128 blocks, a seal is made under the early date. It executes no update or order. Its signatures have expired only if all older ones have too.
