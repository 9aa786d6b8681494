# Links stayed silent after a long pause

In run 5092 of [the promise check](runbook-scenes.md), five replicas were paused for 27 s, and links were still silent 5 s after they woke. That run's logs were not kept.
The same pause was played again with `septet-lab up --refresh 40s --delay-ms 25`, with no load and with the network's debug log, on a busy machine. The leases returned after 1.3 s, where three round trips should do.

**The first guess was wrong for that run.** It was commonware's limit of 128 handshakes a second from one subnet, but no handshake was turned away.

**The cause there was the lab's delay proxy.** It had four threads for each connection. The calls that had piled up at the paused sites all closed within 0.1 s, about 320 of them.
For the next 0.9 s the proxy carried old connections and hardly any new ones, even to sites that had never been paused. Two rounds of calls timed out meanwhile.
With threads that are reused, and the changes below, the leases returned after 0.28 s, in one run. The two were not measured apart. The proxy has since been rewritten with no threads for each connection.

**The guess did name a real fault.** The wardens had started three candidates during the pause. Peers refuse a candidate until the log has its ticket, so each called every peer 42 times a second.
That makes 126 handshakes, and a fourth candidate would have gone over the limit. Sites in one subnet also shared that limit, so one of them could use it up for all.

- An incarnation that its own log does not name now waits for a second after a failed handshake, or until the log names it.
- Only the limit for each address is left. The peer ports limit strangers by themselves.

Not to dial at all until it is named would be simpler. But a candidate whose ticket is final and unsealed learns of it only over its links.

The 5 s themselves were not reproduced, so these causes are likely and not proven for run 5092.
