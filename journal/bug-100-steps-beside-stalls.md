# Bug 100: a step of the clocks within a few blocks of a stall misled the log

**How it showed.** A random search let steps and stalls follow each other within a few blocks, beside two leaders that lie about their uptimes. In about one run of a thousand, a block was executed by a date that was minutes or hours
too early, so that expired updates took effect. In fewer, the reckoned date ended up ahead by the length of the stall, and updates got SERVFAIL until an order. No power cut was needed for either.

**The causes, and their fixes.** All are in `ledger/src/clock.rs` and `reckoning.rs`.

| Cause | Fix |
|---|---|
| Voters took a stall for known if an unrefuted jump covered it, though the very next block could refute that jump | Only the block's date and the reckoned one count |
| A site forgot a stall once it had led. Two such sites, two liars and one that had just had a handover made a quorum | It insists for one more turn of its own |
| A site that led before the log had learnt of a stall overlooked the next one | Its uptime counts on from its block's date |
| A jump was carried on by the steady time, which then took in the same stall again | Leaps of the steady time are left out |
| When a jump was believed, sites' uptimes counted on from blocks that a step had dated | Not for sites that refuted the jump, and from no later date than the steady time allows |

**The test.** `steps_and_stalls_in_quick_succession_revive_nothing_and_hold_up_nothing_afterwards` draws 50,000 runs, and was seen to fail without each of the five fixes. It passed 3 million once.
It plays the log's clock and the voters' rule, and not whole replicas.

**The cost.** The clock has another format. If only one or two sites can show a stall that a step back hides, updates wait for two rounds of leaders in place of one.
If blocks come over 15 s apart during a step back, updates wait until one or the other ends. Seals and the renewal go on.

**What remains** belongs to bugs [27](bug-27-expired-takes-effect.md#what-remains) and [26](bug-26-valid-update-refused.md#what-remains): the log needs three honest uptimes to compare. It lacks them until five sites have led after a power cut,
or if three honest sites have been rebooted or replaced since they last led. A step at that moment counts as a wrong clock on the return from a power cut.
Two liars can draw the first moment out for as long as an honest site stays away. `known_bug_100_a_step_forward_within_five_blocks_of_a_power_cut_is_believed` shows it.
The log cannot believe fewer than five sites, since two may lie and two may have been rebooted during a step. It could leave out a further jump that sites have run through since. That was not reached.

`known_bug_100_two_liars_hide_a_stall_in_a_step_back_beside_three_sites_that_were_replaced` shows the second. Rebooted sites cannot know of the stall, and two that report one may be the liars.
Replaced ones could know, from their wardens. That was not reached either.
