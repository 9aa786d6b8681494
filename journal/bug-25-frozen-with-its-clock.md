# Bug 25: a machine that is frozen with its clock wakes with its lease (open)

**How it shows.** A hypervisor can stop a machine together with all its clocks. The machine wakes with what was left of its lease, 160 ms at most by default, or 500 ms if it was [stretched](bug-53-addresses.md).
Until that has passed it answers unmarked from its old version. A process that is stopped,
or a machine that sleeps, is not affected, since `CLOCK_BOOTTIME` goes on.

**Cause.** A lease is a promise for a length of time, and the holder has only its own clock to measure it.

**Why no cheap fix is possible.** Take two runs. In one the machine is not frozen, and a query arrives just after a grant. In the other it is frozen just after
that grant, the others save an update, and the same query is the first thing to arrive when it wakes. All that the machine can observe is the same in both, so a site that
answers in the first run without hearing from a peer answers stale in the second. Watching the wall clock, or the peers' messages, narrows the gap and cannot close it: both
tell of the freeze only after that query.

**What was tried.** The only cure is therefore that every query waits for grants which were asked for after it arrived. The protocol can do that, and
`grants_that_cover_only_the_queries_before_their_ask_would_outlast_a_freeze` shows that it would suffice. But every answer of every site would then take a round trip to its
fourth nearest peer and up to 100 ms more, which is 50 to 150 ms with 25 ms between sites, against 0.2 ms now. Between continents it is near the time after which resolvers give up. It was not taken.

**Test.** `known_bug_25_a_machine_that_was_frozen_with_its_clock_still_has_its_lease` shows the bug on the real leases.

**What protects a user.** Stop a site before its machine is paused or snapshotted. A guard, or a client that matches three sites, counts the frozen site as one of its two faults.
