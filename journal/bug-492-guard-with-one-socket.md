# Bug 492: a guard with one socket lost queries that the earlier guard kept

**How it showed.** To [share system calls](guard-speed.md), the guard had been changed to read all queries from one socket. In a short overload on a busy machine it then lost 2 to 3% of them,
and once 16%. The guard before that change lost none in the same runs.

**Cause.** The kernel caps each socket's buffer, here at about 10,000 queries. With a socket for each of four workers, the earlier guard could fall four times as far behind.
Also, only the lead could call for help, so nobody read while the lead was waiting for a core. That second cause was found by reading, and has no test.

| Option | |
|---|---|
| A larger buffer for the one socket | `net.core.rmem_max` caps it, and a guard has no privilege to exceed that |
| A thread that only empties the socket into a queue | A copy and a wake-up more, and no help while the whole process is held up |
| Each worker reads only its own socket, as at first | It gives up the shared system calls, which were a third of an answer's cost |
| **A socket for each worker, and any worker reads them all** | As in [a replica's crew](query-crew.md). It costs up to three more `recvmmsg` calls for a batch |

One helper now also reads every 16 ms without a call.

**Test.** `a_guard_that_is_held_up_keeps_more_queries_than_one_socket_can` stops a guard of four workers, sends twice what one socket holds, and wants every reply. It failed without the fix.

**What it does not change.** In a lasting overload every guard loses what it cannot check, and more room only makes the rest later. `peers/builds --ask guard --updates 300` offered 60,000 a second
for 4 s to two workers on a busy machine. With one socket the guard lost 29 and 33%, at a median of 0.2 s. That of `9c93cd50` lost 46 and 40%, at 0.5 to 0.6 s.

**In a short overload,** of 30,000 a second for 2 s, the guard with one socket lost 0, 35 and 17%, and the mended one 1.8, 0.4 and 1.5%, in runs that took turns. In another sitting, at 35,000 for 3 s,
the machine's other load hid any difference: 25, 17 and 18% against 46, 32 and 5%. At 20,000 a second both gave 20,000 to 21,000 answers per CPU-second.
