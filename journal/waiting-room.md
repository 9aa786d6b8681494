# Where queries wait, and what the check costs

Freshness puts a check on every query, and makes a few wait. The check may cost 3% of throughput.
The room must hold a lease time of queries, and keep up when grants of zero length send every query
through it.

All numbers are from `crates/server/examples/query-costs.rs`: a million delegations, queries with DO of
which a fifth are denied, and 5,000 fenced leaves. The 32-core machine was shared and very busy, with
a load average between 60 and 140.

## The check

Which leaves an answer reads is only known by answering: the walk, the covering link, the hosts of
the NS set. A second lookup that predicts them could drift from the first. So the server answers
through a wrapper that tests each leaf against a bit filter, and throws the reply away if one is
fenced. The clock is read once for a batch.

In memory, on one core, 40 rounds in turns:

| Step | Best | Median |
|---|---|---|
| Answer with no check | 1,483 ns | 1,583 ns |
| With the check, and no fences | 1,450 ns | 1,642 ns |
| With the check, past the fences | 1,464 ns | 1,607 ns |
| Reading the clock | 31 ns | 32 ns |
| Giving a digest | 3.3 µs | 3.8 µs |
| Giving a proof (2,620 bytes) | 7.0 µs | 7.9 µs |
| Verifying it and answering, with its seal known | 9.9 µs | 10.9 µs |

With `dnsperf` on loopback, two UDP threads and 2,000 queries outstanding, five runs of 2 s each:

| View | Server's CPU for a query | Queries a second |
|---|---|---|
| No fences | 5.6 to 7.2 µs | 222,000 to 343,000 |
| Fences that no query meets | 6.0 to 7.1 µs | 167,000 to 305,000 |
| Grants of zero length, 2 ms after each call | 8.4 to 12.1 µs | 106,000 to 188,000 |

No query was lost. These runs are far too noisy to show 3%, so the claim rests on the first table:
at most 59 ns for the check and 32 ns for the clock, even with batches of one, is 1.6% of the
cheapest 5.6 µs. It leaves out the caches that a new filter with each view makes cold.

## The room

**One thread for UDP and TCP** was the plan. But one view can release tens of thousands of queries
of one connection, each with a reply of up to 64 KB, and the thread would have to buffer them or
drop the client. So each connection keeps a room of the same type, and makes replies as its client
reads them. UDP has the thread. We did not build the other.

**A room for each UDP worker** came later. Without a lease every query passes through a room, and the
one thread was then [the limit of the server](query-speed.md). A view wakes only the rooms in which
something waits. A worker cannot keep its room itself, as it sleeps in a read that no view can end.

**A list, scanned with each view and every 10 ms.** Queues ordered by arrival, by height and by
deadline would scan less. But the room is only large while no lease comes, and a scan compares two
or three numbers for each query.

**A minimum height is a stranger's choice.** Other waits end when the cluster moves on. A query for
a height that is years away keeps its seat for the whole time limit, and a modest flood of them
would get everyone's answers marked. They have seats of their own.

**Stopping.** An idle UDP thread wakes every 16 ms to see whether it should stop. Waiting in `poll`
on an event as well would stop it at once, for two more system calls with each query at low load.
