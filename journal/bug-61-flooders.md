# Bug 61: a flooder that Simplex had cut off went on flooding

## How it showed

In the scenario `flooders-light` of the promise check, 595 of 2,208 updates took over 2 s at `93d0ff2`, against 6 of 2,236 at `91a8ce8`.
Both runs had busy cores.

## The cause

A flooder's junk for the next epoch is found out when that epoch begins, and Simplex then cuts its link for 10 s. With routine handovers that keeps it away most of the time.
Since [bug 22](bug-22-packet-loss.md) a link has two connections, and Simplex cut only the one for votes. Junk blocks, gossip and signing packets went on coming
over the other. That is about half of the flood's messages, so it was also less likely to exceed its budget and be shunned.

Worse was possible. A peer can send any lane on either connection, so forged certificates on the bulk connection would have been verified on the voting thread
without end. That follows from the code, and was not played.

## The fix

There is now one way to cut a peer off, `LinkBlocker`, and it cuts both connections. Simplex and the lanes both use it.

## The tests

`a_peer_that_simplex_cuts_off_is_not_heard_on_its_bulk_connection_either` in `links.rs` makes a real link between two sites. It fails without the fix.

The scenario's own figures are not confirmed by that. It could be run again only on cores that were too busy, where two flooders make updates late with and without the fix, and at `91a8ce8` too.
In the least disturbed comparison, one run each of 40 s with the same two flooders, the slowest update took 3.3 s with the fix, 5.0 s without it, and 3.2 s at `91a8ce8`.
At 25 ms between sites, 40 updates a second take 1.9 cores with no attacker at all, against 1.7 at `91a8ce8`. The rations of bugs 13 to 15 were suspected first. In the simulator they make no difference
to this attack, and they cannot hide a flood from the budget, which counts before them.

## The cost

None. No format or protocol has changed.
