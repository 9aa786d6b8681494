# Bug 2034: after an outage, others' overdue updates held an ordinary one up

[The fix of a starved registrar](bug-k90-starved-registrar.md) caused it. A model that wrote none of the code found it on real processes, before any release.

**How it showed.** During an outage of 18 s, 120 registrars each gave every site a different update of 16 kB. Afterwards another registrar's ordinary updates took up to 6.3 s, against 0.4 s before that fix.

**Cause.** The chair let nothing pass an overdue update. We had counted on the fair round, after which an update is overdue, to keep that queue short. But the round is measured in time, which also passes in an outage.

**Fix.** While overdue updates are left, a block may end with other updates, up to a quarter of the overdue work in it. Registrars with little waiting get that room. Sites leave the last fifth of each block out of their count.
A hostile chair gains a quarter more work, and no more, since the other four fifths always count.

| Option that lost, by reasoning | Why |
|---|---|
| Measure the fair round in executed work | The chair could then move it, and hostile sites can report at once in any case |
| Small runs before large ones | A hostile chair could keep a large update out with small ones for ever |
| A fixed part of each block for newcomers | A hostile chair could keep its room full with that part alone |

With the fix, the finder's script gave 0.22 s.

**A second fault,** which the same model found by reading, was never shown on real processes. With P-256 or two keys, a batch of signatures leaves a block between near sites no room for a large update, and sites would have complained of an honest chair.
Such a block is now excused, but not two in a row. An honest chair lets the second batch wait for one block, so neither updates nor renewals can be kept out. `a_batch_that_leaves_little_room_excuses_a_block_but_not_two_in_a_row` plays the sites' part.

**The fix had a fault of its own,** which another model found by reading. A site took the last fifth of a block in the order of the outcomes, where updates that were put off come last. Newcomers then counted, and an honest chair could draw complaints. It now takes the block's order, as `an_overdue_update_that_is_put_off_does_not_make_those_behind_it_count` shows.

**Tests.** `a_backlog_of_overdue_updates_holds_up_no_newcomer` and `only_the_last_fifth_of_a_block_may_pass_it_freely`.
