# Each attack that was tried, and its test

[docs/attacks.md](../docs/attacks.md) groups the attacks by their defence. This file keeps the single attacks, as they stood at release 0.3.0.
Tests without a crate are in `crates/lab/tests/main/hostile/`.

## Ordering

| Attack | Defence | Test |
|---|---|---|
| `silent`: keeps its connections and says nothing | Five sites are a quorum for every step. A leader that has fallen silent is not waited for. | `silent_sites_are_not_waited_for` |
| `slow-leader`: proposes just within the deadlines, also after behaving well until it is off the bench | Sites complain of a chair that is often late. Three complaints depose it, and it is benched for twice as long each time. | `slow_leaders_lose_their_turns_and_again_after_probation` |
| `withhold`: names a block and keeps it from some or all | A block is on three honest disks before it is final, and they forward it to the rest. A chair whose block is not final in time is deposed. | `leaders_that_withhold_blocks_lose_their_turns` |
| `revoke`: proposes a block, and then votes to nullify that view | Voters take no notice of that. | `leaders_that_revoke_their_blocks_achieve_nothing` |
| Two slow leaders end an epoch, to be the first of the next | A failed chair, and a deputy that ends an epoch, come late in the next. | ledger: `among_equals_the_chair_keeps_its_seat_...` |
| `censor`: proposes empty blocks | Every site passes each update to the chair, and quits the term if it is not final in time. | `censors_lose_their_turns` |
| `hasty-censor`: the same, without idling first | The same. | `hasty_censors_keep_no_update_out` |
| `starve`: hides updates behind a forgery in blocks that are notarized and not yet executed | Execution skips a forgery and goes on, so every genuine update in a block that wins votes gets an outcome. | `updates_that_are_hidden_behind_a_forgery_are_saved`; lab: `updates_hidden_behind_a_forgery_are_saved_in_time_...` |
| `grind`: names a block, sends it late or never, and helps with nothing | That misses a deadline and ends its term, and no update waits through more than two such terms. | `leaders_that_drag_out_every_view_...`; lab: `two_hostile_leaders_in_a_row_keep_no_update_beyond_the_bound` |
| `stuff`: fills its blocks with a colluding registrar's costly updates | Voters refuse a block in which one signer's updates [cost](fairness.md) more than 160 ms of a core, and give no vote while its leader would have over 700 ms unsealed. Both grow with the distance. The block after it still has room for every registrar's share. | `leaders_that_stuff_their_blocks_...`; replica: `a_voter_refuses_a_block_beyond_any_limit`, `after_hostile_turns_one_block_takes_...` |
| `frame`: complains of an honest chair, votes to nullify its views, and tells it nothing | It takes three sites to depose a chair, and its deadlines allow for two that abstain. | `honest_leaders_cannot_be_framed` |
| `equivocate`: two blocks for one height, and votes for both | Two quorums share an honest site. Only finalized blocks are signed. | `two_blocks_for_one_height_make_one_history` |
| Votes for every block and to finalize none, while a third site is cut off, until all honest sites are out of descriptors | All views share one file. After 96 blocks each term has only one, and after 128 terms it must be small. Each chair's term has [a pause](unfinalized-views.md), which later grows until the third site returns. | lab: `views_that_are_never_finalized_slow_down_...` |
| Twins: one site's keys in two processes | Every quorum counts sites. | `twins_of_one_site_are_one_voice` |
| `false-time`: block dates in the past or future, and false uptimes in blocks and reports | Nobody votes for a date more than 10 s from its own clock (20 s, if it is 1 ms after its parent). The steady time is one that three sites' uptimes have reached. | `false_block_times_move_the_clock_by_seconds_at_most` |
| `forge-updates`: updates that no registrar signed, one or a block full, with real ones hidden behind them | Every replica checks each signature, and execution skips a forgery. A forged copy has another fingerprint than the real update. Voters check a sample of the signatures that are new to them, and refuse a block in which most are forged. | `forged_updates_take_no_effect_and_hide_no_real_one`; replica: `a_voter_lets_a_few_forgeries_pass_and_not_hundreds` |
| `replay`, as leader: old updates proposed again | An outcome is remembered until the update's signature expires. After that its registrar's replay floor keeps it out, even if the date goes back. | `forged_referrals_and_replays_never_match_three_sites` |

