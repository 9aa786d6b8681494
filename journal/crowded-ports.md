# A replica can no longer keep its successor from the peers

A third attempt on the key and on recovery, by someone who had written none of the code, went through what was new since the
[scout](scouts.md) and the [SIMD arithmetic](simd.md). Only a working exploit counted. It found one.

## The problem

A transfer port gave each address 24 connections, and closed any further one. But a replica that is broken into has the address of its
candidate and of the scout. So it took all 24 at every peer, and sent 600 requests ahead on each, of the kind that waits half a second for a step.
Such a connection needs no process behind it, if the network loses its reset.

The candidate reached nobody and did not fail, so nothing was suspended. The scout reached nobody either, which looks like an outage. On real processes,
with a period of 60 s, the replica was restarted four times and was still in force after 280 s, when the test gave up.

## The options

| Option | |
|---|---|
| Take a silent scout for a reason to end both processes | It covers every way to blind the scout. But a site that is truly cut off would stop answering in each period |
| Ration by a pass that the warden signs | Connections that have not shown a pass yet need a ration too, and that can only go by address |
| A newcomer always takes the place of the oldest | A caller that dials fast enough closes the scout's connection before it is answered |
| **The same after one second, and a caller that finds no place is told the newest seal** | Chosen |

These were weighed by argument. Now a caller either keeps a place for a second, and its first request for the seal waits for no ration of bytes, or it gets the seal
unasked. So the scout hears every peer, the old replica is suspended, and what that has left gives way within a second. A connection that loses its place takes its
unspent bytes out of the ration, or else closing them would run up a debt for the successor.

With the fix the same attack no longer delays the recovery, which took 2 s. Against 3,500 new connections a second, a scout saw the log move, and the old one did not
in 31 s. Each is one run. Our first two exploits let the candidate through, after 11 s and 131 s, when idle connections were closed.

A smaller thing came from reading, and was not exploited:
one hostile site could show a site that is cut off old seals in rising order, so the scout now goes by what f + 1 sites have reached. We did not have it check a seal's
date, since a stepped clock would then hold a recovery up.

## What else was tried

| | |
|---|---|
| SIMD arithmetic | 330,000 cases agreed with dalek. A folded limb of a product stays below 2^59, so its carry times 19 is below 2^13, within the bound. The verdict follows `verify_strict` condition by condition. Hashing in lanes came later, and was only read |
| Trees of acknowledgments | Leaves and inner nodes are hashed apart. The client's cache belongs to one roster, and its key names the site |
| Batched admission | Verdicts are taken in the order in which they were asked for, and execution compares the bytes and the key again |
| Vote journal, moving sites' leases, deferred fences, standings, the token | Read, and nothing found |

## What is left

- The scout still shares its machine and its link with the thief. We tried to use up the machine's 28,232 local ports with connections in `TIME_WAIT`, which outlast their
  process by a minute. That reached 19,000 in 45 s, as the kernel's search for a free port slowed down, and connections still succeeded. More cores might do it. With
  `net.ipv4.tcp_max_tw_buckets=4096` the same attack held 4,096. The cure would be a network namespace for each incarnation.
- Someone on the path to f + 1 sites can still feign a move with old seals, and so have a sound replica suspended once each time that a recovery is overdue.

The [next attempt](blind-scouts.md) exploited two further leads from this list, and found another way to take the ports.
