# Bug 781: three survivors refused while one was restarted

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

## The fix: an understudy

We built the last option. It also mends [bug 49](bug-49-fifth-vote.md), and [bug 1402](bug-1402-refusals-without-the-site-key.md) for a token that is absent.

The warden starts the incarnation's next process 10 s before the restart, and earlier by the time to load the zone. That process reads the folder as it would another incarnation's, and follows its journal.
When the old process has ended, the warden binds the new one's ports and tells it what the witness has. Only then does it open the secrets and the votes. Queries wait in the sockets meanwhile.

- **The deadline is as it was.** No restart waits for an understudy, and without one the candidate takes the queries as before. So the turns of the wardens and the other special cases had to stay.
- **An intruder gains nothing by it.** It ends with the old process, unless that is restarted, and the next process would have read the same files. The warden's model checks this with `--understudies`.
- **Its version counts as stored** only if its image is still the newest, and every step up to it is read again from the disk. Otherwise it loads as usual.

**A wrong guess.** We took the load for the gap, and the first build changed little. A replica that starts also waits 0.4 s for the marks of sites that are down, and 2 s until it counts them as absent.
So the understudy asks the peers too, and hands that knowledge on. The other survivors also refused at once when the third pledge lapsed. For a second after an outage's last pledge, they now let queries wait.

The table has one run each, with 200,000 names, one-way delays of 3 to 12 ms and three cores. Sites 1 and 2 were asked every 30 ms, and site 1 was restarted.

| Build | Three sites run: refused at site 1, and at site 2 | Five run: the same, and the slowest update |
|---|---|---|
| Before | For 1.8 s and 0.7 s | For 0.5 s and 1.2 s. 1.35 s |
| The zone is loaded ahead | For 1.6 s and 0.6 s | None, and for 0.15 s. 0.91 s |
| Also the absences, and queries wait | None | None. 0.90 s |

With 500,000 names in segments, the process had its version 40 ms after the cue. Site 1 still refused the five or six queries of the first 0.15 s, whose wait ran out just before its lease came.
So queries now stay in the sockets for up to 0.3 s more, and the next run had no refusal. With `deploy/world.csv` no query was refused, of three sites or of five. But with five the log stood for 4 s after the restart, and an update took 5.2 s.
It also stood in one of five such runs between near sites, where an update took 2.6 s. Both stalls ended with a change of the leader, so a proposal or vote was probably lost with the old links.

**Cost.** A second heap for some seconds in each overdue period, and a further connection to each peer. When a third survivor really fails, the refusals of the first second come after the usual wait of a query.

**What remains.** A site without the memory has the old gap. After the cue the process reads its journal again and indexes its books, which was not measured under heavy load. The simulator's warden has no understudy.

**Tests.** warden: `an_overdue_replica_is_restarted_on_time_into_a_process_that_has_the_zone_and_the_queries` replaces the expected failures of bugs 49 and 781, which demanded that no restart happen.
lab: `an_overdue_replica_is_followed_by_a_process_that_has_loaded_the_zone_beside_it`. follower: `a_preloaded_version_is_taken_only_with_its_image_and_all_its_steps_on_the_disk`. model: `an_understudy_breaks_no_promise_and_keeps_no_liar_in_place`.
