# Bug 45: a stranger stopped a guard's updates, locked its TCP port, or took its descriptors

**How it showed.** Forty forged updates a second stopped all that a guard relayed. 128 idle connections locked its TCP port, and silent ones at its metrics port took all descriptors.

**Cause.** All relayed updates shared one connection to each site, which rests after each forgery. The DNS port stopped accepting when it was full, and the metrics port had no bound.

**Fix.** Both ports have the replicas' listener, which closes the idlest connection of the address that has the most. Each connection can always have one message worked on, and more share a bounded room.

The guard checks each SIG(0) against the keys that f + 1 sites list at `/keys`. A genuine update goes on connections that carry no forgery, whatever address it comes from. Only its first copy counts
as the registrar's, so replays cost the registrar nothing. The keys decide only who waits for whom: all else is relayed too, and every verdict is the sites'.
There addresses take turns, TCP apart from UDP, and one whose update proves genuine gets connections of its own.

Turns by address alone were tried first. A reviewer then took all those connections by replaying one update from 16 addresses, and forgeries still held up the address that they bore.

**Tests.** client: `idle_connections_neither_lock_the_port_nor_displace_another_address`, `forgeries_do_not_hold_up_the_updates_of_another_address`,
`replays_from_invented_addresses_leave_room_for_a_registrar_on_tcp`, `replays_from_16_true_addresses_leave_room_for_a_registrar` and `forgeries_do_not_hold_up_the_updates_of_their_own_address`.
All failed before their fix. In the last two, two sites list a forger's key. septet: `silent_connections_at_a_guards_metrics_port_take_no_descriptors_from_its_clients`, which fails with the old program.

**Reproducers.** `guard-relay.py` and `guard-forgeries.py` had all 4 and all 30 updates saved in time. `guard-connections.py` had all 33 queries answered, and `guard-metrics.py` all 70 queries and updates.

**Cost.** A guard checks one signature for each update that it relays, and keeps up to 36 connections to each site for relaying, where it kept one. The sites show anyone the registrars' public keys, without their names.
Until a guard has a registrar's key, which takes the HTTP ports of three sites and up to 13 s after a change, that registrar has only the protection of its address.

**What is left.** A guard that cannot reach those ports never has the keys: `known_bug_45_without_the_registrars_keys_forgeries_hold_up_their_own_address`. Showing the keys at the DNS port would end that, and was not tried.
And when the TCP port is full, a client loses a connection if its address has as many as any other. A stranger needs the client's own address for that, or more addresses than a worker has places: 1,625 with four workers and 10,000 descriptors.
`known_bug_45_idle_connections_displace_one_of_their_own_address` shows the first.

An attempt to break this fix found [bug 148](bug-148-updates-take-a-guards-room.md) and [bug 163](bug-163-guard-keeps-a-removed-key.md).
