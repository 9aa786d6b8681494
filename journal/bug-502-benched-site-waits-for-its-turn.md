# Bug 502: a benched site withheld its vote after a step of the clocks

**Found by** the simulator, in [the check of 0.1.0](last-check.md#the-simulator), with seed 8200000538.

**How it showed.** The log followed the clocks 13 hours ahead, and then stood still for 100 s. Three replicas were restarted meanwhile. Once the clocks were right, no update was saved, beside two hostile sites.

**Cause.** Honest site 6 had carried the wrong date on through the stall, to a minute beyond the date that the log presumed. So it voted only for idle blocks that showed a stall.
One block of its own would have settled that, but it was benched. Benched sites do lead while a jump is in question. But the schedule changed only in a block that was executed, and with two laps' notice.

**A first fix.** A site whose own uptime refutes such a date says it once, and gives it up. If it is benched, it now gives it up without waiting for that turn. Execution is unchanged at every level.
No cost is known: the site votes only where its uptime shows that the log's date is late enough.

We took that for the whole cause, but the seed still failed. Site 6 had also been rebooted since it last led, so it could not tell the step from a power cut.

**The second fix,** at level 8. All sites get their turns back with any block after which updates wait for their uptimes, even one that is put off. The notice is three views, and the change takes the place of any other that is still to come.

| Cure | In the simulator's scene, with eight seeds |
|---|---|
| None | No update is saved within 10 s of the stall's end |
| The schedule also changes in a block that is put off | The same. The two laps of notice are all failed views, whose timeouts grow |
| **That, with three views of notice** | The first update is saved after about 3 to 5.5 s |
| The site votes all the same | Not built. Its vote overrules the other witnesses, and an expired update could take effect |
| Replicas let all lead after two laps without a finalization | Not built. They would disagree on the leaders just as any long stall ends |

Hostile sites cannot bring the change about, since it takes a block that is 30 s behind an earlier one, or three witnesses. A replica that restarts executes the same blocks again, and so comes to the same schedule.

**Cost.** A replica that is over two views behind in its execution takes the wrong site for the leader of a benched site's turn, which can cost that view (D43).

**What remains.** Below level 8 the wait is as it was. At any level, a step back can hide a whole stall, so that no jump is in question. If only two leaders have seen that stall, and a benched site is the third, it does not get its turn.
Beside two other faults, updates then wait. To give it its turn on the word of two sites would let two hostile ones keep a slow site leading.

**The end,** at level 9. Every site now [reports its uptime](uptime-reports.md) without leading, so that scene needs no turn.

**Tests.** simulator: `a_benched_site_gets_its_turn_to_show_a_stall`, which was seen to fail without the second fix.
replica: `a_benched_site_does_not_wait_for_its_turn_to_give_up_a_step_of_the_clocks`. ledger: `a_benched_site_soon_leads_when_a_step_forward_ends_in_a_stall`, and `a_benched_site_needs_no_turn_to_show_a_stall_that_a_step_back_hides`.

**A wrong guess.** Seed 8200000538 later failed again at level 8, while site 6 was benched, and we took that for this bug. It was [bug 1460](bug-1460-void-order-in-the-simulator.md), a fault of the simulator.
