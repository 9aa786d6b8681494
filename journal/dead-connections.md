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

## The other way round: a client that has gone

At cb05c7b five answers of a site that was cut off took 2.05 s ([separate-machines.md](separate-machines.md), finding 8). We guessed at
a full listen queue, and then at ports used twice, which alone cost 17 ms between two machines. It takes three things:

1. The server keeps a connection that the client has closed, because it still owes a verdict. Only a site that is cut off owes one for long.
2. The client's machine forgets that connection, as a busy one or a NAT does, and uses its port again.
3. It does so within 0.5 s of its last keep-alive probe. The server's kernel answers one stray segment in that time, and ignores the SYN.
   The second SYN, 1 s later, gets the old connection reset, and the third gets through.

A bare client and server showed just that, between two machines: 11 of 30 connections took 2.03 to 2.06 s, and the kernel counted 11 challenges skipped.
The record of the run cannot prove that this was its cause.

RFC 7766 §6.2.4 says to drop what is owed once a client closes. But some tools close their half as soon as they have sent, and wait.
So a close within 0.5 s of the last message is taken for that, and a later one for giving up. No probe is sent so early. A site that is cut off
also no longer fills its 512 places with connections that nobody waits on.
