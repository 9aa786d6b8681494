# Bug 91: the pledge of a machine that had just been replaced could feign an outage

**How it showed.** A review of [bug 9](bug-09-stale-answers-from-sites-that-are-cut-off.md)'s fix found it, and a test of the tally showed it. It was not played in the simulator or on real processes.
A site moves to a new machine, whose warden cannot end the old one. The old machine and two other honest sites miss the handover, because their links stall for a second. The new machine saves updates with the other two honest sites
and two hostile ones. Those pledge that nothing has changed, which makes five pledges, and the three give stale answers. That needs only the two faults.

**Cause.** A successor on the same machine releases nothing until its predecessor has ended or has released the handover. One on another machine cannot wait for that. The leases have a rule for this case, and the pledges had none.

**Fix.** A pledge names the incarnation that an open resharing moves, and does not count together with that one's pledge. The move ends only after five sites have released its beginning, so one of any three honest sites knows of it.
As with rosters, each claim gives a set of pledges of its own, so an invented move takes nothing away.

**Test.** `the_pledge_of_a_machine_that_is_being_replaced_feigns_no_outage`, which was seen to fail without the fix. `a_replica_that_knows_of_a_move_names_the_old_machine_in_its_pledge` shows that a replica fills in the new field.

**Cost.** A list of doubts has one field more, which changes the transfer protocol.

**What remains.** If an outage begins while such a resharing is open, and the old machine is one of only three survivors, they refuse (`known_bug_91_a_machine_that_is_being_replaced_counts_among_three_survivors`).

Counting it once the new machine is absent too would give stale answers with no hostile site. Let sites 1 and 2 and the old machine be cut off from the rest just after site 1 has voted for the block that ends the move.
The new machine and the other four then save updates. The three hear exactly what they would if those five had crashed, so no rule serves in the one case and refuses in the other.
Before any of the three has cast that vote they could serve, if a pledge also held the vote back. That would shorten the window, and was not built.
