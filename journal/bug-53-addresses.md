# Bug 53: a wrong address, a firewall, a cold recovery of all, or a longer route

All four parts are open. They were found [by playing an operator's mistakes](operators-mistakes.md) and by the warden's model, and none loses data.

- **A site that calls from another address than its card's** can neither catch up nor recover, because the transfer ports know a site only by that address. We weighed binding each call to the card's address. That does nothing behind
  a gateway, and a replica that may bind can take every local port, [as one once did](blind-scouts.md). The cure is for a caller to prove its site by a key, which a scout and a candidate do not have yet.
  `known_bug_53_a_site_that_calls_from_another_address_than_its_cards_is_turned_away` shows it.
- **A firewall that refuses one peer port** looks to `site check` like a port on which nothing listens, as two of the four always are. This was not reached.
  `known_bug_53_a_port_that_a_firewall_refuses_passes_the_check` shows it.
- **A cold recovery of all sites while all have an old mark** never settles. This was not reached.
  `known_bug_53_a_cold_recovery_of_all_sites_with_old_marks_never_settles` shows it.
- **The delays in the genesis cannot change**, so a longer route costs the leases. An order for that would be a new feature. This was not reached.
  `known_bug_53_no_site_holds_a_lease_once_a_route_has_outgrown_the_genesis` shows it.
