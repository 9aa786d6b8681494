# Bug 55: forged certificates added up to 1 s to every handover

**How it showed.** A hostile site sent 900 forged certificates of the next epoch a second. At 25 ms between sites, the slowest update at a handover took 0.9 s
in place of 0.2 s (`preload.py`, and the behaviour `preload`).

**Cause.** The next epoch's queue has 3,712 places, which all peers shared, and nobody reads it before that epoch begins. The new engine then verified all of them before any vote.

**Fix.** Each incarnation may leave 32 messages for a later epoch in each lane of Simplex (`lane.rs`). A sibling was found by reading: a candidate, which follows the
votes without an engine, verified forgeries without end on its voting thread. It now verifies nothing more, in that epoch, from a peer that has sent it one.

**Tests.** `a_peer_can_leave_only_a_few_messages_for_the_next_epoch_and_displaces_nobodys`, and the end of `only_five_sites_genuine_votes_of_this_epoch_finalize_a_block`. Each fails without its fix.
`preload.py` now gives 0.30 to 0.38 s at a handover, and 0.27 to 0.36 s without the forgeries.

**Cost.** A replica that enters an epoch more than about 16 views after the others has lost their votes in between. It was not needed for those views, and goes on
from the next certificate. No format or protocol has changed.

**An attempt to break it.** An independent reviewer found that the bound on forgeries of the *current* epoch, the cut of the link, no longer held once links had two connections. That is [bug 61](bug-61-flooders.md).
The limit for later epochs is kept for each peer, and so holds on both.
