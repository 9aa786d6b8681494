# Bug 612: with `stop_first`, all sites stopped together after an outage

Found by a model that recorded clients' requests under faults. After an outage of two refresh periods, no site answered for 3 to 6 s, and an update took 7 s.

**Cause.** The waiting recoveries all ended together. Each warden then made up at once for the turn that had come meanwhile, and under `stop_first` that ends the replica. A peer's move to other ports began a recovery at all sites with a token in the same way.

**Fix.** With `stop_first` and a refresh period, a site takes a turn only in its own slot.

**Cost** (B18). The replica that a long recovery brings in stays until the site's next slot, which is less than a period. A move to other ports can wait as long.

**Test.** `without_memory_for_two_a_turn_that_fell_into_a_recovery_waits_for_the_next_slot`.
