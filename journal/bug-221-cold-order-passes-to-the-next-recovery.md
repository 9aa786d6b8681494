# Bug 221: an order to erase a fork passed to the next recovery

**How it showed.** In an attack on [the fix of bug 205](bug-205-cold-order-outlives-its-recovery.md), on real processes. A second recovery is asked for while `site recover --cold --erase-fork` has its ticket. The site's turn does the same.
The first succeeds, and the new incarnation saves an update. The second is slow, and the other sites are restored from snapshots meanwhile. The warden deleted the only copy of that update.

**Cause.** An established replica ended the order only if no recovery was under way, so that the replica which is to be replaced cannot end it.

**Fix.** The order also ends when an incarnation that fulfils it is established.

**Test.** lab: `an_order_to_erase_a_fork_does_not_pass_to_the_next_recovery`, which was seen to fail without the fix.

**Cost.** None that we know of. Nobody but its author has tried to break the fix.

**What is left.** By reading, the order still stands if the new incarnation takes over and is never established. Its folder is then exempt too, until a successor is established or the warden restarts.
