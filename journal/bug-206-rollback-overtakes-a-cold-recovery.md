# Bug 206: a cold recovery erased a history without `--erase-fork`

**How it showed.** In an attack on [the fix of bug 94](bug-94-cold-candidate-erases-a-history.md), on real processes. An operator orders `site recover --cold` while the peers have all that the site has.
The candidate is slow, and the peers are restored from snapshots meanwhile. It joined their new history, the old folder was deleted, and the command reported success.

**Cause.** The command compared the histories once, before it gave the order. The warden could not tell `--cold` from `--cold --erase-fork`, and compared no seals for either.

**Fix.** Only `--erase-fork` is exempt from the warden's rule. If the seals disagree in any other cold recovery, the warden notes the fork, keeps the folder and fails the command.

**Test.** lab: `a_cold_recovery_that_a_rollback_overtakes_does_not_cost_the_history`, which was seen to fail without the fix.

**Cost.** The control socket has a new request, `erase-fork`, which an older warden refuses. It now takes `--erase-fork` to get past a seal that cannot be read, or one of a lost history that [a thief has planted](bug-111-replayed-fork.md).
