# Bug 19: the warden filled its own replica's disk

**How it showed.** A site had room for its votes, and not for one more copy of the zone. Its turn came while the log could not move without it. Afterwards its disk had 4 kB free,
its replica could not vote, and with two sites down, or three such sites, nothing was saved again.

**Cause.** There were two. The warden suspended the replica and lent a share of its reserve without asking whether the cluster could spare the vote. And when the replica returned, the warden
took back as much as it had lent, including the room that had been free before.

**Fix.** The warden notes the free bytes and inodes before a loan, and takes back only what exceeds them. A hostile replica could have had that room anyway. It also lends nothing until five
other sites show new seals, or the recovery is overdue and the log moves, which is the rule of [bug 49](bug-49-fifth-vote.md).

**Tests.** septet: `a_replica_that_returns_from_a_suspension_has_the_room_that_it_had_and_not_the_reserve` fails with the old way of taking back. `a_replica_whose_vote_is_needed_is_not_suspended_...` fails at `91a8ce8`.

**Reproducers.** `reserve-takes-all.py` ends with "updates went on", and `reserve-outlasts-outage.py` with "an update was saved 0 s after the outage".

**Cost.** See bug 49.

## An attempt to break it

An independent reviewer followed the noted room through `site stop`, repeated loans and discarded candidates, by reading, and found no way to take a replica's own room.
The rewritten test is stricter than its predecessor, since it bounds the free room from both sides.
