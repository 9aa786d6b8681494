# Bug 237: a warden forgot a fork when its site was stopped

**Fixed.** It came with the fix of [bug 111](bug-111-replayed-fork.md), and could lose saved updates.

**How it showed.** Site 4 was paused while the other three were rolled back. It woke, and showed its warden the fork. It was then stopped, and the two seal files in its folder were deleted.
In the next recovery a warm candidate died as it loaded. The warden began a cold one, gave it a ticket, and deleted the only copy of a saved update.

**Cause.** A warden that follows its site's history ignored the proof of a fork, since the followed seal protects the folder. But it forgets that seal when the site stops, and by then the proof was gone too.

**Fix.** Such a proof is noted in `warden/fork-shown`, until a replica is established. The note does nothing while the warden follows a history. At any other time it keeps candidates warm, as the proof itself would.
A thief gains nothing by it that it could not gain by showing its proof again.

**Test.** lab: `a_fork_that_a_running_site_has_shown_is_not_forgotten_when_the_site_stops` is the first case, and was seen to fail without the fix.

**Cost.** One more empty file.

**An attempt to break it,** by reading only, found two limits, which were not run. The note is not written if the disk takes no writes. And it only keeps new candidates warm:
one that had fetched the other history before the stop can load that from its own folder. Both matter only if the site's seal files are destroyed too, which is [a limit of the rule](bug-94-cold-candidate-erases-a-history.md).
