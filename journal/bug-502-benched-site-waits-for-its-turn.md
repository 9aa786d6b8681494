# Bug 502: a benched site withheld its vote after a step of the clocks

**Found by** the simulator, in [the check of 0.1.0](last-check.md#the-simulator), with seed 8200000538.

**How it showed.** The log followed the clocks 13 hours ahead, and then stood still for 100 s. Three replicas were restarted meanwhile. Once the clocks were right, no update was saved, beside two hostile sites.

**Cause.** Honest site 6 had carried the wrong date on through the stall, to a minute beyond the date that the log presumed. So it voted only for idle blocks that showed a stall.
One block of its own would have settled that, but it was benched. Benched sites do lead while a jump is in question. But the schedule changes only in a block that is executed, and with two laps' notice.

**Fix, of a part.** A site whose own uptime refutes such a date says it once, and gives it up. If it is benched, it now gives it up without waiting for that turn. Execution is unchanged at every level.
No cost is known: the site votes only where its uptime shows that the log's date is late enough.

**Open.** We took that for the whole cause, but the seed still fails at b2b63fa8 with the fix. Site 6 had also been rebooted since it last led, so it cannot tell the step from a power cut.
By reading, the wait ends by itself: after 30 s the other leaders show the new stall, the schedule changes, and site 6 leads two laps later. No run has shown that.

| Cure | Why it was not built |
|---|---|
| Such a site votes all the same | Its vote overrules the other witnesses, and an expired update could take effect |
| The schedule also changes in a block that is not executed | It saves the 30 s, and not the two laps of failed views |
| A site testifies without leading | It takes a new signed message in blocks |

**Tests.** replica: `a_benched_site_does_not_wait_for_its_turn_to_give_up_a_step_of_the_clocks` and `known_bug_502_nor_does_one_that_was_rebooted_since_it_last_led`. The seed shows the bug at some commits and not at others, so the test that replays it excuses a waiting update, and nothing else.
