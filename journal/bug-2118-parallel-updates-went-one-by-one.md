# Bug 2118: between near sites, parallel updates went one at a time

**Fixed.** A model that wrote none of the code found it on real processes. The fix of [bug 2062](bug-2062-room-and-roster-after-a-pause.md) had caused it.

**How it showed.** `septet update --parallel` took up to 14.5 s and 1,009 blocks for 1,000 unrelated updates, where it had taken 0.3 s and about 20 blocks.

**Cause.** A site that may be paused tells the room in a quota only if its peers were asked after the update had arrived. Near sites save an update before the next renewal of the leases, so the outcome had no room.
We had thought that the sender keeps to the last room that it has heard. But a new sender has heard none, and so sends each update alone. Trials are never paused, so no test saw it.

**Fix.** For a second after an outcome has lacked the room for that reason, each update that wants a signed outcome has the peers asked at once, as a query does (`Mempool::want_lease`). Since [bug 2140](bug-2140-acknowledgments-disagree-on-the-room.md) an outside clock is asked first.

**Not chosen.** Asking for every update. Distant sites do not need that, and would pay for it in packets.

**Cost.** A new sender's first two updates may go alone, and not only its first. Near sites then ask each other up to once in 8 ms, as they do under queries without an outside clock.

**Test.** `after_an_outcome_that_came_before_its_lease_an_update_has_the_peers_asked_at_once`.
