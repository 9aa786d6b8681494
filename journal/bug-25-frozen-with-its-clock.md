# Bug 25: a machine that was frozen with its clock woke with its lease

**How it shows.** A hypervisor can stop a machine together with all its clocks. The machine wakes with what was left of its lease, 160 ms at most by default, or 500 ms if it was [stretched](bug-53-addresses.md).
Until that has passed it answers unmarked from its old version. A process that is stopped,
or a machine that sleeps, is not affected, since `CLOCK_BOOTTIME` goes on.

**Cause.** A lease is a promise for a length of time, and the holder has only its own clock to measure it.

**Why no cheap fix is possible.** Take two runs. In one the machine is not frozen, and a query arrives just after a grant. In the other it is frozen just after
that grant, the others save an update, and the same query is the first thing to arrive when it wakes. All that the machine can observe is the same in both, so a site that
answers in the first run without hearing from a peer answers stale in the second. Watching the wall clock, or the peers' messages, narrows the gap and cannot close it: both
tell of the freeze only after that query.

**Fix.** A query waits for grants that were asked for after it arrived (`Leases::confirmed_until`), and in an outage for such pledges. No length of time enters into that. Each grant already names its ask, so no message has changed, and the peers may be of release 0.1.0.
Transfers, mirrors and the fence that `export` asks for go by the same time as queries. Release 0.1.0 had left this cure out for the sake of speed.

The wait is skipped if all sites are on loopback, or if the administrator sets `never_paused`. No clock was found that cannot freeze with its machine: the hypervisor provides them all.
That was wrong: see [outside-clock](outside-clock.md).

**Cost** (D73, and the figures for queries). Every answer takes a round trip to the fourth nearest peer and up to 100 ms more. That is 50 to 150 ms with 25 ms between sites, against 0.2 ms, and about 18,000 queries wait at full load. These figures are arithmetic. One run on a busy machine, with 10 updates a second, measured 78 to 164 ms for 60 referrals, and up to 263 ms for the SOA.
The wait counts towards a query's 500 ms (D8), so less is left for a name that is changing.

**Left.** The room in a registrar's quota, which comes with a verdict, is still told under the lease. The minute for which a replica trusts its roster is still measured by its own clock.

**Tests.** In the simulator, `a_machine_that_is_frozen_with_its_clocks_gives_no_stale_answer` freezes a site that has a lease, and one that has pledges. It also requires a stale answer in both scenes if the sites do not allow for a freeze.
`sites_that_allow_for_a_freeze_keep_all_promises` plays other faults. On real processes: `sites_that_may_be_paused_answer_only_after_their_peers_have`.

`known_bug_25_nor_does_one_that_is_said_never_to_be_paused` shows what remains.
