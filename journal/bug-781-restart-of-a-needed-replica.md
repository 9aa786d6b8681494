# Bug 781: three survivors refuse while one is restarted (open)

**Found by** a model that read the journal for limits that no list named.

**How it shows.** [In one run](bug-690-scout-pauses-three-survivors.md), all three refused for 0.5 to 0.8 s at each overdue recovery. A larger zone takes longer, and so does a table of long delays.
With one delegation, on loopback and busy cores, six spells lasted 0.7 to 1.6 s at the default delays, and 1.7 to 2.6 s with `deploy/world.csv`. Each survivor causes one in each period.
It breaks D9 and D41.

**Cause.** An outage needs three pledges, and only the replica in force can give its site's.

**Why taking turns does not mend it.** With three survivors there is never room. A warden cannot tell a sound replica from an intruder's that pledges, so it must restart both or neither, as in [bug 49](bug-49-fifth-vote.md).

| Option | Against it |
|---|---|
| No restart while just two other sites stand still | An intruder stays for the whole outage (B18), and can mislead stock resolvers. So does a replica that hangs, and then the zone stays dark |
| One long pledge before the restart | Updates would wait for it when the outage ends, and a site that may be paused takes no pledge that is older than the query |
| The next process repeats the stored doubts of the last while it loads | A stale file would give wrong answers, after a restore or a crash |
| The next process loads the zone before the last one ends | Two processes would share an incarnation's folder, ports and keys, and the older may be hostile |

The last two could work, and the last would also mend bug 49. Neither was built. So both bugs are known issues, and not limits.

**Test.** `known_bug_781_a_survivor_of_an_outage_always_has_a_process_that_can_pledge`.