## The key, and recovery

| Attack | Defence | Test |
|---|---|---|
| `bad-shares`: wrong nonce points and shares, different for each recipient | Round 1 needs five points on one polynomial, and round 2 three verified shares. Liars are named, and tried last. | `bad_shares_are_named_and_spoil_no_signature` |
| `one-position`: one lie in a batch | A row is checked as a whole, with secret random weights. | `a_lie_in_one_position_of_a_batch_is_named` |
| `torsion`: points of small order | The cofactor is cleared after interpolating. | `torsion_in_nonce_points_spoils_no_signature`; threshold: `rule_1_...` |
| `uncommitted`: both rounds for data that is in no block | A replica signs only what it derived from a finalized block, and a packet's tag covers all messages of its batch. | `rounds_on_uncommitted_data_are_ignored`; threshold: `rule_2_...`, `rule_6_...` |
| `bad-dealing`: one bad ciphertext, or torsion points that cancel, acknowledged by the accomplice | Points are checked on the log. Each recipient encrypts again for all, and a dealing needs five acknowledgments. | `bad_dealings_leave_no_honest_site_without_its_share` |
| `forge-notices`: forged tickets, decoys that carry a real notice's signature, and real tickets without end | A ticket needs the warden's key. A notice is known by all its bytes. A resharing takes in all waiting tickets, and none restarts it. | `forged_and_endless_tickets_put_off_no_recovery` |
| A hostile warden copies the identity from another site's ticket | The candidate signs which site it is for. | ledger: `a_hostile_warden_cannot_claim_another_sites_candidate` |
| `bad-chunks`: wrong, short or stalled chunks, and steps stuffed with junk. `drip`: true chunks, quickly and then just in time | All is checked against a seal. A wrong or slow source loses its work, and one that forges a step is not asked for 10 s. A transfer port proves no key, so its site is only suspected, and not called a liar. | `bad_chunks_and_steps_are_named_and_spoil_no_recovery` |
| Moving from site to site, and keeping all secrets | Every recovery deals new shares, nonce seeds and link keys. The old are overwritten. | lab: `an_attacker_who_moves_from_site_to_site_never_gets_the_key`; threshold: `rule_5_...` |
| Reading a replica's memory, for secrets that it has erased | Secrets come straight from the kernel's generator, have one place on the heap, and are cleaned off the stack and the vector registers. They are gone 10 s after their files at the latest. | lab: `what_a_replica_has_erased_is_gone_from_its_memory` |
| Keeping the dealings of an abandoned resharing, to open them with keys stolen in two periods | A one-time key serves one resharing, finished or not. The next three are logged in advance. | ledger: `an_abandoned_resharing_uses_up_its_keys`; lab: `the_dealings_of_an_abandoned_resharing_open_to_no_later_theft` |
| Collecting five identities of one roster, to finalize false blocks for a site that is cut off | Votes are signed with a key of one key period, which is erased with the share. | lab: `five_identities_stolen_in_turn_finalize_nothing_for_a_site_that_is_cut_off` |
| False blocks all the same, to make that site deal, acknowledge, or go on trusting its roster | It deals only in a sealed resharing, its acknowledgment names the dealing's digest, and only a seal prolongs its trust. | lab: `a_site_that_is_shown_false_finalizations_deals_no_share`; ledger: `an_acknowledgment_counts_only_for_...`; replica: `a_false_block_with_the_nonce_does_not_make_an_old_seal_recent` |
| A bit that flips between the rounds, which would give two passive sites the key | Each share is calculated twice, from separate copies, and the messages are compared with round 1's. A difference ends the process. | threshold: `no_share_is_sent_after_...` |
| Brief use of a site key, to sign tickets for all time or use the numbers up | A ticket carries a seal, and is void once its site's incarnation has changed since. Its number has a bound, and its site a rate limit. The warden reports `foreign-ticket`. | lab: `a_stolen_site_key_gives_one_incarnation_and_raises_an_alarm`, `tickets_that_a_thief_has_signed_in_advance_...`; ledger: `whatever_a_thief_has_signed_it_has_lost_the_site_after_two_turns` |
| Copying the site key, or reaching its token from a replica | The key can be made in a PKCS#11 token. Only a short-lived child of the warden loads the token's library and reads the PIN. | lab: `operators/token.rs` |
| Keeping a robbed candidate's ticket until its machine is ordered a second time | A ticket is void if its seal is older than its machine's order. | ledger: `a_ticket_from_before_its_machines_order_...`, `a_site_does_not_move_back_...` |
| Collecting five founding identities, one after another, to vouch for another zone key | The founders sign the charter with their voting keys of the first key period. A site also keeps the key that it first learned, in `zone.key`. | lab: `an_attacker_who_moves_...`, `a_site_keeps_the_zone_key_and_believes_no_charter_for_another`; ledger: `all_founding_keys_together_cannot_change_a_key_that_is_known` |
| Collecting three identities of one roster, to make up a receipt or to speak to a guard | Both take three voting keys of one key period. A TLS connection ends with its key. | lab: `an_attacker_who_moves_...`; server: `a_tls_connection_ends_with_its_key`; client: `a_query_waits_while_all_sites_change_their_keys` |
| Answering at the sites' HTTP ports, to put another key into `cluster.json` and the DS | `septet cluster-file` takes the key from the charter. | septet: `whoever_answers_at_the_sites_addresses_cannot_name_the_zone_key` |
| Damaged or swapped secrets, which would make an honest site a third liar | They are checked against the log at every load. | threshold: `rule_3_...`; replica: `damaged_summands_are_refused_at_every_load` |
| An old replica that will not go | The warden's own clock starts a recovery, and the warden ends the process. A replica cannot fork, or pass for dead by having itself traced. | lab: `the_clock_replaces_every_replica_again_and_again_willing_or_not`; septet: `a_replica_reaches_only_its_own_folders` |
| From a replica to the site key or its successor; from a withdrawn site's server to its share | Landlock, and a filter on system calls. | septet: `a_replica_reaches_only_its_own_folders`, `a_withdrawn_sites_server_cannot_read_its_share` |
| Leaving its warden at idle priority, or shared memory behind; taking its successor's ports; killing itself to pass for stopped | Only listed system calls are allowed, some only with listed arguments. Landlock lets it bind no TCP port. | septet: `a_replica_makes_no_call_that_outlasts_it_or_feigns_an_operator` |
| Leaving a connection that an accomplice keeps alive, so that no later incarnation or warden can bind its port | Its ports are bound before it is confined, and it cannot clear `SO_REUSEADDR`, as root not by `TCP_REPAIR` either. | septet: `a_replica_binds_no_port_and_leaves_no_connection_...` |
| Leaving a connection whose close waits for an accomplice, so that its warden hangs | It cannot set `SO_LINGER` or `TCP_ULP`. | septet: `a_connection_that_a_replica_leaves_in_its_hatch_...` |
| Sleeping with the lock of its UDP socket, so that its warden hangs at the handover | The warden kills whoever holds its calls up for 5 s. | septet: `a_replica_that_keeps_its_socket_locked_...`, `a_candidate_that_keeps_its_socket_locked_...` |
| Leaving folders that are very deep or cannot be listed | The warden removes them without recursion, and sets their modes first. | warden: `folders_of_any_depth_are_removed`, `an_ordinary_user_removes_folders_of_any_mode` |
| Leaving so many files that their removal takes hours | Each incarnation's folders are removed on threads of their own, and only 256 files are overwritten. | warden: `a_folder_that_takes_long_to_remove_...`, `only_so_many_files_...` |
| Leaving terabytes of holes for its successor to read | A warm candidate that is overdue gives way to a cold one. | warden: `a_warm_candidate_that_never_loads_...` |
| Changing a segment that its successor has verified, or ending the successor by breaking its lease | Only the warden writes segments, and each incarnation can remove only its own links. The successor locks a segment before it checks it. | warden: `a_replica_can_neither_change_nor_take_away_...` |
| Leaving segments with bytes of its own choice, or very many false ones | A segment has one layout, and a seal that covers all of it. Listed segments cannot overlap, and few false ones are read. | follower: `no_byte_of_a_segment_is_free_...` |
| Filling the disk from its own folder, also after each restart | The warden keeps it down, and gives a reserve up to the candidate. Nothing is deleted early. | septet: `a_replica_that_takes_every_byte_and_inode_...`, `a_replica_that_fills_the_disk_again_...` |
| Spinning in real time, so that its warden gets no core | It cannot raise its priority, even as root. | septet: `a_replica_cannot_put_its_threads_ahead_...` |
| Taking all memory, threads or ports; pushing the warden's lines out of the log | It has limits that it cannot change. If candidates still fail, it is kept down until one has taken over. | septet: `a_replica_has_bounds_on_...`; warden: `a_replica_that_starves_its_candidates_...` |
| Reporting a foreign ticket that does not exist, so that operators replace the site | Without a sealed roster that shows it, the alarm ends with the next handover. | septet: `a_false_alarm_ends_with_...` |
| Filling its pipe with reports before it ends, and steering its process id to the next candidate or scout | A report bears the number of its run, which is never used again, and a pipe is closed when its process is gone. | septet: `the_pipe_of_a_dead_replica_...` |
| Answering the scout in other sites' names, with a size that puts the recovery's time limit off for ever | A size counts only if three sites of one key period have signed it. | septet: `a_size_counts_only_if_...` |
| Lying about the roster: a candidate says that it is in force, or out of range, so that the true incarnation is ended or erased | The warden believes only a roster with a Merkle path to a seal. An old one deletes nothing that is needed, since a machine's numbers only rise and its site key is in force only once. | septet: `a_candidate_that_claims_to_be_in_force_...`; warden: `an_old_roster_in_which_...`, `a_liar_cannot_...` |
| Files that break into a replica or a candidate again at each restart, so that its recovery seems to lack a quorum | A [scout](scouts.md) that reads no file sees the log move. The candidate is parked for a clean one, and the replica is kept down. | septet: `a_replica_and_its_candidate_that_are_broken_into_...`; warden: `a_replica_that_makes_its_candidates_hang_...` |
| Taking all of its site's connections at the peers' transfer ports, so that neither its candidate nor the scout reaches one | A connection that is a second old gives way to a newcomer. A caller that finds no place is [told the newest seal](crowded-ports.md) all the same. | septet: `a_replica_that_takes_its_sites_places_...`; replica: `sync::server::tests` |
| Taking all cores or threads, so that the scout hears nobody; also keeping the first seal from its warden, so that each turn is called off | The replicas are [paused](blind-scouts.md) while such a scout asks again. It has threads that they cannot take, and only its word calls a turn off. | septet: `a_replica_that_keeps_its_site_from_hearing_...`; warden: `replicas_leave_threads_for_a_scout_...` |
| Using up the machine's local ports or memory, so that no scout can call anyone | Both processes stay down until a scout has seen the log move or stand still. | warden: `neither_process_runs_until_...`; septet: `a_scout_tells_a_machine_without_local_ports_...` |
| Locking the site's token on the network with wrong PINs | A replica of such a site can call only its peers' TCP ports. | warden: `a_replica_cannot_call_a_token_on_the_network` |
| Listening without a port, until its connections keep every local port, also when it has ended | It can listen only on the two sockets that were bound for it. | septet: `a_replica_listens_only_on_...` |
| Taking the reserve on the disk after a suspension that found no quorum | The warden takes it back before the replica runs again, and leaves the room that was free before. | septet: `a_replica_that_returns_from_a_suspension_...` |
| Forging its folder's stamp, so that a restarted warden takes its files for a backup | The warden marks its own folders with an extended attribute, which no replica can set. | septet: `a_forged_stamp_does_not_keep_...` |
| A candidate that gets a ticket, and fills the room that it was given from the reserve | The reserve has a share for each of three candidates. | septet: `a_candidate_that_fills_its_share_...`; warden: `each_candidate_that_stays_on_the_disk_...` |
| Having the kernel kill it for lack of memory, to pass for stopped under `--no-restart` | A kill counts as an operator's only if the kernel has counted none of its own. | septet: `a_replica_that_is_killed_for_lack_of_memory_...` |
| Splitting its successor's UDP sockets into groups, so that one gets all queries | It cannot set `SO_REUSEPORT`, and the warden checks the group once it has ended. | server: `sockets_that_the_old_replica_has_split_...` |
| `spoil-sockets`: shuts down, filters and redirects its sockets, at site after site | Each incarnation has UDP sockets of its own, and is handed TCP connections but no listener. Of the sockets that it hands back to its warden, only connections to the DNS port reach its successor, for one reply and after it has ended. | lab: `an_attacker_who_spoils_the_sockets_of_site_after_site_leaves_none_silent`; septet: `a_replica_reaches_only_its_own_folders` |
| Two stolen operator keys, with two hostile sites, replace a site or another's key | Such an order also needs three sites' administrators, whose keys are not on the machines. No key has two roles. | ledger: `two_operators_and_two_hostile_sites_get_no_share_and_no_key_trusted`, `no_key_gets_two_roles` |
| Robbing, at any later time, a new machine whose order was cancelled after it had been dealt to | Its candidate erases its keys when it stores the cancellation. | replica: `a_machine_whose_order_is_cancelled_keeps_no_key_to_what_was_dealt_to_it` |
| A hostile warden outbids the machine that is to replace it | Each machine numbers its own incarnations, and the new one's first ticket voids the old one's. | ledger: `a_replaced_wardens_tickets_are_void_even_those_that_wait` |
| Files that a replica left, against `rescue withdraw` | A confined child process parses them. Its parent has the site key, and signs the output unread. | lab: `what_a_replica_left_cannot_lead_a_withdrawal_to_other_files` |
| A crash, to leave a share in a core dump | No process dumps its memory. | septet: `no_process_leaves_its_memory_in_a_core_dump` |

