# Bug 15: a hostile site stopped updates by connecting to one site's peer ports

**How it showed.** With two sites down, one address opened and closed about 110,000 connections a second at the peer ports of a third. Of 100 updates,
96 took over 2 s (`knocking.py`).

**Cause.** Connections were accepted on the thread that votes, and nothing limited those from a site's address. At the transfer port each also got a task there, and a proof.

**Fix.** Each port accepts on a thread of its own. A port of the links passes on 256 connections a second from one address, which is more than the links
would make handshakes for. The transfer port has no such limit, since a hostile replica could then keep out the scout and the candidate that share its
address. Instead its server runs all connections in one task on a thread of its own, and another thread waits for their sockets.

**Test.** `a_site_that_keeps_calling_the_peer_ports_does_not_reach_the_voting_thread`. Without the fix it fails, as the voting thread then does all of the
0.8 cores of work. With it, that thread does 0.02. `knocking.py` now gives 0.19 s for the slowest update and no marked answer, though on busy cores its callers
reached only 34,000 connections a second.

**Cost.** A replica has four more threads, which are idle in peace. No format or protocol has changed.

**What remains.** Such a flood still keeps those threads busy. If it is faster than they accept, the kernel's backlog overflows and drops some new connections of
other sites, which try again every 250 ms. Links that are up are not touched. Only a firewall acts before the backlog, and docs/deploy.md has a rule for it.

**An attempt to break it.** An independent reviewer read the gate and the transfer server, and found no way onto the voting thread. No new flood was run.
