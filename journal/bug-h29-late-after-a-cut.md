# Bug H29: on the map, updates were late after a cut had healed

**Found by** a model that wrote none of the code, at commit 82180db4. **Fixed in part.**

**How it showed.** Two sites were dead, and a third was cut off for some seconds. Updates that were sent once the cut had healed took up to 3.2 s, and up to 2.43 s under the stable leader.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| One limit of 2.5 s covered a call's TCP connection and its handshake. If the network returned shortly before it ran out, the call began again | Each has its own limit, and an attempt to connect goes on for a while beside the next |
| A SYN was sent every 250 ms | One is sent every 100 ms. At most 20 attempts are open |
| The stages repeated their messages only when the peer had spoken, which costs the caller a round trip | They do so at once, if the last connection to that peer has worked |
| After a short cut the old connection was still open, and waited for TCP's back-off | A [spare](spare-connections.md) is dialled beside it |

**Measured** on real processes, with four cuts in each run.

| | Updates over 2 s | Slowest |
|---|--:|--:|
| Before | 7 of 216 | 2.43 s |
| With spares and separate limits | 8 of 233 | 2.26 s |
| With all four | 2 of 225 | 2.07 s |

**What remains.** A new connection takes two and a half round trips, which is 0.8 s between Sydney and Sao Paulo. Less would need sessions that outlast their connection, and TCP Fast Open.
In that run, votes to nullify and certificates that were lost in the cut were not yet repeated on a new link.

**Cost.** A site whose packets are dropped is sent ten SYNs a second for each connection, where it was four.

**Test.** `updates_are_on_time_as_soon_as_a_cut_beside_two_dead_sites_has_healed`, in the simulator. While an attempt to connect still ended at its limit, an update took 2,121 ms there.
