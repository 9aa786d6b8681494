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

On 32-core virtual machines (AMD EPYC) that ran all seven sites and the load, with no delay between sites. Every run
is listed, in the order of the seeds 1, 2 and 3. "Steal" is how long the cores waited for their host, in all. The last
row is of commit `542f5d9`, on a second machine, and the others are of `97828c6`.

    experiments/update-speed/run fairness results.jsonl --runs 3 --more "--size 20000" --only usual 2,000
    experiments/update-speed/run fairness results.jsonl --runs 3 --more "--size 20000 --seconds 38" --only moves

| Beside the others' 300 updates a second | Their p50, ms | p99 beside the rivals, ms | To usual | Max, ms | Cores a replica | Marked answers | Steal, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| nothing | 26, 26, 26 | 40, 40, 40 | 1 | 54, 110, 52 | 0.6 | 0 | 0, 0, 1 |
| One moves 100,000 names, one an update | 35, 35, 36 | 59, 60, 59 | 1.5 | 71, 82, 73 | 1.3 to 1.4 | 0 | 6, 4, 3 |
| The same, 50 an update | 31, 30, 31 | 50, 46, 51 | 1.1 to 1.3 | 62, 57, 80 | 0.8 to 0.9 | 0 | 1, 0, 1 |
| 2,000 make 10,000 attempts a second | 322, 348, 472 | 584, 760, 1,107 | 15, 19, 28 | 720, **3,535**, **2,115** | 2.4 to 2.8 | 12,342, 9,197, 13,896 | 75, 37, 153 |
| The same, on the second machine | 249, 42, 48 | 463, 62, 82 | 12, 1.6, 2.1 | 515, 78, 113 | 2.8 to 3.0 | 8,798, 0, 0 | 8, 1, 3 |

All of the others' updates were saved, and no answer was wrong or stale. The mover's 100,000 names were saved in 26 s
every time. Its rows' medians and cores are of all 38 s.

**Beside a mover the target, a p99 within twice the usual, is met. Beside the crowd it is met in one run of six, and two
runs broke the 2 s.** The replicas and the crowd need some 26 of the 32 cores, and the outcome is one of two. Either the
cluster keeps up, and the p99 is about twice the usual. Or it falls behind, the crowd's last reply comes 4 to 9 s after
the load's end, and the others wait ten times as long or more ([rush.md](rush.md)). That happened once with little
steal too. On the first machine 13, 16 and 42% of the crowd's attempts got no outcome, and two of the runs ended with
honest sites put out of leading. The two rows differ in both commit and machine, so they do not rank the commits.
The same at 25 ms (`fairness-25ms`) was not run.

The rivals were not run again at `cb05c7b`. One usual run of it (`--more "--size 20000 --seconds 12" --only usual`, on a
busy host, 4 s of steal) had a p50 of 33 ms, a p99 of 51 and a maximum of 58, with no marked answer.

Earlier, at `3cb9fa5`, in one run each, the usual p99 was 43 ms. It was 138 and 105 ms beside the movers, and 174 ms
beside 12 s of the crowd.

### Overload

    experiments/update-speed/run load results.jsonl --more "--size 100000 --seconds 15" --only 20,000

One run of `97828c6`, with 53 s of steal. Of 20,000 updates a second, 3,736 a second were saved in the second half of
the run, as at `3cb9fa5` (3,700). All 216,095 that were given up had been told "too many updates are waiting". Memory
peaked at 614 MiB a replica, and no answer was wrong or stale.

So it sheds load with a clear error, but saves only three quarters of the 5,000 that it sustains. Queries suffer too:
10,404 answers of 105,000 were marked, and their p99 was 327 ms. The load itself took about 6 of the 32 cores.
