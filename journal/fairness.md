# Fairness and overload

## The problem

Versions are signed in order, so whatever one registrar puts into a block delays everyone behind it. And what
cannot be saved must be sent away for less than it would cost to save.

## The rules

They are in `replica/src/intake/fair.rs`.

- A leader takes from each registrar in turn, and from none more than 4 names for each millisecond since the
  block before. A large registrar's backlog waits in the pool, where it delays nobody. The price: no single
  registrar gets more than about 4,000 names a second, even from an idle cluster.
- While the signers are behind, blocks carry 64 names.
- With 8,192 updates waiting, only registrars below an equal share get another in. The others get SERVFAIL and
  "too many updates are waiting", before their signature is checked.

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

