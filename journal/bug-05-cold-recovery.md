# Bug 5, first part: `site recover --cold` could erase the only copy of a history

**How it showed.** Three of four sites were restored from a snapshot, and the fourth alone held a saved name. While the three were down, a cold
recovery was ordered at the fourth. The command accepted it, and when the three came back the recovery went through and erased that name.

**Cause.** The command refused only on proof of a fork. No answer from the peers, or an error in reading the disk, counted as no fork.

**Fix.** It goes on only on proof that the disk is not needed: the replica serves, the disk holds no version, or f + 1 sites show a seal of the
same history that is at least as high. That also covers a site that is merely ahead of its restored peers, before they have forked.

**Test.** `a_cold_recovery_is_refused_while_no_peer_shows_that_it_has_the_sites_history`, on real processes, is also the first reproducer.
On the earlier binaries it failed, with the only copy erased.

**Cost.** In an outage, or with a disk that cannot be read, a cold recovery needs `--erase-fork`.

## An attempt to break it

An independent reviewer read the fix, and found no way in which two hostile sites could make the three seals that it asks for. `sites_without_room_for_two_all_recover_cold_at_once` now passes `--erase-fork`,
since its sites are paused, and is otherwise as strict as before.
