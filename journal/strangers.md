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

## Measured

Four sites, the attacker and the clients shared eight cores of a busy virtual machine, and a run lasted 4 to 20 s. No run had
seven sites, a large zone or a load of queries. With `--one-victim`, only site 1 is attacked and the clients cannot do without
it, so that it has the four threads that a real site would have.

    septet-lab stranger --one-victim

"Failed" counts the connected guard's answers that were marked or missing. "New" is the slowest of three new guards, in ms, from
the start of its process to a fresh answer. A dagger marks a run from before the last change below.

| Tactic | Before: Mbit/s | Failed | New | After: Mbit/s | Failed | New |
|---|--:|--:|--:|--:|--:|--:|
| `idle` † | 43 | 222 of 223 | two never | 50 | 0 of 47 | 268 |
| `busy` | 60 | 244 of 245 | never | 68 | 0 of 45 | 625 |
| `handshakes` | 13 | 43 of 48 | 224 | 87 | 0 of 47 | 158 |
| `tls-proofs` | 96 | 39 of 49 | 298 | 86 | 0 of 43 | 211 |
| `replays` | 10 | 32 of 49 | 268 | 75 | 0 of 45 | 163 |
| `mixed`, with `--recover` | 16 | 16 of 53 | 153 | 75 | 0 of 104 | 143 |
| `forged-tcp`, six runs | | | | 80 | 0 of 273 | 287 |
| `far-waits`, three runs | | | | 78 | 0 of 145 | 891 |
| `slow`, `churn`, `unread`, `soa-waits`, `http` † | | | | 7 to 98 | 0 of 235 | 388 |

The attacker sends less than 100 Mbit/s when it is made to wait, or is short of CPU itself. With all four sites attacked at once,
each has about one core:

| Tactic | Before: failed | New | After: failed | New |
|---|--:|--:|--:|--:|
| `busy` | 184 of 192 | 3,586 | 0 of 57 | 1,493 |
| `proofs`, and afterwards `tls-proofs` | 23 of 39 | 404 | 0 of 42 | 1,234 |
| `mixed` | 13 of 45 | 357 | 0 of 46 | 1,661, and 2,039 † |
| `tls-proofs`, with `--listed` | | | 0 of 41 | 528 |

Registrars suffered less. Before, `idle` held the connected one's updates up for 3.3 s, `busy` made one `nsupdate -v` of three
fail, and `forged-udp` made `nsupdate` over UDP fail or wait 3 s for its second try. Afterwards none failed. In the runs without a
dagger the slowest took 319 ms. Under `spoofed-udp` a new registrar's first datagram can still be dropped, and one took 3.6 s.
Neither `http` nor `peer-ports` did harm that these clients could see, even before.

A replica's peak memory under attack rose from 175 MB to as much as 750 MB, since it keeps twelve times the connections.

## What we got wrong

The connections were fair at the first try. CPU time took four, because a thousandth of a thread is 1 ms a second, and so a debt
of 2 ms is a stall of 2 s.

1. We charged wall-clock time, so a source paid for whatever preempted its task. With one core a site, up to 4 of the connected
   guard's 15 answers failed, and new guards took 3 s.
2. We charged the thread's CPU time, and let a quiet source run 10 ms ahead. That was worse: 21 of 31 failed. The guard had been
   the busiest source before the flood, and had to wait until a thousand strangers had each used their 10 ms.
3. Now debts lapse whenever nobody waits, and the burst is 2 ms. One run of `forged-tcp` in two still had a stall, and 3 of 24 failed.
4. We guessed that interrupts or the hypervisor were being counted as the thread's time, and capped the charge for a turn at 0.5 ms.
   Six runs then had no stall. We did not prove the cause.

## What it leaves

An unlisted guard cannot be told from a stranger who asks for proofs under TLS, so its share is a thousandth. A guard that needs
more must be listed. A stranger can buy a long turn, such as an HTTP request for the metrics, for the capped charge.
[The limits](../docs/limits.md#delay-and-denial-of-service) has the rest.

## The shares in full

A site shares what it has among *sources*: IPv4 addresses, and IPv6 /56 networks. These rules hold for DNS over TCP and TLS,
and separately for HTTP.

| What | Rule |
|---|---|
| Connections | DNS has 6,500 and HTTP 1,200, or fewer if the replica may open fewer than 10,000 files. A new one is never refused. It takes the place of the idlest connection of the source that has the most. One source may have 512, and one more for each founding registrar, or 128 for HTTP. |
| | Up to 64 connections of a source are not counted if it is listed, or while they carry a registrar's undecided update or a zone transfer. |
| CPU time | When the threads are busy, the source that has had the least of their time goes next. Every second turn is for listed sources, and for those that have lately brought a registrar's update. |
| Waiting queries | Each connection has room for about 50 of its own, or 13,000 if it is listed, besides what all share. |

So a stranger with 1,000 addresses cannot close any of a client's connections if it keeps five or fewer, and all clients
together keep fewer than 1,500. An unlisted client is sure of a thousandth of the time of the four threads, which is enough to
connect and for light use. **List the guards of busy resolvers in `priority_clients`**, and registrars that open many connections
or send over UDP. List only hosts that you trust not to flood, and list them at every site.

Updates over UDP have one thread. Each /24 or /48 has a turn at it, and every second turn is for listed addresses and those
from which an update has been saved. A datagram's source can be forged, so **only TCP is safe from every flood**.

The peer ports let in 32 connections a second from addresses that are neither a site's nor listed. Listing does not open the
transfer ports, which give the zone only to [a site's own address or its gateway's](../docs/deploy.md#1-each-site-makes-its-keys). On the HTTP port the sites and `export_to`
count as listed.

With all connections in a stranger's hands, a replica needs about 630 MB more than usual. `septet-lab stranger` runs
such floods, and [the journal](strangers.md) has the results.
