# Bug 53: a wrong address, a firewall, a cold recovery of all, or a longer route

Its four parts were found [by playing an operator's mistakes](operators-mistakes.md) and by the warden's model, and none loses data.

- **A site that calls from another address than its card's: fixed.** It could neither catch up nor recover, because the transfer ports knew a site only by that address. Binding each call to the card's address does nothing behind a gateway,
  and a scout or a candidate has no key to prove. So the source now calls back (`sync/gateways.rs`). It tells a stranger the address that it sees, the caller claims to be some incarnation, and the source asks that incarnation, at the address on its card,
  what it was told. That address then has a ration while it is named. The first version of this had bugs [114](bug-114-anothers-gateway.md) and [115](bug-115-strangers-at-a-transfer-port.md). A replica that is still loading answers that one question. A scout listens nowhere, and needs only the newest seal and the zone's size, which anyone now gets.
  `a_site_that_calls_from_another_address_than_its_cards_is_served` failed as a known bug before, and `a_stranger_gains_nothing_by_a_claim_…` attacks the fix. A quarter of the [rough seeds](rough-seeds.md) put sites behind gateways. No real gateway was tried.
  The cost is two new requests, and six more round trips when such a site calls after a pause of 20 s. A gateway must keep to one address for each peer. Neither the commands that copy the zone by hand nor a process that only stands in can claim, and `site check` still refuses a wrong route.
- **A firewall that refuses a peer port: fixed for the ports in use.** To `site check` it looked like a port on which nothing listens, as two of the four always are. But an incarnation opens its transfer port before its link port, and a site that runs has one link port
  open once it has the zone. So the check now names a transfer port that refuses beside an open link port, and a site that answers anywhere and refuses at both link ports. warden: `a_port_that_a_firewall_refuses_is_named` failed as a known bug at `53f28cc`.
  The cost is a warning about a peer that is still loading, which says so. A plain `reject` sends an ICMP error, which the check now reads from the socket's queue of errors, so it names all four ports, also at a site that does not run.
  septet: `site_check_names_the_idle_ports_that_a_firewall_rejects` uses nftables. The program of `53f28cc` gave no warning in that scene.
  Only a rule that rejects the two idle ports *with a reset* sends exactly what a sound site sends. The warden would have to listen there, which was not tried, since every peer would then meet a port that accepts and does not answer.
  Scouts now rely on the refusal too: it is how they know that a site's replica [is kept down](bug-1015-stalls-on-small-disks.md). And no listener helps before the founding, when the check is first run.
  We compared the packets: nftables' `reject with tcp reset` and a closed port of Linux sent the same 40 bytes, but for the ports, the acknowledged number and the checksum. The TTL, the IP identifier, the flags and the window were equal. So no attempt to connect can tell them apart.
  `known_bug_53_idle_ports_that_a_firewall_resets_pass_the_check` shows it.
- **A cold recovery of all sites while all have an old mark: fixed.** The incarnation in force was parked for a cold candidate, which no peer could help, and so no process ever read the newest roster. When such a candidate is overdue and has no source, it now reads the disk
  once, shows the roster, and is deleted without a ticket. The warden then runs the incarnation in force, and begins another cold candidate. warden: `a_cold_recovery_of_all_sites_with_old_marks_reads_the_newest_version` failed as a known bug at `53f28cc`.
  The model no longer leaves the case out, and finds the mutant `stays-cold`. Until then no site votes, which is a refresh period. The cost is one more load of the zone in such a recovery.
- **A route that has outgrown the genesis: fixed up to a round trip of 390 ms at the default table.** A lease's length followed from the genesis alone, so each grant had expired when it arrived, and every query waited for a round trip. A replica now stretches its leases by as much as
  the median round trips to three sites exceed the table, and by 340 ms at most (`round_trips.rs`). One of the three is honest. Its queries may then wait [longer too](bug-117-longer-wait.md). A grantor keeps each promise for the length that it has said, so only a restart could forget a long grant,
  and a restarted replica now waits out the longest that there can be. That is the cost: it releases 350 ms later. `sites_hold_leases_once_their_routes_have_outgrown_the_genesis` takes the routes from 25 to 160 ms in the simulator, and succeeds a unit test
  that failed as a known bug. It fails without the stretch. In `no_answer_is_stale_with_stretched_leases` the attacker chooses every replica's stretch at each moment. That test and
  `a_restarted_replica_waits_out_the_longest_grant_of_its_last_run` both fail if a restarted replica waits only for an unstretched lease. Pledges are not stretched, so in an outage on such routes each query waits for one.
  A machine that is [frozen with its clock](bug-25-frozen-with-its-clock.md) wakes with the longer lease, and a stretch outlasts its cause by up to 2.5 s.
  One or two sites whose routes alone have grown cannot be told from hostile ones, and get no longer leases. The table itself still cannot be changed, which would be a new order.
