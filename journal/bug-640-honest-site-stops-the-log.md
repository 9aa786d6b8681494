# Bug 640: a site that ran on through a rollback stopped the log

**Found by** a model that tested the clients.

**How it showed.** One site was paused or cut off while six were restored. From its return on, no update was saved. Once it also denied a saved name, unmarked.

**Cause.** A peer was heard until it was known to be forked, which took half a second: a replica's first mark is from before the fork, so the returning site took it. In that time its last certificates reached the engines, as in [bug 96](bug-96-replayed-finalization.md), and it got leases.

**Fix.** The rule is turned round. A replica that has restarted, or whose date has leapt, completes no link to a peer in force until that has answered a mark with no seal of another history. A link that waits causes a call at once.
Pauses in the link's handshake would save that call, but need a new protocol, and would not protect against a site of release 0.1.0.

**Cost.** The first link to each peer after a restart can take two more round trips (B11).

**What remains.** A hostile site can show one history and send the other's certificates, so bug 96 stays. A machine that is restored with its memory is protected only from when it has noticed the leap of its date.

**Tests.** replica: `nothing_passes_either_way_until_a_restarted_replica_has_compared_histories` and `a_peer_that_takes_its_mark_and_shows_a_lost_history_gets_no_link`.
