# A silent link is replaced by a spare, directly or through a third site

**The problem.** Three bugs had one root: a new connection was begun only once the old one had been given up.
Giving up takes three round trips, and twice as long after each time ([2003](bug-2003-flapping-link.md)). A new connection takes three more ([58](bug-58-refusals-beside-two-hostile-sites.md)), or six through a relay.
And a relay was to be had only while exactly five sites were linked ([1100](bug-1100-saved-and-never-sealed.md)), since nobody knew who hears whom.

**The rule** (`replica/src/net/routes.rs`). With each renewal of leases, a replica reports for how long each of its connections has been silent.
After 110 ms of silence in either direction, while a third site hears both ends, the caller dials a spare connection. If both connections of the link are silent, it also dials through the three best relays.
A spare takes over only if the old connection is still silent after two round trips more, which is 250 ms at least. A needless spare loses no message, so nothing needs to back off.

That replaced the counting of linked sites at the caller and at the relay, and the relay's lingering.

| Option | Verdict |
|---|---|
| Ask for a relay after the watchdog's shortest patience | It mends 2003 alone. On the longest link, 58 needs a second more |
| Relay only while seals are overdue | That is known after 1.2 s on the map, of the 1.6 s that a query may wait |
| Signed messages that any site passes on | The fastest, but it needs its own defence against replay, across restarts too |
| Spares for all links at all times | 126 tunnels for seven sites, since one of three relays must be honest |
| Return to the direct route only after it has worked for some seconds | A hostile relay could then slow a sound link. Instead a direct call always wins, and relayed spares stand ready for 30 s |
| Drop the watchdog's doubling | Kept. It closes the links of a peer that nobody hears, which may only be short of processor time |

Only the rule above was built.

**A wrong guess.** We expected a sooner connection to be enough. With it, a single stall at 25 ms got queries refused, where the old code had refused none.
A signer repeats a batch on request at most once in 125 ms. Its last repetition had just gone into the stalled connection, so it ignored the request on the new one, and the next came 500 ms later.
That limit now begins anew with each link. A signer also repeats by itself, on a new link, all that is not yet sealed.

**Measured** in the simulator, with sites 4 and 5 connected and signing nothing, at 40 updates a second.

| Fault | Before | Now |
|---|---|---|
| Frankfurt to Dallas stalls | A query waits for 600 ms or more | 491 ms |
| Sydney to Sao Paulo stalls | Queries are refused for about a second | None is refused |
| That link is cut | Changed names are refused until it is mended | None is refused, and the longest waits 1,234 ms |
| At 25 ms, a link is cut | The same | None is refused, and the longest waits 395 ms |
| At 25 ms, a link stalls four times | 473 of 2,484 queries are refused | None |

**Costs.**
- Each renewal has about 80 bytes more for each peer, in the same packet.
- A lost packet on a long link often causes a TCP connection that is never used.
- Two hostile sites can make an honest one relay their bytes at any time, at up to 16 MB and 4,096 pieces a second from each.
- Protocol 10 has the reports, so an earlier build of it takes them for oversized messages.

**What remains.** The first relayed connection takes six round trips. We cut eight of the map's links beside two dead sites, and every update kept the 2 s. Two cuts got queries refused, the worse one 92 within half a second.
`known_bug_1100_a_long_link_that_is_cut_beside_two_dead_sites_is_relayed_in_time` plays it. Spares that stand ready for all links while two sites are down have not been tried.

A hostile relay that wins the race can pass the bytes on slowly, without ever being silent (bug 2150). It keeps the link until the direct route is back. One that drops them is passed over after one more stall.
A direct route that completes handshakes and then stalls, as at a wrong MTU, is dialled again and again, and never relayed.
