# Bug 45: a stranger stopped a guard's updates, locked its TCP port, or took its descriptors

**How it showed.** Forty forged updates a second stopped all that a guard relayed. 128 idle connections locked its TCP port, and silent ones at its metrics port took all descriptors.

**Cause.** All relayed updates shared one connection to each site, which rests after each forgery. The DNS port stopped accepting when it was full, and the metrics port had no bound.

**Fix.** Both ports have the replicas' listener, which closes the idlest connection of the address that has the most. Each connection can always have one message worked on, and more share a bounded room.
Addresses take turns at having an update relayed, TCP apart from UDP. An address whose update proves genuine gets connections of its own, on which it can hold up only itself.

The guard cannot check a SIG(0), so it tells senders apart by address alone. Forgeries still hold up updates from their own address, and over UDP from any address that they invent, as they do at a site.
A stranger with very many addresses delays the first update of an address that the guard does not yet know.

**Tests.** client: `idle_connections_neither_lock_the_port_nor_displace_another_address` and `forgeries_do_not_hold_up_the_updates_of_another_address`. Both failed before the fix.
septet: `silent_connections_at_a_guards_metrics_port_take_no_descriptors_from_its_clients`, which fails with the old program.

**Reproducers.** `guard-relay.py` and `guard-forgeries.py` had all 4 and all 30 updates saved in time. `guard-connections.py` had all 33 queries answered, and `guard-metrics.py` all 70 queries and updates.

**Cost.** An address has one update relayed at a time until one has proved genuine. A guard keeps up to 19 connections to each site for relaying, where it kept one.

## An attempt to break it

An independent reviewer replayed one genuine update from 16 addresses. They took all the connections of their own, so a registrar had only one update relayed at a time. Over UDP those addresses can be invented,
so UDP now gets eight of the 16 at most. `replays_from_invented_addresses_leave_room_for_a_registrar_on_tcp` fails without that.

Two parts are open: `known_bug_45_replays_from_16_true_addresses_take_a_guards_connections` and `known_bug_45_forgeries_hold_up_the_updates_of_their_own_address`.
Both need a guard that can check a SIG(0), and so proofs of the registrars' keys. That was not tried.
