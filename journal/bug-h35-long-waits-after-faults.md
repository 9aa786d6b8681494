# Bug H35: updates wait 7 s or more after faults have ended

**Traced, and partly fixed.** A model that wrote none of the code found both seeds, among 2,600. They share no cause with each other, or with bugs 43 and 605: the back-off was zero or played no part.

## Seed 983000986: two waits of 5 s in a row

Three of four replicas stop on a disk error during an overdue recovery. Two wardens keep their replica out, and start a cold candidate. The fourth site is hostile and silent.

1. **The candidates waited 5.4 s for a second offer of the zone.** Only one site held it, and the silent one kept the survey open until its limit.
   A survey that has one useful offer now ends after twice the time of an exchange, and after twice as long for each attempt that has failed. So quick liars still cannot keep a slow holder from being heard. The candidates now load after 0.9 s.
2. **Each warden then waits 5 s from the ticket for a handover,** which needs the very vote that it keeps out. Only then does it start the replica again. That wait keeps an intruder out, and was not changed.

The first replica is back 6.5 s after the outage, where it took over 7 s, but the second follows 0.6 s later. So `known_bug_h35_updates_are_saved_soon_after_a_long_outage` still fails.

**Cost.** A site that begins a fetch may use fewer sources, if only f of its peers answer within 0.8 s, or 3 s on the map.

## Seed 983000891: the log cannot tell a step of the clocks from a power cut

All clocks step 23 minutes ahead, and the log follows. It takes f + 1 sites whose uptimes run through the step to refute it. Of the four sites, one lies about its uptime, and one loses power during the step.
The third has a new machine, whose replica took over 12 ms before the step, so the log has no uptime of it. That leaves one witness. The log must then take the jump for time that has passed, and holds every update that has expired by it.

So these updates do not go on by themselves. They wait for the true date to catch up, or for the order `take-date-back`, as [the runbook](../docs/runbooks/wrong-date.md) says.
The simulator's operators give that order only if they count too few witnesses, and they miss a new machine unless its site is benched. That rule is from the rotating leaders, when every other site led once in a lap.

Neither the rule nor the product was changed. The new replica did run through the step, so its own readings could refute it. That would need a new kind of evidence in the log's clock, and was not tried.
`known_bug_h35_updates_are_saved_soon_after_all_clocks_were_wrong_beside_a_hostile_site` shows it.

## A wrong guess

The chair drew complaints every 5 s, so we first suspected the errands' reminders. The complaints were the hostile site's.