## Answers

| Attack | Defence | Test |
|---|---|---|
| `forge-referral` and `replay`, against a stock resolver | None without a guard, which builds each answer from a proof and names the liars. | `unbound_is_misled_directly_and_never_behind_a_guard` |
| The same, against a client that matches three answers | One of the three is honest. | `forged_referrals_and_replays_never_match_three_sites` |
| `false-ack`: signs that an update is saved, and drops it | It takes three sites' acknowledgments. | `two_false_acknowledgments_save_nothing` |
| Sending a saved update again once it has expired, for a receipt that says "refused" | No site refuses an update for its time, and "expired" makes no valid receipt. | client: `signatures_on_expired_are_no_receipt_for_a_refusal` |
| A registrar registers the owner name of another's NSEC3 record, and serves a false one there | No name may lie at or below a label that has the form of a hash. | ledger: `no_name_can_be_at_or_below_the_owner_of_an_nsec3_record` |
| A registrar's legal but awkward names, such as the longest, which crash NSD | Names end at 253 octets. Knot, NSD, a guard, Unbound and three zone checkers judge the zone after rounds of random updates. | lab: `knot_nsd_a_guard_and_unbound_agree_...` |
| `slow-fence`: takes leases, and seldom says what it has fenced | A grant holds up only versions that its grantor fences later, and lasts a round trip and 110 ms. A holder that is late for over a fifth of the time gets no lease. | `sites_that_fence_late_lose_their_leases`, `a_hostile_holder_keeps_a_version_for_one_lease_however_it_asks` |
| A chair leaves its block notarized and undecided, so that its early fence stays up. Its deputy wastes its view, and both hold their leases | Only queries for that block's names wait, until the other five sites have said that they have not executed it. If one of those is hostile, the next leader is honest, and no site has a lease by the time that its block is final. | lab: `a_block_that_hostile_leaders_leave_undecided_holds_up_only_its_own_names` |
| The moves `fake-early` and `hide-early`: false reports of early fences and releases | A report counts only for a block with its own finalization, and five sites must release it. Without early reports, the ordinary fences release the version. | lab: `lies_about_early_fences_beside_two_blocks_...`; protocol: `every_clause_for_early_fences_is_needed` |
| `false-lease` during a handover, while the site's two incarnations reach different sites | A holder counts only the roster of its newest fence. The old incarnation releases nothing after the handover, and the new one nothing until a quorum has released the handover. | `two_incarnations_that_grant_to_different_sides_make_no_answer_stale`, `every_clause_is_needed` |
| The same when a site moves, so that no warden can end the old incarnation | The new machine waits for that quorum, or until no holder trusts the old roster. | replica: `a_new_machine_releases_nothing_while_...` |
| Collecting four identities across a handover, to grant leases to a site that hears of no new version, or to release versions | A grant carries a MAC that takes a voting key of the holder's key period. A replaced identity releases nothing after its handover. | lab: `four_identities_stolen_in_two_key_periods_...`; replica: `no_answer_is_stale` |
| Handing `septet export` the last sealed version, just after an update is acknowledged | The client takes no version below a height that three sites with leases have fenced, or else it exits with 2. They sign that height with the client's nonce, so the path cannot lower it. | client: `export_has_an_update_that_is_saved_and_not_yet_sealed_...`, `someone_on_the_path_cannot_...` |
| Sending `septet export` a huge, false or endless reply | It checks the table of chunks against the seal first, and then each chunk. The sites take turns, and each goes on from what the others have delivered. | client: `export_reads_no_chunk_that_...`, `an_export_ends_though_...`, `a_liar_that_sends_one_genuine_chunk_...` |
| Keeping all of the other sites' places for exports | A site has one of the four. | replica: `hostile_sites_cannot_take_all_places_for_exports` |
| A mirror's process hands its successor a version that a rollback has lost | No transfer starts from a version whose sealed pauses disagree with those of the served one. | server: `a_predecessor_cannot_pass_off_a_version_of_a_lost_history` |
| A replaced process, or another site, shows a mirror a warrant | It counts only under the site's own key, and until the next incarnation is in force. | protocol: `a_warrant_counts_only_under_the_sites_own_key_and_until_the_next_incarnation` |
| A mirror that floods its replica with asks or handshakes, or stops reading | It has a budget, three links and a time limit, on a thread that no update waits for. | mirror: `a_flood_of_asks_is_read_no_faster_than_the_budget_allows`, `an_address_has_few_connections_that_prove_no_key` |
| `false-lease`: endless grants to sites that are cut off, under two names | A lease takes five sites, and the holder caps its length. | `false_grants_do_not_make_a_cut_off_site_answer_unmarked`; the control is `without_fences_a_cut_off_site_is_stale_and_unmarked` |

