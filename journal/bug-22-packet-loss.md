# Bug 22: packet loss between continents cost the sites their leases

**Partly fixed.** The sites keep their leases and go on answering. Under load on such links, updates are still late.

## How it showed

With 1% packet loss on the map of `deploy/world.csv`, updates took 2.5 s with BBR and [43 s with CUBIC](congestion-control.md). With CUBIC all
sites also lost their leases, and up to 82% of a site's queries had no answer within 2 s. In the simulator,
`septet-lab sim --seed 1 --measure --delay-ms 100 --loss 1 --updates 20 --seconds 20` failed with 2,444 ms.

## The cause

Each link was one TCP connection. A loss-based TCP carries about 100 kB a second on such a path, which is less than the blocks, updates and signature
shares of 300 updates a second. Lease messages and votes waited behind those. Every lost packet of a block also held them up for a round trip or two.

## The fix

Each link now has two connections to the same port (`link_pair.rs`). Votes, certificates and leases have one to themselves. The other carries
blocks, gossip and signing, and a heartbeat every 50 ms, so that the watchdog can tell when it has stalled.

On that connection, gossip now goes last. It had filled the link, so that no block and no signature got through.

Priorities alone would not have done: a block of 2 MB is one message, and what the kernel has taken cannot be overtaken.

## The tests

Both are in `crates/lab/tests/main/latency.rs`. Their scenes, played with `septet-lab sim` of `91a8ce8`, fail their assertions.

| | Before | After |
|---|--:|--:|
| `sites_keep_their_leases_while_blocks_fill_thin_and_lossy_links`: answers marked or refused | 2,028 of 2,416 | 88 of 2,350, none for a name that no update changes |
| Updates that were saved in that scene, of 1,800 | 6 | All, the slowest in 5.8 s |
| The first reproducer: the slowest update, [by luck](#what-is-still-open) | 2,444 ms | 1,720 ms |

The first gives each connection 80 kB a second, as the simulator has no congestion control. CUBIC itself was not run again, since the kernel at hand
refuses it in a network namespace.

## What is still open

When a connection carries less than the load needs, updates are late for as long as that lasts:
`known_bug_22_updates_are_late_on_thin_and_lossy_links`. A query that waits for one of them can then run out of time and be refused. No order of sending can mend that. It would take fewer bytes for each update, or more
connections for each link, and neither was tried. BBR does not slow down for such losses, so [deploy.md](../docs/deploy.md) advises it.

A light load can be late too, when every honest vote is needed: each lost packet can then cost a view. With 1% loss beside two sites that `withhold`, the slowest update took 2.2 to 2.5 s at 100 ms one way,
and 1.6 to 2.1 s at 80 ms. `updates_are_on_time_with_one_percent_loss_beside_two_hostile_sites` shows it, and so do some [rough seeds](rough-seeds.md). Longer timeouts would give hostile leaders the same time.

**The first reproducer is not cured.** Its test passed only by the luck of its seed, and failed when the format's number moved the schedule. The slowest updates of seeds 1 to 6 take 1.9, 2.2, 1.7, 2.1, 1.7 and 2.2 s at 53f28cc,
and 2.3, 1.8, 2.1, 2.6, 2.1 and 1.9 s at 5326ad1. A site that gets a block late times out and casts no vote to finalize it. With three such sites the view is not finalized, and in seed 1 sites timed out in four views in a row.
No further cure was tried. The test is now `with_one_percent_loss_a_light_load_is_saved_in_time`, which still requires that no answer is marked and every update is saved.

## The cost

The link protocol has changed: a caller sends one byte before the handshake, so old and new replicas make no link. A replica has twice as many connections
to its peers, and sends each 20 more messages a second. No port has changed.

## An attempt to break it

An independent reviewer looked at all that still took a link for one connection, and found two bugs, both now fixed. Simplex cut off only one of the two ([bug 61](bug-61-flooders.md)), and so did the budget
([bug 73](bug-73-backlog-on-two-connections.md)). The shared budget and the watchdog's shared patience held, by reading. Nothing queues the heartbeats, so a peer cannot park memory in their lane.
The open part is worse under attack: on the thin links of its test, two leaders that `withhold` or `misdate` kept updates waiting for over 10 s, where the simulator stops.

The test of the NSEC3 neighbour failed after this fix, and was itself wrong. In its 4 s it passed or failed by chance: seeds 1 to 5 give 0, 0, 11, 0 and 13 thousandths at `91a8ce8`, and 0, 13, 0, 23 and 0
after the fix, for a limit of 10. Its first successor ran for 15 s, but at a quarter of the load. It now runs for 15 s at the former 20 updates a second, with the same limits.
