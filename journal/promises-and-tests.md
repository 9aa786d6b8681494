# Which test stood for which promise

This table was kept while [the independent check](independent-check.md) covered few of the promises, to find those that nothing tested.
It was given up because it went out of date with each renamed test. [The list of promises](../crates/check/promise-list.md) took its place.

Read from the README, SECURITY.md and this folder. *Local* is `septet-check run`, *disasters*
is the same with `--disasters`, *scenes* with `--scene`, and *machines* is the run on seven machines. Where this check says nothing, the last column names a test of the
other crates'. Those were matched by name, and not read.

| Where | Promise | Checked here | Else by |
|---|---|---|---|
| README | Stock resolvers validate; the demo misleads one, and never behind a guard | No: the check is its own validator. | `answers_are_secure_before_and_after_updates_and_bogus_under_another_key`, `unbound_is_misled_directly_and_never_behind_a_guard` |
| SECURITY.md | P1, P2, P3 and P5, for a validator and for a client that matches three answers | Local and machines | |
| | P2, and the same key, after crashes, outages, full disks and failed writes at any number of sites, with two disks lost or damaged as well | Disasters | |
| | Updates are saved again within 10 s of five sound sites having loaded the zone, with no operator, unless thousands of views have passed with no finalization and no silent site's return ends that | Disasters, for a small zone | |
| | P2 after power loss everywhere, and after failed flushes | Machines, for power loss. SIGKILL leaves the page cache. | `a_sample_of_every_scenario_keeps_every_promise`, `all_sites_together_bear_any_two_faults` |
| | P5 within the configured delay, and with wall clocks within 10 s | Machines | |
| | A site whose clock is far off is one fault until it is set right, and answers unmarked meanwhile | Machines and disasters, but a mark at that site is no violation | `sites_whose_dates_are_a_year_off_answer_unmarked_while_running_and_after_a_restart` |
| | No query waits longer than 500 ms | Local and disasters, with 100 ms for the way | `no_query_waits_for_as_long_as_is_promised_or_as_a_retiring_replica_has` |
| | It waits less for 4 s after the replica was cut off | No | `a_replica_is_unsteady_for_a_while_after_it_was_cut_off` |
| | A connection's first query waits 100 ms less | Only by the same limit | `only_a_connections_first_query_has_spent_time_on_connecting` |
| | A network slower than its setting is slow, not stuck, and a query waits 1.2 s at most | No | `a_network_far_slower_than_its_setting_is_slow_and_not_stuck` |
| | A handover marks no answer, also beside two hostile sites | Local | `handovers_beside_two_hostile_sites_mark_no_answer` |
| | A handover lets no stale answer through | Local, at the moments that faults happen to meet | `two_incarnations_that_grant_to_different_sides_make_no_answer_stale` |
| | A site that never fences costs an update one lease and one delay | Only by the 2 s | `holders_that_hide_their_fences_cost_a_lease_and_a_delay` |
| | An update that is acknowledged before its seal is in every unmarked answer, seals and proofs too, and survives | Local and disasters, except for power loss | `only_ordinary_answers_come_from_a_version_that_is_not_yet_sealed` |
| | Every NSEC3 record in an unmarked answer includes every update that one honest site has acknowledged | In part: for updates that three sites have acknowledged. No registrar here grinds names. | `a_registrar_that_keeps_changing_others_nsec3_records_makes_no_referral_wait` |
| | P1 to P5 with two hostile sites | Local, for the attacks in its journal | |
| | P4: two sites learn nothing, and key periods do not add up | Only that the key stays | `an_attacker_who_moves_from_site_to_site_never_gets_the_key` |
| | A theft yields nothing of another period: a one-time key serves one resharing, votes use a key of one period, and only a seal makes a site deal | No | `an_abandoned_resharing_uses_up_its_keys`, `five_identities_stolen_in_turn_finalize_nothing_for_a_site_that_is_cut_off`, `a_site_that_is_shown_false_finalizations_deals_no_share` |
| | The charter, receipts and guards rest on keys of one key period | Only that a guard answers through handovers | `an_attacker_who_moves_from_site_to_site_never_gets_the_key`, `a_tls_connection_ends_with_its_key`, `whoever_answers_at_the_sites_addresses_cannot_name_the_zone_key` |
| | Brief use of a site key gives one incarnation, and raises an alarm | No | `a_stolen_site_key_gives_one_incarnation_and_raises_an_alarm` |
| | Whatever was signed with it is void two refresh periods later | No | `whatever_a_thief_has_signed_it_has_lost_the_site_after_two_turns`, `tickets_that_a_thief_has_signed_in_advance_do_not_keep_the_site` |
| | A token that is gone or hangs stops only its site's recoveries | No | `a_site_serves_while_its_token_is_gone_or_hangs_and_recovers_when_it_is_back` |
| | No replica can read the token or its PIN, and a refused PIN is not tried again | No | `a_refused_pin_is_not_presented_again_and_no_replica_can_read_the_token` |
| | A bit that flips between the rounds of signing reveals no key | No | `no_share_is_sent_after_a_message_or_a_nonce_point_has_changed_between_the_rounds` |
| | Sites with and without SIMD arithmetic agree | Only that what the processor at hand signs validates | `sites_with_and_without_simd_make_the_same_signatures`, `every_operation_agrees_with_dalek` |
| | Each known attack is named or borne; floods, confinement, core dumps | No | The tests that it names |
| | Leaders that waste turns lose them, and honest ones cannot be framed | No: clients do not see who leads. | `each_way_to_waste_turns_is_accused`, `honest_leaders_cannot_be_framed` |
| | A silent link is remade before an answer is marked | No: no fault here stalls one connection alone. | `a_link_that_stalls_beside_two_hostile_sites_is_remade_before_an_answer_is_marked` |
| | Views that are never finalized take one file, and a silent site's return ends their pause | No | `a_thousand_unfinalized_views_take_one_file_and_outlast_a_restart`, `a_return_ends_two_pauses` |
| | A hostile registrar harms no other | No | `a_hostile_registrar_harms_no_other`, `one_registrars_padded_updates_leave_room_for_anothers`, `beyond_its_quota_of_outcomes_a_registrar_leaves_nothing_and_hides_nobody` |
| | Voters enforce a block's limits, and a forgery hides no update | Only by the 2 s | `a_voter_refuses_a_block_beyond_any_limit`, `a_voter_lets_a_few_forgeries_pass_and_not_hundreds` |
| | No registrar can make the queries for others' names wait, except through a guard | No | `a_new_next_hash_holds_up_only_the_answers_that_depend_on_it`, `a_registrar_that_keeps_changing_others_nsec3_records_makes_no_referral_wait` |
| | The SOA of a negative answer does not trail, except in an outage | Local, disasters and scenes | `only_what_a_fenced_version_changes_waits` |
| | Secrets are erased, on the disk and in memory | No | `what_is_erased_or_was_left_unfinished_is_overwritten`, `what_a_replica_has_erased_is_gone_from_its_memory` |
| | A step of the date at any number of running sites spoils no signature, and updates are saved within 10 s of its end | Disasters | |
| | Steps do not add up to more than a day, and one that a registrar shares does not lock it out | No: the registrars keep the true date. | `steps_do_not_add_up_to_more_than_a_day`, `a_step_that_a_registrar_shares_does_not_lock_it_out_afterwards` |
| | A stop of more than a day needs five confirmations, and an order takes a wrong date back | No | `after_a_long_stop_five_administrators_confirm_one_date_and_an_order_takes_it_back` |
| | Block dates are at most 10 s ahead | Local and machines, to 20 s | `false_block_times_move_the_clock_by_seconds_at_most` |
| DESIGN.md | Unmarked answers of honest replicas are linearizable | Local and machines, for serials and receipts | `no_answer_is_stale` |
| | An idle zone is sealed anew | No | `an_idle_zone_is_sealed_anew_every_two_seconds` |
| | After a long stop the apex comes first, and no expired signature is sent | No | `the_apex_is_valid_from_the_first_seal_and_the_rest_is_renewed_while_updates_are_saved`, `a_site_that_was_away_sends_no_expired_signature_while_it_catches_up` |
| | Signatures are renewed in time | With a short `--signature-lifetime` | `signatures_are_renewed_evenly_and_long_before_they_expire` |
| updates.md | Atomic, once however often sent, final; prerequisites, ownership, and the codes for those | Local and machines | |
| | While the sites' date is in doubt, a valid update gets SERVFAIL and can be sent again | Disasters | |
| | Of the updates that require one SOA, only one changes the zone | No | `of_the_updates_in_a_block_that_require_one_serial_only_the_first_is_saved` |
| | No registrar's name can break another's denial, or a secondary | No | `no_name_can_be_at_or_below_the_owner_of_an_nsec3_record`, `knot_nsd_a_guard_and_unbound_agree_with_the_sites_after_each_round_of_awkward_updates` |
| | A registrar within its share and quota is not refused for either, also after an outage | Local and disasters, far below the share: such a refusal has no ground | |
| | Shares and quotas bind, and only a refusal that the log remembers is final | No | `growth_counts_from_the_import_and_a_full_quota_still_lets_a_registrar_shrink`, `a_suspension_and_a_quota_stop_one_registrar_and_only_what_is_remembered_is_final` |
| | Registrars with the default quota share a pool, and each keeps 1/128 of its own | No | `registrars_with_the_default_share_four_quotas_and_each_keeps_a_part_of_its_own` |
| | In a race for a name each attempt gets a final verdict within 2 s | No: the check has five registrars. | `every_loser_of_a_race_is_refused_for_good_even_while_the_signers_are_behind`, `in_a_race_beside_paused_sites_each_attempt_and_each_update_has_its_outcome_in_two_seconds` |
| | In an overload only about a second's work waits | No: the load is far below that. | `an_overload_makes_blocks_small_and_then_the_queue_short_until_it_is_over` |
| | The limits, the other codes, the rules for names | No | `registrars_get_what_the_manual_promises` |
| | Stock `nsupdate` and `dnssec-keygen` work. An expired update gets SERVFAIL, and never applies again | No | `takes_the_bytes_of_stock_nsupdate`, `an_update_applies_once_and_is_forgotten_only_when_it_has_expired` |
| | When it is busy, registrars with little waiting go first | No | `a_latecomer_is_not_behind_another_registrars_backlog`, `only_the_refused_are_in_a_rush_and_only_when_they_are_many` |
| | `septet update` resends by itself, and its exit status | No | `the_same_bytes_are_sent_again_after_servfail_a_break_and_silence`, `update_says_saved_refused_or_unknown_by_its_exit_status` |
| receipts.md | Signed acknowledgments, and what a receipt proves | No. Here an acknowledgment is a NOERROR from a replica's address. | `what_is_signed_is_what_the_document_says`, `only_keys_of_one_recent_roster_count` |
| | One signature stands for each outcome of a version, and for no other | No | `a_signature_on_a_tree_stands_for_each_of_its_findings_and_for_no_other` |
| | `verify` needs no network and no clock | No | `receipts_verify_when_the_cluster_is_gone` |
| | "Expired" makes no receipt for a refusal | No | `signatures_on_expired_are_no_receipt_for_a_refusal` |
| proofs.md | A client can be written from it, and a proof leads to the seal | Local and machines, for the SOA only | `the_vectors_of_the_document_hold` |
| guard.md | `fresh` gives P1 to P3 for every record | Local | |
| | It follows the roster; with too few sites it answers marked | The first, locally. The second is not timed. | `unbound_validates_behind_it_and_it_outlives_the_quorum` |
| | `nearest` | No | `nearest_bounds_the_age_of_the_seal` |
| | Slow sites are hedged around | No | `sites_that_answer_only_probes_are_hedged_around` |
| | Updates through a guard | No | `stock_nsupdate_goes_through_unsigned_with_tsig_and_with_sig0` |
| | A retransmission is not signed again | No | `a_retransmission_is_not_a_second_update` |
| | Pinned TLS, and counts of lies | No | `one_site_cannot_answer_at_three_addresses`, `each_lie_is_discarded_and_counted_against_its_site` |
| recovery.md | Rolling recovery leaves no gap and no mark, and the key stays | Local and machines | |
| | Any process may be killed at any step, and nothing is deleted before its successor is flushed | Local and disasters, at the steps that a fault happens to meet | `everything_is_killed`, `secrets_go_at_the_handover_and_data_only_when_the_successor_has_as_much`, and the models |
| | The old replica ends, willing or not, and leaves no spoilt socket | No | `the_clock_replaces_every_replica_again_and_again_willing_or_not`, `an_attacker_who_spoils_the_sockets_of_site_after_site_leaves_none_silent` |
| | A handover that does not go through is tried again | No | `candidates_that_fail_are_given_up_until_one_does_not`, `an_old_replica_that_withholds_the_deciding_vote_is_restarted` |
| | The warden believes only a sealed roster | No: no attacker here lies to its warden. | `a_candidate_that_claims_to_be_in_force_is_not_believed` |
| | A hostile replica or candidate delays its recovery only until that is overdue, except by the known bugs in SECURITY.md | No | `a_replica_and_its_candidate_that_are_broken_into_at_each_restart_are_both_replaced`, `a_replica_that_keeps_its_site_from_hearing_any_peer_is_paused_for_the_scout` |
| | A suspended replica returns when its vote is needed, and a large zone gets the time to load | No: the zone is small. | `a_replica_that_is_suspended_for_a_slow_candidate_returns_when_its_vote_is_needed`, `a_slow_transfer_of_a_large_zone_restarts_no_replica_and_fetches_nothing_twice` |
| | A site whose volume is away or read-only answers in an outage, and goes on when it is back | No | `a_site_that_starts_without_its_data_volume_answers_from_its_peers_and_says_why`, `a_site_that_starts_on_a_read_only_disk_answers_marked_until_it_is_writable` |
| | A restart of the old replica for that drops no query, even while too few sites are in reach | In part: a restart at a site that is up counts as a gap | `survivors_answer_every_query_while_their_replicas_are_restarted` |
| | A site goes on answering while its handover waits through an outage | Disasters, for 24 s | `an_outage_of_any_length_costs_no_folder_and_no_answer` |
| | On a full or failing disk a site answers, and votes again by itself | Disasters | `a_site_votes_again_by_itself_when_its_disk_is_back` |
| | A malformed or missing `site.toml` stops nothing, also after a restart | Disasters | `a_typo_in_the_settings_of_all_sites_raises_an_alert_and_stops_nothing` |
| | Settings that are well formed and do not work are not kept | No | `a_port_that_is_taken_does_not_become_the_last_that_worked`, `a_peer_address_at_which_no_site_calls_is_refused` |
| | A replica votes again after a failed flush, with no reboot | No | `a_replica_votes_again_after_a_failed_flush_without_a_reboot` |
| | A warden erases no folder that was put in place while it ran | No | `a_warden_erases_nothing_that_is_put_back_while_it_runs` |
| | A damaged file is named, and an error in reading deletes nothing | No | `a_flipped_bit_in_a_small_file_is_named_and_silences_nothing`, `a_read_error_names_the_file_and_deletes_nothing` |
| | Backups that are unpacked over every `data/` take nothing back | No | `backups_that_are_unpacked_over_all_sites_take_nothing_back` |
| | A lost, old or damaged disk needs nothing done, at up to two sites | Local for one, disasters for two; a slow one on machines | |
| | A rollback of the whole cluster is found out by a guard or status that has seen it | No | `status_and_a_guard_find_a_rollback_even_after_the_cluster_has_grown_past_it` |
| | After a rollback, a folder with the earlier history is not overwritten | No | `sites_can_go_back_to_the_earlier_history_one_at_a_time`, `a_site_that_was_not_restored_keeps_its_history_until_a_cold_recovery` |
| | A pinned binary, and upgrades | No | `an_upgrade_is_a_new_pin_and_a_file_that_fails_its_check_is_never_run` |
| | A release that fails leaves the old replica serving | No | `a_release_that_fails_or_hangs_leaves_the_old_replica_serving` |
| | `stop_first`, and the transfer limit | No | `a_site_without_room_for_two_never_runs_two`, `warm_takes_nothing_and_cold_takes_all_within_its_limit_and_resumes` |
| deploy.md | Its steps make a cluster, and only public files travel | Machines, without systemd | `systemd_accepts_the_units` |
| | Four sites or ten work the same way | Local, for four | `ten_sites_work_with_three_dead` |
| | A site joins only a genesis with its own card and zone | No | `a_site_joins_only_a_genesis_with_its_own_card_and_the_same_zone` |
| | A site on tmpfs, or one that calls from another address than its card's, is refused | No | `a_real_site_is_made_in_memory_only_on_request`, `a_machine_that_calls_from_another_address_than_its_cards_is_refused` |
| | Unknown formats are refused | No | `an_unknown_format_or_a_bad_setting_is_a_clear_error` |
| | A replica that is broken into stays in its sandbox, and cannot keep its successor out | No | `a_replica_makes_no_call_that_outlasts_it_or_feigns_an_operator`, `a_replica_that_takes_every_byte_and_inode_and_hangs_is_replaced_all_the_same` |
| Replacing a site | It works while updates go on | Machines, at the same address | `a_lost_site_is_replaced_by_a_machine_with_another_key_and_address` |
| | The old warden's tickets are void | No | `a_replaced_wardens_tickets_are_void_even_those_that_wait` |
| | One site is replaced at a time, and a mistaken order stops nothing | No | `orders_for_all_sites_at_once_or_for_the_wrong_one_stop_nothing` |
| | A new machine that restarts holds up no update | No | `a_new_machine_that_crashes_before_its_handover_holds_up_no_update_when_it_returns` |
| The other runbooks | Three survivors renew the signatures and found again, losing no saved update | Scenes | `three_survivors_renew_the_signatures_and_found_the_cluster_again` |
| | A survivor can settle anew until it has signed, and a late one gives up saved updates only when told to | No | `a_signer_that_met_no_other_can_still_settle_anew_and_a_late_one_can_stand_in`, `a_late_survivor_gives_up_its_saved_updates_only_when_told_to` |
| | A command that cannot be undone refuses unless it is safe | No | `a_site_withdraws_only_from_a_cluster_that_cannot_come_back`, `nothing_is_dealt_just_before_the_signatures_expire`, `no_command_writes_over_a_site_that_has_run_or_over_a_key` |
| operators.md | Two operators can order, one cannot, and an order takes effect once | Only `replace-site` | `only_two_different_operators_of_this_cluster_in_time_are_obeyed`, `a_mandate_works_once_even_if_the_date_goes_back` |
| | An order that changes who holds the key also needs three sites' administrators | No | `two_operators_and_two_hostile_sites_get_no_share_and_no_key_trusted` |
| | A new key must approve its own order | No | `no_key_is_trusted_that_nobody_has_shown_to_hold` |
| | A refusal stays final after a freeze; history | No | `a_freeze_refuses_for_good_and_ends_when_told_to`, `moves_and_the_registrys_own_records_validate_and_are_in_the_history` |
| | A changed key is void at once, and history is bounded | No | `keys_come_and_go_and_no_verdict_changes`, `the_name_that_has_been_quiet_longest_goes_first_and_a_busy_one_does_not_grow` |
| serving.md | A marked answer has Extended DNS Error 3 | Local and machines | |
| | What no lease and no outage covers gets SERVFAIL | Local and machines | `what_cannot_be_vouched_for_is_refused_and_only_a_guard_gets_it_marked` |
| | In an outage all is served that is not in doubt, also without EDNS | In part: every question has EDNS. | `in_an_outage_all_is_served_that_is_not_in_doubt`, `no_answer_in_an_outage_is_stale` |
| | Rate limits, cookies, NSID | No | `a_flood_is_limited_but_not_cookies_or_tcp_or_other_classes`, `nsid_is_told_only_when_asked_and_also_after_a_wait` |
| | A stranger with 1,000 addresses closes none of a client's five connections, and listed clients get every second turn | No: no stranger floods here. | `a_stranger_with_many_addresses_displaces_no_client_and_ties_up_no_peer_port`, `a_listed_client_gets_every_second_turn` |
| | Threads share the sockets, and a quiet site does not linger | No | `a_socket_is_served_while_any_one_thread_is_held_up`, `it_lingers_only_while_that_gathers_queries` |
| | A client that closes its half of a connection at once gets its replies. One that closes 0.5 s later is owed none | No | `queries_overtake_thousands_of_updates_and_a_half_closed_client_gets_every_verdict`, `a_client_that_closes_long_after_its_update_is_not_waited_for` |
| | Clean audits; CDS and CDNSKEY | No | `dnsviz_and_zonemaster_find_no_error` |
| secondaries.md | A transfer is of one version; IXFR and NOTIFY | No | `knot_and_nsd_follow_a_site_under_load_and_their_zones_verify` |
| | IXFR goes on across a recovery or restart | No | `a_primary_that_was_replaced_or_killed_goes_on_by_ixfr` |
| monitoring.md | Status and alerts believe only three sites | No | `it_takes_three_sites_to_say_anything_of_others_or_of_the_zone`, `promtool_accepts_the_alert_rules_and_they_fire_when_they_should` |
| | Status counts a site that cannot vote as a fault, shows a log that is ahead, and advises no final step while waiting would do | Only that it counts no fault once a disaster is over | `a_site_that_serves_but_cannot_vote_uses_up_a_fault`, `a_log_that_is_ahead_is_reported_and_two_liars_cannot_feign_it`, `no_runbook_that_ends_the_cluster_is_named_while_waiting_would_do` |
| | Exit statuses and metrics; a report cannot harm the page or a terminal | No | `each_site_that_is_down_uses_up_a_fault`, `metrics_status_and_logs_follow_an_update_and_a_recovery`, `the_page_shows_the_sites_and_a_hostile_report_only_as_text`, `a_report_cannot_write_to_the_terminal` |
| | The log is bounded, and no replica can pass for the warden in it | No | `the_log_keeps_its_newest_lines_within_two_files`, `in_json_too_a_replica_cannot_pass_for_another` |
