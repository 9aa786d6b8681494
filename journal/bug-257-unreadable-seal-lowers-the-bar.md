# Bug 257: a passing read error got a candidate a ticket without the site's history

**How it showed.** In an attack on [the fix of bug 222](bug-222-cold-recovery-hangs-on-an-unreadable-seal.md), on real processes. One seal gives an I/O error while a cold candidate starts, and the error then passes.
The peers were restored from snapshots and have yet to fork. The candidate got its ticket for their lower seal. By reading, the old folder is still kept, but the site then serves the history that lacks its updates.

**Cause.** The warden notes the height that a candidate must reach when it starts it, and took an error for zero.

**Fix.** It notes that height when it can first read it.

**Test.** lab: `a_seal_that_cannot_be_read_as_a_candidate_starts_gets_it_no_ticket_for_a_lower_one`, which is the case that first showed it, and was seen to fail without the fix.

**Cost.** None that we know of.

**Tried against the fix,** by running. A thief in a replica's sandbox tried to make its seal unreadable, by a file lease, `chmod`, `ioctl`, a device, a pipe and both kinds of link. The filter refused each call, and the thief was replaced.
By reading, an error in listing `data/` also leaves the height unknown, and no ticket is signed meanwhile.
