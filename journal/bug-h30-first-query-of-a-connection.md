# Bug H30: sound sites refused TCP queries at a routine handover

**Fixed,** but for [a rarer cause](#what-stays-bug-2176). It was found by a model that wrote none of the code.

**How it showed.** On the map, beside two dead sites, a site gave SERVFAIL to 5 of 95,000 queries at other sites' handovers. Each was the first query of a TCP connection, for the SOA or a changing name.
We saw it again before the fix: three such refusals after 1.24 s, while UDP queries of the same moment got their answers after 1.46 and 1.52 s.

**Cause.** A connection's first query was charged for a truncated reply and a handshake, whether or not it had had them. That is 378 ms of the map's 1,612.
[The charge](bounded-waits.md#just-after-an-outage) had been added for a recorder that summed both legs of a query. But the limit is the least that covers two faults, so any charge gets queries refused within the bound.

**Fix.** The charge is gone, and all queries have one limit. A mirror's link keeps the field as zero, so a mirror that has not been upgraded loses the charge too.

**Cost.** A client that is sent from UDP to TCP can wait for its two extra round trips and then the whole limit.

**Test.** replica: `the_first_query_of_a_connection_may_wait_as_long_as_any` serves a real publication's view, and checks that the refusal does not come early.
It replaces `only_a_connections_first_query_has_spent_time_on_connecting`, which pinned the bug. Our first replacement set its view by hand, and so would have passed without the fix.

## What stays: bug 2176

We ran the script three times afterwards. Two runs refused none of about 35,700 queries each. The first refused two of 35,164, after the whole 1.61 s, on cores that were 88% busy.
Both asked for ZONEVERSION, at Sydney, as Sydney handed over.

A query that needs a seal waits there for up to 1.1 s at any time, beside two dead sites. The replica that is being replaced signs nothing after the handover, and fetches each version about 0.2 s after its peers have sealed it.
The new epoch's first block took 0.65 s in one trace, where 0.45 is usual. That leaves about 0.2 s for busy cores.
Asking for the next version before the last has come would gain 0.1 s at most, and was not tried. The simulator, in which computing is free, shows no wait over 0.94 s for its queries, so there is no test.
