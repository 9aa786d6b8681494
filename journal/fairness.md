# Fairness and overload

## The problem

Versions are signed in order, so whatever one registrar puts into a block delays everyone behind it. And what
cannot be saved must be sent away for less than it would cost to save.

## The rules

They are in `replica/src/intake/fair.rs`.

- A leader takes from each registrar in turn, and from none more than 4 names for each millisecond since the
  block before. A large registrar's backlog waits in the pool, where it delays nobody. The price: no single
  registrar gets more than about 4,000 names a second, even from an idle cluster.
- While the signers are behind, blocks carry 64 names. Slow turns do not count as that ([burnt-turns.md](burnt-turns.md)).
- With 8,192 updates waiting, only registrars below an equal share get another in. The others get SERVFAIL and
  "too many updates are waiting", before their signature is checked.

[update-tail.md](update-tail.md) has the causes of the tail, one more rule, and later figures.

## What the first measurement showed

On a quiet 32-core virtual machine that ran all seven sites and the load, with 100,000 delegations, 12 s a run
and one run each. The usual p99 was 34 ms.

| Load | Seen | Changed since |
|---|---|---|
| 20,000 updates a second | 2,560 a second saved, half of what it sustains. Of those given up, 30% had no reply at all | The client offers a busy replica at most 200 updates a second again. A replica takes from its peers what it would not take from a client |
| One registrar moves 100,000 names, one or 50 an update | The others' p99: 168 and 127 ms | Its share went from 6 names a millisecond to 4. Only the oldest 1,024 updates are gossiped again |
| 10,000 attempts a second by 2,000 registrars | The others' p99: 279 ms, but 74 ms if 200 made the same attempts | A replica kept 512 connections, so registrars took turns to be shut out. It now keeps one more for each founding registrar, up to 3,000 |

The two causes of the collapse were found by reading, and changed together. The client sent each update that was
turned away about fifteen times in its ten seconds, to every replica. And full pools took in different updates
and refused each other's gossip, so that each was drained only in its own replica's turns.

## Measured

At commit `f29949c`, on a 32-core virtual machine (AMD EPYC) that ran all seven sites and the load, with no delay between sites.
Every run is listed, in the order of the seeds 1, 2 and 3. The third of the first two rows is from a Xeon of as many cores.
"Steal" is how long the cores waited for their host, in all.

    experiments/update-speed/run fairness results.jsonl --runs 3 --more "--size 20000" --only usual 2,000
    experiments/update-speed/run fairness results.jsonl --runs 3 --more "--size 20000 --seconds 38" --only "one an update"

| Beside the others' 300 updates a second | Their p50, ms | p99 beside the rivals, ms | To usual | Max, ms | Cores a replica | Marked answers | Steal, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| nothing | 26, 27, 25 | 40, 41, 39 | 1 | 47, 54, 69 | 0.6 | 0 | 1, 0, under 2 |
| One moves 100,000 names, one an update | 36, 36, 35 | 63, 60, 61 | 1.5 to 1.6 | 94, 70, 142 | 1.3 to 1.4 | 0 | 1, 4, under 2 |
| 2,000 make 10,000 attempts a second | 274, 224, 280 | 478, 445, 457 | 12, 11, 11 | 520, 554, 501 | 2.9 to 3.0 | 67, 775, 60 | 14, 9, 14 |

All of the others' updates were saved, and no answer was wrong or stale. The mover's 100,000 names were saved in 26 s
every time. Its row's medians and cores are of all 38 s.

**Beside a mover the target, a p99 within twice the usual, is met. Beside the crowd it is missed in all three runs,** though
the 2 s held. The replicas and the crowd need some 26 of the 32 cores, and the outcome is one of two. Either the
cluster keeps up, and the p99 is about twice the usual. Or it falls behind, as here: the crowd's last reply came 3 to 6 s after
the load's end, up to 2.6% of its attempts got no outcome, and the others waited eleven times as long ([rush.md](rush.md)).
The same at 25 ms (`fairness-25ms`) was not run.

Earlier runs, on EPYCs. They differ in both commit and machine, so they do not rank the commits.

- At `542f5d9` the p99 beside the crowd was 463, 62 and 82 ms. The second is the only one of these runs of 30 s that met the target.
  The first had 8,798 marked answers.
- At `97828c6`, on a busy host, it was 584, 760 and 1,107 ms, and **two runs broke the 2 s**, with 3,535 and 2,115 ms. Each had 9,197 to 13,896
  marked answers, 13 to 42% of the crowd's attempts got no outcome, and two runs ended with honest sites put out of leading.
  Beside a mover it was 59, 60 and 59 ms, and with 50 names an update, which was not run again, 50, 46 and 51.
- At `3cb9fa5`, in one run each, the usual p99 was 43 ms. It was 138 and 105 ms beside the movers, and 174 ms beside 12 s of the crowd.

### Overload

    experiments/update-speed/run load results.jsonl --more "--size 100000 --seconds 15" --only 20,000

One run of `f29949c`, on a quiet 32-core Xeon. Of 20,000 updates a second, 4,967 a second were saved in the second half of
the run, and 4,093 until the last was. All 197,774 that were given up had been told "too many updates are waiting". Memory
peaked at 708 MiB a replica, and no answer was wrong or stale.

So it sheds load with a clear error, and goes on saving about the 5,000 that it sustains. Queries suffer: their p99 was
321 ms, and 9 answers of 105,000 were marked. The load itself took about 6 of the 32 cores.

Earlier, on an EPYC with 53 s of steal, `97828c6` saved only 3,736 a second and marked 10,404 answers. `3cb9fa5` saved 3,700.
