# Bug 772: a raise behind a change of operator aborted a replica that lacked the level

**Found by** a model that reviewed upgrades.

**How it showed.** Only by reading.

**Cause.** The raise's approvals were checked against the roster from before its block.

**Fix.** Such a block is first run on a copy, and never speculatively. A rescue under a release that lacks the level still aborts, with the advice to install a newer one.

**Test.** `a_raise_is_seen_behind_a_change_of_its_approver_in_the_same_block`.
