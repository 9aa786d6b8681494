# Bug 53: a wrong address, a firewall, a cold recovery of all, or a longer route

Its four parts were found [by playing an operator's mistakes](operators-mistakes.md) and by the warden's model, and none loses data.

- **A site that calls from another address than its card's** can neither catch up nor recover, because the transfer ports know a site only by that address. We weighed binding each call to the card's address. That does nothing behind
  a gateway, and a replica that may bind can take every local port, [as one once did](blind-scouts.md). The cure is for a caller to prove its site by a key, which a scout and a candidate do not have yet.
  `known_bug_53_a_site_that_calls_from_another_address_than_its_cards_is_turned_away` shows it.
- **A firewall that refuses a peer port: fixed for the ports in use.** To `site check` it looked like a port on which nothing listens, as two of the four always are. But an incarnation opens its transfer port before its link port, and a site that runs has one link port
  open once it has the zone. So the check now names a transfer port that refuses beside an open link port, and a site that answers anywhere and refuses at both link ports. warden: `a_port_that_a_firewall_refuses_is_named` failed as a known bug at `53f28cc`.
  The cost is a warning about a peer that is still loading, which says so. A firewall that rejects only the two idle ports sends exactly what a sound site sends, so no probe can find it before a recovery uses them. The warden would have to listen there,
  which was not tried. `known_bug_53_idle_ports_that_a_firewall_refuses_pass_the_check` shows it.
- **A cold recovery of all sites while all have an old mark: fixed.** The incarnation in force was parked for a cold candidate, which no peer could help, and so no process ever read the newest roster. When such a candidate is overdue and has no source, it now reads the disk
  once, shows the roster, and is deleted without a ticket. The warden then runs the incarnation in force, and begins another cold candidate. warden: `a_cold_recovery_of_all_sites_with_old_marks_reads_the_newest_version` failed as a known bug at `53f28cc`.
  The model no longer leaves the case out, and finds the mutant `stays-cold`. The cost is one more load of the zone in such a recovery.
- **The delays in the genesis cannot change**, so a longer route costs the leases. An order for that would be a new feature. This was not reached.
  `known_bug_53_no_site_holds_a_lease_once_a_route_has_outgrown_the_genesis` shows it.
