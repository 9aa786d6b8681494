# A stranger with a thousand addresses

## The problem

A site kept 512 DNS connections, and a newcomer took the place of the idlest. A guard that nobody asks sends two probes a second,
so anyone who kept 512 connections busier than that could have it closed. We knew that from reading. The goal was that a stranger
with 1,000 addresses and 100 Mbit/s for each site displaces no registrar and no guard, and that a new guard gets a fresh answer
within 2 s.

`septet-lab stranger` is that attacker, with sixteen tactics. It makes 8,000 connections to a site, from 1,000 loopback addresses
in as many /24s. Meanwhile a connected registrar sends 20 updates a second, a connected guard is asked for the SOA up to 20 times
a second, and three new clients of each kind come. None of them is listed.

Reading for tactics turned up four more weaknesses. HTTP ran on the threads that vote. Unchecked updates took the memory of
genuine ones. Eight copies of an update had its real sender told SERVFAIL. And idle connections could hold all 1,024 handshakes
of a link's port.

## The options

| Option | |
|---|---|
| Protect addresses from which an update was saved | Not built. Whoever sees updates can replay them from each of his addresses, and then a new guard is the only one without protection. |
| Protect guards that were there first | Not built. Every key period ends their connections, and a stranger can come early too. |
| A rate limit for each kind of work | Not built. Each needs a number, and 1,000 addresses at a rate that is enough for a guard are more than a site has. |
| Share by /24 | Not built. The stranger's neighbour would share its fate, and it gains nothing against 1,000 networks. |
| **Share connections and CPU time by address** | Two rules, which know nothing of TLS, proofs or HTTP. A list and a registrar's updates give priority. |

[docs/serving.md](../docs/serving.md#floods) has the rules. The fair queue stands between a task and the runtime's waker, so it
charges whatever the task does. The priority class gets only every second turn, so a stranger who found a way into it would still
not starve a new guard.
