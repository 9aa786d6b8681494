# Counters that outlast a recovery

Every counter started from zero each ten minutes. Prometheus copes with a reset, but loses what was counted after the last scrape: with one scrape a minute,
5% of each day's queries. RSSAC002's unique sources are per day, and cannot be put together from pieces at all.

| Option | Verdict |
|---|---|
| The candidate reads a file in its predecessor's folder | The predecessor goes on answering after that, and a cold recovery reads no folder |
| All replicas count in one shared mapping | Exact even after a kill. But a thief and the clean successor would share writable pages on the query path |
| Reports on the warden's pipe, passed on to the successor | The successor can lag behind what a scrape has shown, and Prometheus takes any fall for a reset. It would also share a pipe with votes' watermarks |
| A channel of its own: increments go in, totals come back (chosen) | A scrape makes one exchange, so totals never fall. A kill loses up to a second |

None of the first three was built. A message is a fixed 24 kB of integers, so there is nothing to parse, and the warden takes at most 100 a second from one process.
Accusations are left out on purpose: they should end with the accuser.

Unique sources are a HyperLogLog, whose registers merge by their maximum. An exact set would let a flood with forged addresses take any amount of memory.

A query now costs three more plain increments and one hash. That was not timed.
