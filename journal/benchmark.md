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

## The clients

Clients are processes of their own: one for each 50,000 queries a second, and from one for all
registrars up to one each. A resolver process judges the replies about untouched names itself. It
passes the rest, and the samples, through a pipe to the one process that holds the model. A copy of
the model in every client would have taken some hundred megabytes each.

**The first load generator was wrong twice.** It gave a thread 70,000 queries a second, after a trial
against stand-in servers, and waited on its sockets with epoll. In [the baseline](baseline.md) it fell
behind, and its lag was most of the query p99. It also sent several queries at once from one socket.
To a single server those arrive as a batch on one thread, which real resolvers do not give it.

Now a socket sends at most one query to each replica at a time, and nothing waits on it. The kernel
stamps each reply as it arrives, and the socket is read 4 ms later. So a reply's time does not depend
on when it is read, and no server pays for waking a client.

840,000 queries a second, on a 32-core AMD EPYC virtual machine that ran nothing else:

| | Cores for the load | Its lag, p99 | Query p99 | Lost |
|---|--:|--:|--:|--:|
| The first generator, 300 updates a second (the baseline's C) | 8.9 to 9.0 | 95 to 124 ms | 145 to 174 ms | 0.02 to 0.7% |
| This one, 300 updates a second (three runs) | 8.8 to 9.2 | 5 to 89 ms | 74 to 186 ms | 0 to 2.7% |
| This one, no updates (one run) | 8.5 | 1.1 ms | 1.9 ms | 0 |

It was meant to be cheaper, and is not: it takes 10 µs a query, and a bare echo takes 7 on that
machine. But each process is now busy half of the time, and keeps up for as long as it gets a core.
With updates it often does not: see [query-speed.md](query-speed.md).

`bench` cannot drive the baseline's binaries, since a client now counts only signed acknowledgments.
Compare with the baseline by running each commit's own `bench` with the same options, and mind that
their query times come from different generators.

## The Larkspur run

Two hostile replicas and a killed honest one are three faults, and nothing is promised then. So the
replica that is killed is a hostile one. `--kill honest` kills the other kind, and reports the seconds
until it is back apart. The clients' load is steady, so the "peak" at which the kill comes is while
another site is being replaced.

A client cannot see whether a query waited at a fence. Those that may have are reported apart: for
the SOA, or for a name from when its update is due until 100 ms after it is saved. They are 2% of all.
A query that waits for a lease, or for a neighbour in the NSEC3 chain, stays in the main figure.
