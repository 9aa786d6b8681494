# Bug 685: a far mirror never got the zone, or refused queries

**Found by** a model that tested the mirrors.

| How it showed | Cause | Fix |
|---|---|---|
| At 200 ms and under load, it had no zone after 140 s | Six parts in a round trip were below the rate that a replica demands | 512 requests may be under way. It reads while it writes, so they need not fit the sockets' buffers |
| At 300 ms it refused a third of all queries | One ask was open at a time, so a query waited up to two round trips | The next ask leaves after 10 ms at most. Silence counts from the oldest open one |

**Test.** `a_far_mirror_fetches_in_a_few_round_trips_and_a_query_waits_for_one`.
