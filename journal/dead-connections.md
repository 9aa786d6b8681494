# Telling a slow site from one that has gone

A machine that loses power closes no connection. The client waited 15 s for any reply, since a site may rightly take 4 s over an update.

| Option | |
|---|---|
| Less patience | Under load it would send everything again, just when that hurts most. |
| TCP keepalive and `TCP_USER_TIMEOUT` | They test the nearest kernel, and not what is behind a proxy. |
| **Ping a site that is silent** | A site answers a query with no question at once, whatever waits. |

After 0.5 s in which something is owed and nothing heard, the client pings. A second later it dials again, and sends the same
bytes. Each half second grows by the time that the connection took to make. The guard already probed twice a second, and now
gives a probe 1.5 s and two round trips, if nothing else is heard either. The table is of 1 s, which
[proved too short](review-changes.md). With 1.5 s the guard answers again after 2.0 to 3.0 s, with twelve tests at once on two cores.

Behind proxies that swallow all on their open connections, at all sites at once, on a busy 32-core machine:

| | Before | After |
|---|---|---|
| An update's outcome | Unknown at its deadline of 12 s | Saved after 1.54 s |
| The guard answers again | 3.6 s | 1.6 s, and 2.4 s with the machine overloaded |

`septet update` and the guard's updates use that client. A guard's new connection that is swallowed in its handshake still
costs 3 s. The sites count the pings among their malformed queries.
