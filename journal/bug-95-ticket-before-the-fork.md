# Bug 95: a cold candidate got its ticket before the restored sites had forked

**How it showed.** In the scene of [bug 94](bug-94-cold-candidate-erases-a-history.md), the three restored sites were started one after the other. Two were enough for the fourth site's cold candidate to fetch
their old version, and it got a ticket. When the third came up they went on without a saved name, the candidate took over, and the only copy of that name was deleted.

**Cause.** The warden asked only whether the candidate's seal disagreed with the site's. The seal of a snapshot is in both histories, and nothing was compared after the ticket.

**Fix.** A candidate that the warden has begun cold must also show a seal at least as high as the one that the site had when it began. Until then the warden holds its request for a ticket.
If the restored sites pass that height, their seal disagrees. The height counts only if its seal is genuine, and is fixed at the candidate's start, so a thief cannot keep it out of reach.

**Tests.** lab: `a_cold_candidate_gets_no_ticket_for_the_seal_of_sites_that_have_yet_to_fork` is the first reproducer, and failed without the fix. warden: `a_thief_cannot_make_up_a_height_that_no_candidate_reaches`.

**Cost.** If the log stands still below the site's own last version, such a candidate gets its ticket only once the log has moved on. An operator's cold recovery does not wait.

## An attempt to break it

Another model found, by reading, that the height was checked only before the ticket, and only against a seal that could be a second old. Both were then shown on real processes.
[One rule](bug-94-cold-candidate-erases-a-history.md) now covers every candidate, and the deletion too.

Two ways for a thief to put the height out of reach were only read, and lead nowhere. A seal from before a rescue is lower than the new cluster's, and agrees with it, since heights and pauses are carried over.
A seal that only hostile sites have put together is of a final block, which the honest sites seal too. The seal of a lost history does work: that is [bug 111](bug-111-replayed-fork.md).
