# Bug 58: honest sites refuse or hold answers beside two hostile ones, or at a handover

**Fixed for links that stall,** by [spare connections](spare-connections.md). The rest of this page is from before.

**How it shows.** Beside two hostile sites that sign nothing, a seal needs every link between the five honest ones. If one of the longest stalls, which is a third fault, no version is sealed for about 2.5 s.
The sites keep their leases. But for about a second all five refuse the queries that wait for a seal or a signature: those for the SOA, and for names that have just changed. On the map of `deploy/world.csv`
that was 146 of 1,600 queries, and none for a name that no update changes. The fault costs time and no right answer. Marks beside two flooding sites, and queries that are held at a handover, were seen only on starved machines.

**Cause.** A signer answers in round 2 only when it has heard the others' round 1 itself. Noticing a silent link takes six delays and making a new one six more, and a query waits for eight
([no-marks](no-marks.md#a-link-that-stalls)). The causes on starved machines are not known.

**The first options.** These cures were weighed, and none was built.

| Option | Against it |
|---|---|
| A longer wait | It would outlast the patience of resolvers |
| Notice the silence after one round trip, or dial a spare connection then | That gains 0.65 s, and about 1 s is needed. The first would also close a link for each lost packet |
| Keep a spare connection open | What stalls one connection on a path is likely to stall the other, as it does the two that a link has now |
| Let a third site relay the packets of signing | This would remove the cause. But a link is all that says whose packet it is, so each would need a signature of its own |

**Test.** `the_longest_link_that_stalls_beside_two_hostile_sites_is_remade_in_time` is the scene that the test of a stalled link had left out.

**Repeated stalls.** Each time that a link is closed, it may be silent for twice as long during the next 30 s, since its peer may only be short of processor time. So even at 25 ms, four stalls of one link in five seconds
made the sites refuse 473 of 2,484 queries, where one stall made them refuse none. The [rough seed](rough-seeds.md) 35000002100 found that, and `a_link_that_keeps_stalling_beside_two_hostile_sites_is_remade_in_time` plays it.
