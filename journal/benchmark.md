# What the benchmark measures, and how it knows that an answer is right

Later versions are measured against the first, so `septet-lab bench` had to be right from the start,
and cheap enough to share one machine with seven replicas at 120,000 queries a second each.

## Open loop

A client that waits for each reply slows down with the cluster, and hides its stalls. So every
request has a time at which it is due, and its latency counts from then. An update that is not saved
within 10 s counts as 10^9 ms, since JSON has no infinity. Lost queries are reported as a share, and
left out of the percentiles.

## The model

To judge an answer, one must know which states the name can have had.

- *Any number of updates to a name.* Two that overlap may commit in either order, so the model would
  have to search for an order, for each of up to 840,000 replies a second. Not built.
- *One update to a name in a run.* A name has two states, and two timestamps decide which of them an
  answer may show. Chosen. The price: the benchmark says nothing about races on one name, and on a
  zone too small for the run, the mix drifts towards creations.

Every reply is judged by its code and question. About 2,000 a second are checked in full, half of
them for names in the midst of an update, by a validator that shares no code with the server. The
first sampler took one reply at even intervals. That can fall in step with the turns of the replicas
and check only one of them, so the intervals are now random.

As a trial, the benchmark ran against seven stand-in servers that acknowledged 200 updates and
applied none. It reported 273 stale answers and 200 missing updates.

## Threads for the queries

Queries come from 2,000 sockets. Each sends at most 16 at once, spread over all replicas, so that no
replica gets long bursts from one address, which real resolvers would not give it.

840,000 queries a second for 3 s, against seven stand-in servers (the real query path, two workers
each, 20,000 names), on a shared and busy 32-core machine:

| Queries a second for each thread | Threads | Cores used | Median | p99 | Lost |
|---|---|---|---|---|---|
| 120,000 (two runs) | 7 | 6.7, 6.9 | 50 ms, 94 ms | 262 ms, 428 ms | 0 |
| 70,000 (one run) | 12 | 8.1 | 0.3 ms | 4.4 ms | 0 |

With seven threads the load itself was saturated, and its lag looked like the servers' latency. So
it uses 70,000, and reports its own lag as `send_lag_p99_ms`.
