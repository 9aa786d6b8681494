# Bug 100: a step of the clocks within a few blocks of a stall misled the log

**How it showed.** A random search let steps and stalls follow each other within a few blocks, beside two leaders that lie about their uptimes. In about one run of a thousand, a block was executed by a date that was minutes or hours
too early, so that expired updates took effect. In fewer, the reckoned date ended up ahead by the length of the stall, and updates got SERVFAIL until an order. No power cut was needed for either.

**The causes, and their fixes.** All are in `ledger/src/clock.rs` and `reckoning.rs`.

| Cause | Fix |
|---|---|
| Voters took a stall for known if an unrefuted jump covered it, though the very next block could refute that jump | Only the block's date and the reckoned one count |
| A site forgot a stall once it had led. Two such sites, two liars and one that had just had a handover made a quorum | It insists, since [bug 190](bug-190-stall-given-up.md) until it is overruled |
| A site that led before the log had learnt of a stall overlooked the next one | Its uptime counts on from its block's date |
| A jump was carried on by the steady time, which then took in the same stall again | Leaps of the steady time are left out |
| When a jump was believed, sites' uptimes counted on from blocks that a step had dated | They count on from the sites' own dates, and from no later date than the steady time allows |

**The test.** `steps_and_stalls_in_quick_succession_revive_nothing_and_hold_up_nothing_afterwards` draws 50,000 runs, and was seen to fail without each of the five fixes. It passed 3 million once.
It plays the log's clock and the voters' rule, and not whole replicas.

**The cost.** The clock has another format. If blocks come over 15 s apart during a step back, updates wait until one or the other ends. Seals and the renewal go on.

## Two more cases

**A step forward within five blocks of a power cut was believed with it,** and updates then waited for an order. The log now believes [only as much of a jump](bug-138-power-cut-hidden.md) as five sites bear out.
`a_step_forward_within_five_blocks_of_a_power_cut_is_not_believed` was an expected failure before.

**A site knew of no stall until it had led once after its handover or reboot,** which for a benched site can take an hour. Three such sites and two liars hid a stall in a step back.
The last uptime of a replaced replica cannot serve, since a thief could leave one that costs the successor its vote. So each replica notes the reckoned date whenever it sees the log move, and carries that on by its own uptime.
That is never later than the true date unless the log's was. If the log has no reading of the site, this *witness* takes the place of one, for its votes and in its block. It names the date that people last gave, so that a block in flight cannot undo an order.
`sites_that_have_not_led_yet_show_a_stall_that_they_have_witnessed` and `a_site_that_has_not_led_yet_knows_of_a_stall_that_it_has_witnessed` were seen to fail without that. A block is one byte longer, or 25 with a witness.

## Attempts to break the fixes

A reader who did not write them ran a search of the log's clock and the voters' rule, with witnesses. Each run drew six faults, beside two leaders that gave uptimes and witnesses up to 2^64 - 1, and there were 200,000 runs of each kind. Nothing overflowed.

| Faults besides stalls and handovers | Result |
|---|---|
| Power cuts, with right clocks | No site withheld its vote, and the date stayed right. `no_uptime_or_witness_of_two_leaders_overflows_or_moves_the_date` keeps a part of this. |
| Steps back | Nothing that had expired took effect. |
| Steps both ways | The same. One run ended ahead, after steps that were under 30 s apart in size. |
| Steps both ways, and power cuts | 495 runs showed [bug 215](bug-215-stall-before-a-cut-is-believed.md). Three more gave effect to what had expired, and the one that was read is the last of the fixed cases below. In 7,164 the date ended ahead, and the two that were read had a step forward one block after a cut. |

## The last cases that could be fixed

**A replica that was restarted before it had led forgot a stall,** since a witness lasted for one run. It is now kept in the file `witness` in the incarnation's data folder, with the boot's id and a checksum.
No other incarnation reads that file, so a thief can leave nothing to its successor. `a_replica_that_is_restarted_before_it_has_led_remembers_a_stall` was an expected failure, and also tries another boot and a damaged file.
That costs a thread, and up to four writes of 100 bytes a second that are never flushed. A site whose boot has no id, or that cannot make the file, still forgets. So do the simulator's replicas.

**A step or a stall came before a power cut was believed.** That is [bug 215](bug-215-stall-before-a-cut-is-believed.md).

**A stall or power cut ended a step forward of its own length,** so that the date did not jump, and the clocks were stepped back before an honest site had led. The log had seen nothing but a step, and kept to the old refutation.
Now no word stands once the date has jumped either way. The date that goes back is presumed, until three sites have refuted it again. That replaces the rule for which words stand.
`a_step_back_hides_no_power_cut_that_has_just_ended_a_step_of_its_length` was an expected failure, and fails without this. `a_step_back_just_after_a_power_cut_that_has_ended_a_step_gives_no_effect_to_what_has_expired` has it with an update.
The odometer leaves that step out meanwhile (`the_odometer_leaves_out_a_step_forward_that_is_asked_about_again_and_nothing_else`).
The cost is that after every step forward, and not only after a short one, updates get SERVFAIL until three sites have led. If fewer than three can refute it, as when three were rebooted and two lie, they wait for an order.

## What remains

**Three honest sites are rebooted during the stall,** and the clocks are stepped back. Two honest sites show the stall, and five sites do not. The log sees just the same if there was no stall and those two lie.
So no fix is possible, unless two hostile sites may stop updates after any reboot of three others. `limit_100_two_liars_hide_a_stall_in_a_step_back_if_three_sites_are_rebooted_in_it` shows it.
The same holds for a step at the very moment of a power cut, which is [bug 27](bug-27-expired-takes-effect.md#what-remains).

**The three may have had right clocks for a while,** if the step came after their reboots and before they had seen a block. So it was tried, on the log's clock and the voters' rule, to let a rebooted site witness its own wall clock.
After a power cut of all sites, one clock was an hour ahead at the start and was then set right. Beside two silent sites none of 500 turns executed anything. Beside two liars the reckoned date ended an hour ahead, where only an order helps.
No rule can do better. That site hears four others deny its date. Either two silent ones are hostile and its clock was wrong, or they are slow and share its date, and two of the four lie.
It must vote in the one case, unless two hostile sites may stop updates for good whenever one clock has started ahead, and it must not in the other. A date that five sites share needs no such rule: once they can compare dates they can also make a block of it.

**A review of the limit.** The first argument names a price, and does not show that no fix exists. If two sites' objection made the others wait for an order, nothing expired would take effect, and two liars could force that wait after three reboots (B14).
That was not built, so this case is a known issue again. Only if the two honest sites are out of reach is there no fix: the other five then see what they see after a short stall beside two sites that are down.

**Why counting two objections would not close it.** An objection counts once it is on the log, and the update can be in the very first block after the stall. Let a liar propose that block.
The three rebooted sites and the two liars are a quorum for it, and no message of the two honest sites is needed. So no rule of execution can help, whatever number it counts.
The three would have to withhold their votes until they have heard from every other site, or for some time. Waiting for all lets one dead site stop updates after a power cut of three, which is within the promises.
Waiting for a time fails if the two are slow or cut off for longer, and lets two liars stop updates until an order after any three reboots. Both give up a promise within two faults, to narrow a case that takes five faulty sites and wrong clocks at all.
