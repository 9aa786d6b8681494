# Bug 2062: after a pause, a site told an old room in a quota, and trusts its roster for too long

**The room is fixed.** Both were known from [the outside clock's design](outside-clock.md), by reading. They went by the machine's own clock, which a pause stops.

**The room.** A site told it while its grants seemed to last. It now does so only if the lease covers the update's arrival as it would a query's: on a machine that may be paused, five sites must have been asked since.
That needs no outside clock. The test is `a_replica_that_lags_does_not_tell_the_room_of_its_time_with_an_old_outcome`.

**Cost.** Between near sites, an update can be saved before the next renewal of the leases. Its outcome then comes without the room, and its sender keeps to the last room that it has heard. A new sender has heard none, which is [bug 2118](bug-2118-parallel-updates-went-one-by-one.md).

**Our first fix caused a bug.** A leader read the same value to decide when to raise an old level, so a cluster of machines that may be paused stayed at its level until the first update. `nor_does_one_in_the_packed_segments_of_82180db4` showed that. The raise now has a value of its own.

## The roster

A replica trusts its roster for a minute after a recent seal, and a pause does not count towards that. The proposal was to charge the lost time, as [the witness's reads](bug-2037-restored-memory-beside-a-failing-witness.md) now do. It is not built:

- A site that asks its peers has no clock that could show the pause. The peers that could are the very roster in doubt.
- A site with a timekeeper cannot tell a pause from a step forward. One step of a shared timekeeper would make all its sites refuse queries until the next seal, where an outside clock may only confirm a lease.

The minute is a second line of defence. A grant counts only under the voting keys of the holder's newest fence, and only once the holder has fenced all that its grantor had. So the paused site needs four others that are as far behind or hostile, and is itself a fault.
Machines that were replaced while they were paused too could be among those four. A cure is to ask for a seal over a nonce after each possible pause, which without an outside clock means at each query.
