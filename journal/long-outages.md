# What long outages showed

[The independent check](independent-check.md) kept failing just after outages, on virtual machines whose hosts were busy, and we kept
shortening waits. To see such failures at will, we ran its seeds 24, 31 and 32 at 3a60570 on 4 to 8 cores of a quiet machine. Four runs of
five failed, two of them for reasons that had nothing to do with cores. **On 8 cores, updates stood still for 30 s with five correct sites.**

## Why the simulation had missed it

Its faults last 5 s at most, and its checker of P5 starts the clock only when the sites have caught up. So catching up could take any time,
up to the 45 s that end a run. Now a quarter of the runs have a last act: an outage of 6 to 26 s, beside attackers who vote and do not sign,
with recoveries before and during it. Updates must be saved 7 s after its end, as in the check. Each seed keeps its earlier faults.

## Five bugs

| Seen | Cause | Now |
|---|---|---|
| The 30 s. Two sites had stored a seal, and two others that needed it did not get it until their wardens restarted them. | A follower whose source fails tries that site's other port. There it found the site's candidate, which answered "nothing new", and stayed for good. The candidates followed each other in the same way. | It stays at the other port only while that has news. |
| A site took 5 s to catch up with 43 blocks, on 4 cores. | Ordering runs up to 256 blocks ahead of the seals, and each epoch that has ended goes on with void blocks. The site fetched them backwards, one round trip each. | It asks for up to 32 ancestors at once. |
| Three simulated runs of 500 never ended. | A lane over its rate names a time on the replica's clock, and Simplex sleeps until then on [its own](ordering-engine.md). After a leap it spun. After a slowdown it would have slept too long. | The time is given on the engine's clock. |
| Two new incarnations were without a link for 1 s (seed 95). | Admitting one waited for the lease time in which a replaced one may stay, once for each change of roster. | Only the leaving waits. |
| A site that no fault had touched gave SERVFAIL for 1.2 s. | Its handover could not finish without a quorum, so after 20 s its warden restarted the old replica. In a long outage each survivor did. | See below. |

The simulation has not been seen to reach the first, which needs a seal that only some sites complete. Its cause was read from the logs and
the code, and has a unit test.

Seed 95 takes another course since the fourth mend, so its pass shows nothing. A unit test shows that one.

### Fetching blocks

Seeds 500 to 799 of the simulation, at 25 ms between sites at most. In each failure an update took over 2 s once five sites were ready.

| | Runs that failed | Longest until the waiting updates were saved |
|---|--:|--:|
| One block for each round trip | 17 | 2.0 s |
| With ancestors (chosen) | 0 | 1.3 s |

Our first form sent each ancestor as a message of its own, with the wanted block last. The lane takes bursts of 32, so that block
was the one dropped, again and again: 46 of the first 500 seeds failed. They now go in one message, which left one.

### Restarting the old replica

The Rule is there because a hostile old replica may be withholding the one vote that its replacement needs. But a restart takes a site away for
seconds, just when few are left, and helps only if 2f others are there.

| Option | |
|---|---|
| The candidate answers while the old replica restarts | No gap ever. But it cannot acknowledge, and sockets cannot be handed back to a running process. Not built. |
| Never restart without a quorum in reach | The old replica shares its candidate's ration at the peers, and so could feign that for ever. |
| **The 20 s count only while the candidate finds 2f other sites in force** | Chosen. Feigning gains time only until the candidate is given up, after a period, which restarts the old replica as before. |

*Later the first option was [built after all](warden-machine.md), and the roll call removed.* Until then, an outage that outlasted a period restarted each survivor once. So did one in which hostile sites answer the roll call and do not sign.

## A cold recovery beside a flooder

In the check's seed 32 a flooding site is recovered. In one run that had not ended after six minutes. Its candidate shares 24 connections at each
peer with the flooder, asked for ten, and dropped a source as soon as one was refused. Now it fetches over the connection that it already has, and
over as many more as it gets. In three runs the cold recovery then took 13 to 30 s. A test now plays a source with one place.

That mend had a fault. If at most f peers answered and another was silent, the survey outlasted the 10 s for which a source keeps an idle
connection, and every fetch began on a closed one. [few-sources.md](few-sources.md) has the mend.

## What we guessed wrong

We took the late answers after outages for the replicas' own, and were about to give the answering threads a higher priority. But with the
recorder moved to other cores, four such runs had no late answer, with the cluster on 3 or 4 cores. Most of the time had been
[the recorder's](independent-check.md#what-the-check-got-wrong). Priorities are as they were.
