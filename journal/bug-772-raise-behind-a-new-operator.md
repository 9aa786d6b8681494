# Bug 772: a raise behind a change of operator aborted a replica that lacked the level

**Found by** a model that reviewed upgrades.

**How it showed.** Only by reading.

**Cause.** The raise's approvals were checked against the roster from before its block.

**Fix.** Such a block is first run on a copy, and never speculatively. A rescue under a release that lacks the level aborted too. It cannot execute those blocks, and must not drop them, so it now fails with an error that asks for a newer release.

**Test.** `a_raise_is_seen_behind_a_change_of_its_approver_in_the_same_block`, and `blocks_of_an_unknown_level_do_not_abort_a_rescue`, which was an expected failure.
