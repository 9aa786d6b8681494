# Bug 221: an order to erase a fork passed to the next recovery

**How it showed.** In an attack on [the fix of bug 205](bug-205-cold-order-outlives-its-recovery.md), on real processes. A second recovery is asked for while `site recover --cold --erase-fork` has its ticket. The site's turn does the same.
The first succeeds, and the new incarnation saves an update. The second is slow, and the other sites are restored from snapshots meanwhile. The warden deleted the only copy of that update.

**Cause.** An established replica ended the order only if no recovery was under way, so that the replica which is to be replaced cannot end it.

**The first fix** also ended the order when an incarnation that fulfils it is established. That left two ways to lose updates that were saved after the order, and both then showed on real processes.
The new incarnation takes over and is never established. Or the candidate is slow, and the old replica goes on storing versions. The order exempted every folder for as long as it stood.

**Fix.** The order names what it gives up: the data folders that exist when it is given, and in those the seals that are dated no later, or that cannot be read. If a seal there is dated ahead, its date is the limit.
All else falls under [the usual rule](bug-94-cold-candidate-erases-a-history.md), however long the order stands. The limit is a date, and not the seals that were found, since a thief could plant its own after the order and so undo it.

**Tests.** lab: `an_order_to_erase_a_fork_does_not_pass_to_the_next_recovery` is the first case. It failed without the first fix, and still passes.
`an_order_to_erase_a_fork_spares_a_successor_that_is_never_established` and `an_order_to_erase_a_fork_spares_what_the_old_replica_stores_after_it` were seen to fail with only the first fix.
`a_seal_that_is_planted_after_an_order_to_erase_a_fork_does_not_undo_it` passed before too, and guards the choice of a date. warden: `a_wrong_date_neither_spares_what_was_given_up_nor_gives_up_a_later_folder`.

**Cost.** If the site stores versions after the order and its peers are then rolled back, the command fails, and must be repeated to give those up too. No format has changed.

**Its limits.** If the machine's clock is ahead, the order also covers what the old replica stores in that much time. It never covers a successor's folder.

**Other orders,** by reading. A plain `--cold` exempts nothing. `--accept-rollback` names one height, and a confirmation of the date is used up by one leap. `serve_stale` is a setting, and stays until it is taken out.

**An attempt to break it,** by reading only, found no loss beyond those limits. It tried a candidate that runs before the order, a second order, and errors in listing or reading the folders.
If the lost history was dated ahead, a thief that hides its seals before each order and plants them afterwards can make each fail. It can do so only while its process runs.
That was fixed later, with [bug 769](bug-769-erase-fork-went-by-the-date.md), which removed the date and its unit tests.

Two cures were considered later, by reading. The order could cover any seal that is dated ahead of the machine's clock, but with a clock that is behind it would then cover what is saved after it.
Or the warden could end the replica before it reads the folders. That looks sound, and was not built for lack of time.
