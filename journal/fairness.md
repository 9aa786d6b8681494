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

After those changes, at commit `3cb9fa5`, on a machine of the same kind, with no delay between sites. One run each.

    experiments/update-speed/run fairness results.jsonl --more "--size 20000 --seconds 26" --only moves
    experiments/update-speed/run fairness results.jsonl --more "--size 20000 --seconds 12" --only usual 2,000

| Beside the others' 300 updates a second | Their p50, ms | p99, ms | Max, ms | p99, to usual | Cores a replica | The rivals got |
|---|--:|--:|--:|--:|--:|---|
| nothing | 29 | 43 | 103 | 1 | 0.58 | |
| One moves 100,000 names, one an update | 43 | 138 | 189 | 3.2 | 1.67 | all saved in 26 s |
| The same, 50 an update | 35 | 105 | 145 | 2.4 | 0.87 | all saved in 26 s |
| 2,000 make 10,000 attempts a second | 55 | 174 | 212 | 4.0 | 2.53 | 1,200 saved, 118,800 refused |

**The target, a p99 within twice the usual, is missed in all three.** The medians are within twice, and no update of
the others took over 212 ms. The mover's own updates waited 1.7 and 0.4 s in the pool on average, as intended. In the
crowd's run every stage grew, ordering from 7 to 16 ms, with the replicas using 18 of the 32 cores that they share
with the rivals. What makes the tail was not found. The same at 25 ms (`fairness-25ms`) was not run.

### Overload

    experiments/update-speed/run load results.jsonl --more "--size 100000 --seconds 15" --only 20,000

Of 20,000 updates a second, 3,700 a second were saved in the second half of the run, against 2,560 before. All but
one of the 202,109 that were given up had been told "too many updates are waiting", and none went without a reply.
Memory peaked at 763 MiB a replica, and no answer was wrong or stale.

So it sheds load with a clear error, but saves only three quarters of the 5,000 that it sustains. Queries suffer too:
8,109 answers of 105,000 were marked, and their p99 was 333 ms. The load itself took about 8 of the 32 cores.