## Floods

| Attack | Defence | Test |
|---|---|---|
| `flood`: junk blocks, forged updates, signing packets, asks, and votes of the next epoch | A link is read no faster than three times the third busiest site's, plus 1,000 messages and 28 MB a second. A peer that keeps exceeding that is suspected, and not read for 10 s, doubling up to 160. Each lane has its own queue and limits. A message wastes one signature check at most. A peer that keeps sending malformed or forged votes loses both connections for 10 s. Each site has its own places in every batch's queue. Blocks and repeated rounds that it asks for are rationed. | `a_flood_in_every_lane_and_at_every_transfer_port_is_borne`, replica: `two_flooders_are_read_no_more_than_honest_sites` |
| `crumbs`: blocks of empty updates. `clog`: gossip that is costly to parse, with `misdate`: a wrong date beside it | Each peer has its own queue in each lane. Blocks and gossip are taken in on threads of their own, where a peer pays for the CPU time that it has cost, and gets a fifth at most. [The journal](bug-13-empty-updates.md) prices every kind of message. | `blocks_of_empty_updates_cost_...`, `tangled_gossip_costs_...`; replica: `inbox::tests` |
| `preload`: forged certificates of the next epoch | A peer may leave 32 messages for a later epoch in each lane. A candidate verifies nothing more from a peer that has sent it a forgery. | replica: `a_peer_can_leave_only_a_few_messages_for_the_next_epoch_...` |
| A site that asks for blocks, and reads them slowly or never | A connection keeps 64 MiB of gossip and as much of all else waiting, and is closed when a write takes 5 s. | replica: `a_peer_that_reads_slowly_keeps_few_bytes_waiting_...` |
| A site that connects to the peer ports as fast as it can | Each port accepts on a thread of its own, and the transfer server has another. The links get 256 connections a second from one address. | `a_site_that_keeps_calling_the_peer_ports_...` |
| `flood`, at the transfer ports | Connections, requests and steps are rationed by address. Chunks are made at low priority. | the same |
| `garble`: a damaged copy of every message, damaged blocks, and damaged transfer requests and replies | Nothing that a peer sends is trusted to be well formed. The [fuzz targets](../fuzz/README.md) search the same parsers more deeply. | `garbled_messages_blocks_and_requests_are_borne` |
| Badly signed updates from strangers | A connection is not read beyond a few unchecked updates, and rests 50 ms after each wrong signature. Unchecked updates take none of the memory for genuine ones. UDP has its own queue, and one core at most. | `badly_signed_updates_crowd_out_no_real_one` |
| The same over UDP, faster than they can be checked | Networks take turns, and every second turn is for addresses that are listed or have saved an update. What finds no room gets silence, so `nsupdate` tries again. | server: `a_flood_from_one_network_delays_no_other`, `a_flood_from_invented_addresses_...`, `a_flood_from_a_thousand_networks_...` |
| A registrar: oversized updates, endless prerequisites, others' names, replays, names ground to lie beside a victim's | Limits on each update and each block, an owner for each delegation, and remembered outcomes. | `a_hostile_registrar_harms_no_other` |
| A registrar: padded updates, many names, or different updates for each site | Each update has a cost that follows from its bytes. A registrar's updates become due at a fixed rate of that cost, and it may have 3.5 s of them waiting. | replica: `one_registrars_padded_updates_leave_room_for_anothers`, `a_backlog_comes_at_an_even_pace_...`; lab: `hostile_registrars_get_their_updates_decided_...` |
| A registrar: names ground to keep changing the NSEC3 records in others' answers | Such records are fenced only once they are published, and the update is acknowledged after that. | lab: `a_registrar_that_keeps_changing_others_nsec3_records_makes_no_referral_wait` |
| A registrar: small updates that have large delegations rewritten | What lies beyond 1 kB in a delegation comes out of a token bucket in the state. While that is empty, the registrar's updates wait. | ledger: `small_updates_cannot_have_large_delegations_rewritten_without_limit` |
| A registrar: ever more names, or outcomes that are remembered for a day | Quotas on both. A suspended registrar's updates are not even checked. | ledger: `quotas::...`; `a_suspension_and_a_quota_stop_one_registrar_...` |
| A registrar: waiting updates in padded messages, or in many copies | Only the update itself waits, and counts against its registrar's share. A full mempool still takes the updates of registrars with little waiting. | server: `waiting_updates_keep_no_message_...`; replica: `a_waiting_update_does_not_keep_...`, `registrars_that_fill_the_pool_...` |
| Thousands of registrars whose attempts are refused | Each attempt gets its verdict from the log, within its registrar's share. While the site is behind, their connections share every third turn, and the time that others leave. | server: `only_the_refused_are_in_a_rush_...`, `racers_get_their_turns_...`, `no_attempt_in_a_race_of_400_...`, `a_connection_outside_the_rush_...`; replica: `every_loser_of_a_race_...`; lab: `in_a_race_beside_paused_sites_...` |
| Connections that die without a reset | A client pings a silent site, and dials again after 1.5 s, or after up to 4 s if that site's last update took over half a second. So does a guard. | client: `an_update_that_is_swallowed_at_all_sites_...`, `connections_that_die_without_a_word_are_made_again` |
| Idle, slow or busy DNS and HTTP connections, from up to 1,000 addresses | At 6,500 and 1,200, a newcomer takes the place of the idlest connection of the address that has the most. Those of listed addresses, and those with a registrar's undecided update, are not counted. | `idle_connections_lock_no_port`, `a_stranger_with_many_addresses_displaces_no_client_...`; server: `strangers::...` |
| TLS handshakes, proofs, forged updates and HTTP requests, as fast as the site takes them | The threads' time is shared by address, by fair queuing. Every second turn is for listed addresses and registrars. None of it runs on the threads that vote. | server: `listener::fair_queue::...`; `septet-lab stranger` |
| Copies of a registrar's update, sent by someone who saw it | Only the first sender at a site is taken for a registrar, and copies do not displace it. | replica: `copies_of_an_update_do_not_turn_its_first_sender_away` |
| Connections that tie up the handshakes of the peer ports | Addresses that are neither a site's nor listed are let in at 32 a second. | `a_stranger_with_many_addresses_..._ties_up_no_peer_port` |
| Connections that always wait for a far height, so that only guards look idle | Only a genuine update that awaits its outcome, or a permitted transfer, keeps a connection from being closed in its turn. Each connection has room for some waiting queries of its own. | server: `waiting_for_a_far_height_does_not_keep_a_connection_open_at_a_guards_cost` |
| Junk updates from a forged address, whose replies are larger | Replies to updates are rate limited like any other. | server: `replies_to_junk_updates_are_limited_and_do_not_use_up_acknowledgments` |
