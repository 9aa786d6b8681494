# A review of the changed tests

The fixes after 91a8ce8 changed some existing tests. A reviewer who wrote none of those changes read the ones below, as of b99ed8a, and ran nothing.
The others are reviewed in the bugs' own files, under "An attempt to break it". "The Rules" are the Rules for serving. No test was newly set to be ignored.

## Changed tests and checkers

| Test or checker | Verdict |
|---|---|
| The promise check: refusals beyond two faults | **Weaker than the Rules require.** Only a refusal of the DNSKEY or of an imported name's referral now fails a run. A site may refuse the SOA, every denial and every name that was ever updated, for a whole outage, though no block changes them. Such refusals are still counted and printed. *Since mended: see below.* |
| `crates/check`: `Windows::may_refuse` | **Weaker than the Rules require,** in the same way: beyond two faults it excuses any refusal of a changing name or a serial. It also excuses a site with a failing disk during an outage, where Rule 4 has it serve. *Since mended: see below.* |
| The simulator: `expect_light` | **Weaker than its reason requires.** After a test failed, its limit went from 3 s to 10 s for a site that is behind. That site must indeed catch up first, but it keeps the 10 s after it has done so. The check is new since 91a8ce8. *Since mended: it has 3 s once it has caught up.* |
| `candidates_whose_writes_fail_do_not_get_the_serving_replica_stopped`, `it_follows_the_roster_while_sites_are_replaced` | **Weaker by accident.** Each ends by requiring an answer that is "not marked". What was marked is now SERVFAIL, which has no mark and so passes. *Since mended: both require the SOA.* |
| The simulator: no 500 ms of refusals | Weaker, as the Rules choose: it binds only the sites of a ready quorum. `expect_light` covers outages, but it looks at a site's state and not at its replies, and leaves out sites with failing disks. |
| The promise check: one or two sites alone | Weaker, as Rule 5 chooses. A new check requires that they refuse. |
| The promise check: the rest | Stricter, by five checks of the Rules and eleven scenarios. No limit has changed. The recorder now ignores names that begin with z. The simulated links and the lab get a higher CPU priority, and *light* runs have less load, so their times do not compare with earlier ones. |
| `Cluster::query` | Slightly weaker: it asks again for 5 s after SERVFAIL, where it used to accept a marked answer at once. |
| `with_three_down_updates_get_servfail_and_later_resume` | Weaker: it asks for the apex, since a writer's name may be in doubt. `unbound_resolves_from_four_sites_or_three_…` asks for a saved name. |
| The simulator's P2 and P3, the freshness in `crates/check`, `assert_not_stale` | Stricter: a mark no longer excuses an answer. In `crates/check` it still excuses a proof for a guard. |
| Tests that expected a marked answer outside an outage (`rule`, `waiting`, `guarded`, `disks`, `forks`, `attacker`, `answers`, `volumes`, `boot`, `warden`) | As strict. They require the refusal, or set up an outage or `--serve-stale` and require the answer. |
| `a_retransmission_is_not_a_second_update`, `a_datagram_that_may_be_a_retransmission_or_not_…` | As strict. They require SERVFAIL, since NOERROR could be false ([bug 12](bug-12-repeated-message.md)), and still that nothing is applied twice. |
| `a_replica_whose_vote_is_needed_runs_on_until_its_recovery_is_overdue`, `three_sites_show_that_the_log_moves_and_two_do_not` | Weaker than their first versions, which pinned [bug 69](bug-69-silent-sites.md): 59 s in place of 1,000 s. What was given up is `known_bug_49_an_overdue_recovery_…`. The warden's model is stricter. |
| `a_flood_in_every_lane_and_at_every_transfer_port_is_borne` | As strict as at 91a8ce8, where a flood counted as a lie. No test requires that an oversized message makes a liar. |
| `bad_chunks_and_steps_are_named_and_spoil_no_recovery` | Stricter: exactly the two hostile sites are suspected, and nobody is called a liar. |
| `a_fetch_that_stalls_while_few_peers_are_ahead_is_found` | Weaker: it may search 24 rounds in place of one. It is deterministic, and tests the search and not the server. |
| `an_upgrade_is_a_new_pin_…`, `unfit_sites_get_their_own_folders_back_…` | As strict. Each now waits for a state that it had assumed. A warden that is killed while a release is still on trial is not part of the first. |
| `a_peers_evidence_outlasts_that_peer_and_a_restart`, `a_candidate_from_before_the_first_seal_…`, `sites_without_room_for_two_…` | As strict. Their scenes follow the new behaviour. |
| `a_whole_history_is_pinned` | As strict. Its digest follows the changed formats. |
| `registrars_that_fill_the_pool_together_…` | Stricter, by an upper bound. |
| Setups that were moved to functions in `starvation`, `warden`, `clock`, `fitness` and `mempool` | As strict. |

## The tests that the second rule for outages changed

A reviewer who had not written them read the changes of the commits 0e8aac3, 19437f3 and 1146a9a.

| Test or checker | Verdict |
|---|---|
| The promise check: `Windows::may_refuse`, and `survivors_answer_every_query_while_their_replicas_are_restarted` | **Weaker.** The check excuses any refusal for 3 s after a fault beyond the second, and the test waits until the site knows of the outage. That is the cost of the rule, and now [bug 120](bug-120-refusals-when-an-outage-begins.md). The rest of the test is unchanged. |
| The scene `split` | Stricter on answers, since a mark no longer excuses one. Weaker on refusals: the victim may refuse while the scene keeps all blocks from it. It used to give stale answers then. |
| `expect_light` | Stricter: it has no exception for epochs, and covers sites whose disks have failed. |
| The lab's model of answers, and `an_update_may_show_once_sent_and_must_show_once_saved` | Stricter: a marked answer that lacks a saved update is stale. |
| The model `outages.rs` | As strict, with one more scene and two more mutants. Its liars now pledge the asker's own version, which is stronger. The mutant `NoContradiction` now takes a vouching site for a silent one, since an abstention no longer helps an outage. |
| `three_pledges_do_not_outvote_three_sites_that_know_of_a_saved_update` | As strict. While a seventh site has yet to answer, it requires that the saved name is refused, and no longer that all are. |
| `a_pledge_does_not_count_under_a_roster_…`, and the known bugs 9 and 66 that became tests | As strict. The first pinned bug 66 in part, and its successor still requires that a replaced giver does not count. |
| `known_bug_09_a_site_that_only_stands_in_counts_for_an_outage` | **It could no longer have passed,** since it waited only the 2 s in which sites now refuse anyway. *Since mended: it waits 5 s.* |

## The tests of dates

Another reviewer read what the second fixes of bugs 21, 26, 27, 29 and 51 changed, and ran these tests.

| Test | Verdict |
|---|---|
| Those that required NOTAUTH for an expired update (`what_no_registrar_signed_…`, `a_signature_counts_only_…`, `a_step_forward_forgets_no_outcome_…`, two of the mempool) | As strict, for the new rule: they require no verdict, and still no effect. The promise of a refusal is [given up](bug-26-valid-update-refused.md#the-cost). |
| The simulator's `doubt` seeds | Stricter: "expired" is no longer excused. |
| The simulator's seeds for dates | **Weaker,** by the recorded [cost](bug-27-expired-takes-effect.md#the-cost): operators now order `take-date-back` where clocks were ahead across a power cut. Before, updates had to resume alone. |
| `uptimes_that_ran_fast_through_an_outage_…` | Weaker by one block, since three sites must refute a step. Its uptimes no longer go back, which is right. |
| The quota test of outcomes that expire in one second | As strict. It made its outcomes from expired updates, which now get none. |
| The expected failures that became tests | As strict. That of bug 51 was replaced by a test of the voter, which is where the fix is. |
| `signatures_on_expired_are_no_receipt_…`, `refusals_keep_their_numbers_and_codes` | As strict. |

## Later changes to the two checkers

A reviewer who wrote none of them read these as of 112871e, and ran their controls.

| Change | Verdict |
|---|---|
| 45c8ae6, the promise check: what is in doubt | **Stricter.** A refusal in an outage now needs an update under way that can change that answer. All that had to be served before still has to be, and guards are now held to it without EDNS too. The old and the new judge were run on one record (`still`, 9440003): the sites' excused refusals fell from 5,716 to 718, and the guards' from 1,257 to 247. No limit or load has changed for an earlier scenario. |
| 45c8ae6: `still`, `settings`, `robbery`, `forgers` | New. `robbery` has two controls, and both worked: three sites' summands give the key, and the search finds a replica's keys in its memory. It looks only for a secret's own bytes in writable memory and files, so it would miss one that is kept in another form. |
| 4138cce, `crates/check`: `ServedInOutage` | **Stricter.** It adds a check and removes the excuse for a failing disk in an outage. Its planted test passes, and has cases on both sides. Two things remain loose: a run may pass without one test of it, and while three disks fail every update that waits counts as in doubt. |
| 0e8aac3, `crates/check`: `FINDING_ABSENT` | **Weaker.** Beyond two faults it excuses every refusal for 3 s after any site has fallen silent. The fix of bug 9 needs about 2.1 s of that, and only when the outage begins: a fourth site that fails in an outage needs none. It hides [bug 120](bug-120-refusals-when-an-outage-begins.md), which the promise check still reports. |
| The promise check's controls | Without fences it found 15,495 stale answers (9440001), and it found all four violations that `doctor` planted in 9440002. |

A third reviewer read the changes that came with bugs 98 to 100.

| Test | Verdict |
|---|---|
| `after_a_long_stop_five_administrators_…` | As strict. It waits for two refusals in place of one, and no longer for that of a site which may be the paused view's leader. |
| `an_order_to_take_the_date_back_ages_…` | As strict on expired updates. The order is now required to wait for the step's end, which is the recorded cost of bug 99. |
| `known_bug_21_…` | It tries six seconds, since the floor has gaps. It shows the same failure. |
| `a_key_that_is_changed_under_a_date_ahead_…` | Stricter: the update must be saved. It is signed a minute later than before, so that it is not older than its key. |
| `known_bug_98_…`, which became a test, and `a_whole_history_is_pinned` | Stricter, and as strict. |
| The simulator's seeds for dates | **Weaker than the cost required.** Operators stood ready after steps back too, and when too few clocks were wrong to move the log. *Since mended: only if a quorum may have voted for a date ahead.* |
| `two_leaders_can_neither_hide_a_power_cut_…` | Unchanged, but its leaders come strictly in turn, which hid [bug 138](bug-138-power-cut-hidden.md). |

## Tests of 91a8ce8 that are gone

Each of the twelve has a successor.

| Gone | Successor | Verdict |
|---|---|---|
| `a_registrar_that_keeps_changing_others_nsec3_records_makes_no_query_wait` | `…_makes_no_referral_wait` | Weaker, as Rule 3 requires: 50% of denials may wait, in place of 1%. Referrals have the same limit and load, over 15 s in place of 4 s. |
| `a_replica_that_cannot_store_a_newer_version_from_another_folder_answers_from_its_own` | `…_keeps_its_own_and_denies_nothing` | As strict, for a refusal. |
| `a_wait_ends_marked_at_the_time_limit_or_when_the_replica_is_cut_off` | `a_wait_ends_in_a_refusal_…` | As strict, with one more case. |
| `what_cannot_be_vouched_for_is_marked_or_refused` | `what_cannot_be_vouched_for_is_refused_and_only_a_guard_gets_it_marked`, `in_an_outage_all_is_served_that_is_not_in_doubt` | Stricter. |
| `a_replica_that_returns_from_a_suspension_does_not_get_the_reserve` | `…_has_the_room_that_it_had_and_not_the_reserve` | As strict, by an earlier review. |
| `a_site_that_moves_back_to_an_old_machine_revives_none_of_its_tickets` | `a_site_does_not_move_back_to_an_old_site_key_and_revives_none_of_its_tickets` | As strict, by an earlier review. |
| `an_update_near_its_expiry_is_not_sent` | `an_update_is_sent_until_it_has_expired_and_no_longer` | As strict. The old one pinned bug 34. |
| `it_takes_five_sites_to_make_the_client_give_up_an_attempt_in_a_race` | `no_number_of_sites_that_say_servfail_makes_the_client_give_up` | Stricter. The old one pinned bug 56. |
| `the_losers_of_a_race_stay_out_of_the_log_and_get_no_receipt`, `while_the_signers_are_behind_only_hopeless_attempts_are_turned_away`, `an_attempt_waits_for_the_deletion_of_its_name_but_not_for_long_nor_against_a_peer` | `every_loser_of_a_race_is_refused_for_good_even_while_the_signers_are_behind`, `in_a_race_beside_paused_sites_…` | As strict. The old ones pinned the shortcuts of bug 56, which are gone. |
| `updates_beyond_the_budget_get_servfail_until_there_is_room` | `waiting_updates_keep_no_message_and_take_no_room_from_another_connection`, `registrars_that_fill_the_pool_together_…` | As strict. The shared budget was bug 44. |

## Tests that the later fixes of bugs 31, 52, 56 and 57 changed

A second reviewer, who wrote none of those changes, read these and ran them. The exceptions are the lab's loads, which were only read.

| Test | Verdict |
|---|---|
| `one_site_cannot_grow_the_zone_beyond_the_memory_of_the_others` | It tries 5 times, where the expected failure tried 20. It still fails within 4 s without the voters' rule, and asks for two recoveries besides. |
| `one_lap_in_small_versions_makes_up_for_any_outage` | As strict. Its blocks are now 250 ms apart, which gives the largest steps, and its limits are the same. |
| `an_overload_makes_blocks_small_and_then_the_queue_short_until_it_is_over` | As strict. A full block has 15 updates in place of 30, and the counts are still exact. |
| `voters_accept_no_more_work_…`, `updates_do_not_wait_long_behind_…` | As strict. They are the expected failures with the same assertions. |
| Three tests of the client and five loads of the lab that now send `unordered` | As strict, since that keeps their load as it was. But no load then meets the holding back, which hid [bug 102](bug-102-one-name-one-round.md). |
| `a_connection_outside_the_rush_waits_behind_few_of_it` | **Weaker by accident.** Its limit now binds every wait, but with no queue for the rush it still passed 5 times in 15. *Since mended by a second test.* |
| `racers_get_their_turns_…`, `no_attempt_in_a_race_of_400_…`, `only_the_refused_are_in_a_rush_…` | As strict for what is left. Their assertions on rests and seats went with those. In the first the thread is never idle, so only its count of turns can fail. |

## The tests that changed with the finalizations and the loading site

A model that did not write those changes ([bug 23](bug-23-restored-quorum.md), [24](bug-24-three-old-disks.md), [48](bug-48-dear-steps.md) and [71](bug-71-dark-after-a-restored-quorum.md)) read them, and saw each successor fail without its fix.

| Gone | Successor | Verdict |
|---|---|---|
| `known_bug_23_a_restore_of_under_a_second_is_found_out` | `a_restore_of_under_a_second_leads_to_no_vote_against_what_a_peer_has` | It asks for less: the replica may vote, from the peer's finalization. That loses nothing, as `a_quorum_whose_restore_no_mark_shows_…` shows on real processes. |
| `known_bug_23_a_restored_quorum_waits_for_a_sound_site_that_is_still_loading` | The same, expected to pass | As strict. The loading site is now a real replica, and never ends its loading. |
| `a_replica_that_has_rejoined_does_not_vote_for_a_block_in_the_next_epochs_first_view` | `…_does_not_vote_in_an_epoch_that_may_have_begun_before` | Stricter where the epoch may have begun before. Elsewhere it allows the first view, as the model does. |
| `known_bug_48_a_step_of_9_mb_is_handed_out` | The same, expected to pass | As strict. |
| `known_bug_71_a_restored_quorum_beside_a_sound_site_leaves_the_zone_dark` | `…_does_not_leave_the_zone_dark` | **Weaker than the bug required.** It asks for the saved name at all sites, but its disks are too young to show what was left of the bug. *Since mended by a second test.* |

## The guard's tests, and those that the limits for proofs changed

These were read by someone who did not write the changes.

| Test | Change | Verdict |
|---|---|---|
| `known_bug_64_…` | Now `an_early_serial_ends_only_the_answers_that_would_show_a_lower_one` | Stricter: the same assertion, and two more. |
| `known_bug_16_…` | Now `someone_on_the_path_cannot_make_status_report_a_rollback` | Stricter: the same scene, three more kinds of stranger, and a true rollback that must be found. |
| `known_bug_35_…` | Now `delegations_that_are_too_large_to_prove_are_refused_at_import` and `every_answer_is_proven_in_a_zone_of_the_largest_names` | As strict. The old zone is refused, and the largest that is accepted must be proven. |
| The two `known_bug_45_…` | Now pass, at a guard that has the registrars' keys | As strict for such a guard. The old scene, without the keys, still fails, and is an expected failure again. |
| `refusals_keep_their_numbers_and_codes` | Has number 49 | As strict. |
| The server's tests of large answers | The 10 kB of TXT moved from the apex to `large.quill.` | As strict: the answer is as large. |
| `large_answers_need_tcp_and_stay_readable_beyond_the_reach_of_pointers` | 320 NS records in place of 500 | As strict: it still asserts that the answer passes 16 KiB. No test has a referral of 27 kB any more, which no zone can hold. |

## The tests that changed with the shorter pauses, the gateways and the stretched leases

Their reviewer wrote none of the changes, and ran the first five with the fixes switched off.

| Test | Verdict |
|---|---|
| `views_that_are_never_finalized_…` | **Weaker by accident,** though its text was unchanged. With the new pauses it passed without the limit on returns, at 459 views of 540. *Since mended: the limits are 300 and 444, for 227 and 423.* |
| `known_bug_43_a_pause_outlasts_…`, now `no_pause_outlasts_…` | The same scene. It fails with the old pauses. The longer attack has only a unit test as its expected failure. |
| `known_bug_53_a_site_that_calls_…`, now `…_is_served` | Stricter: it also asks for steps, and fails if the caller does not claim. |
| `known_bug_53_no_site_holds_a_lease_…`, now `sites_hold_leases_once_…` | As strict: the same routes, in a whole cluster. It fails without the stretch. |
| `beside_two_silent_sites_a_leader_is_given_more_time` | As strict. It pins 400 ms in place of 125. No test pins the 125 ms of a first view any more. |
| `a_day_without_a_finalization_leaves_two_thousand_views_…` | **Weaker:** 5,000 views. That is the recorded cost of bug 43's fix. |
| `known_bug_43_a_leader_can_use_up_…`, `two_hostile_sites_feign_no_outage_…` | The same. One was renamed, and the other lost a switch for more seeds. |
| `no_leader_can_use_up_the_long_timeouts_…` (new) | Its scene with slow links passes without the fix. That with the slow disk fails. |

Someone who wrote none of them read the changes that came with bugs 114 to 117.

| Test | Verdict |
|---|---|
| `a_stranger_gains_nothing_by_a_claim_…` | Stricter at its end: a name lapses after 20 s, not 60. It no longer requires that a site can change its name at once, which is the recorded cost of bug 114. The fix of bug 159 later changed only how it sets what the site was told. |
| `no_answer_is_stale_with_stretched_leases` | As strict. Half of the draws are still the longest stretch, and it must now catch a mutant. |
| `views_that_are_never_finalized_…` | Stricter: both limits are lower. The second is only 5% above what the run needs, so a change of schedule may trip it. |

## The warden's tests

A reviewer who wrote none of them read what `d04560d`, `312fa98`, `41da3e3`, `1913517` and `b94f7ea` changed.

| Test or checker | Verdict |
|---|---|
| Five known bugs of 41, 49 and 53 in `machine/tests.rs` and `limits.rs` that became plain tests | As strict: they lost only `should_panic`. But `Vote::Unknown` changed its meaning to "no scout can work", so two of them and `no_replica_is_suspended_until_...` no longer played their scenes. *Since mended: they use `Undecided`, and the last tries four findings.* |
| `a_replica_cannot_call_a_token_on_the_network`, `a_port_that_a_firewall_refuses_is_named` | They follow the fixes: the first now limits the calls, as only a site with a token does, and the second has a site that runs. What is left of the second has a known bug of its own. |
| `survivors_answer_every_query_while_their_replicas_are_restarted` | As strict. Only its comment changed. Both restarts now come when the recovery is overdue. |
| `each_of_five_is_replaced_while_two_are_silent` | As strict. It only prints more. |
| `what_a_replica_has_erased_is_gone_from_its_memory` | Stricter: it no longer passes over the first voting key. |
| The warden's model | Stricter, by a promise, a lie, three mutants and the cold recovery of all sites. With that last, `--faults 2 --lockstep --backups` failed, in a case that [the models' page](models-in-full.md#the-warden) allows to be slow: the old mark and the old folders came from two backups, and the model excused only one. *Since mended.* |

`survivors_answer_every_query_while_their_replicas_are_restarted` failed in five of nine runs on busy cores. It asked for a name that was being updated as the outage began, which the Rules refuse while that update is in doubt.
It now asks for a name that was sealed before, and still allows no refusal and no loss. In one of five runs that asked for both, the writer's name was refused 3,862 times and the sealed one never.

## The guard's tests that bugs 146 to 152 changed

Each row was read by someone who did not write the change.

| Test | Verdict |
|---|---|
| The made-up sites of `strangers.rs`, which now count connections and can withhold a verdict | As strict. No existing scene meets either. No other existing test was changed for bugs 146 to 150. |
| `an_early_roster_does_not_end_the_answers_in_an_outage` | Now `known_bug_151_…`, with the same scene, since [its fix was undone](bug-152-old-keys-outvote-a-later-roster.md). Its last assertion went with that fix. |
| `an_earlier_roster_counts_neither_…` | The same assertions. It waits until the four are lost, since the three no longer count as in reach. So it no longer shows that the three have been heard, which the new `two_old_keys_and_a_site_that_was_cut_off_…` does. |

## The tests that changed with the holders of a block, and with the rejoin beside four sites

Their reviewer wrote none of the changes. It ran those of the replica, and read the last.

| Test or checker | Verdict |
|---|---|
| `a_seal_whose_block_a_quorum_has_forgotten_…` | Stricter on votes. It still requires a vote beside three holders, which is what two liars leave of a quorum. |
| `it_rejoins_only_when_…_2f_stand_in_one_view`, and the model of a rejoin | Stricter on votes. Four old disks no longer rejoin, which the README lists. |
| `known_bug_23_…_by_under_a_second_casts_no_vote`, now `…_goes_on_from_a_peers_finalization` | As strict. It also requires the vote that goes on from the finalization, and that a forged one is ignored. |
| `three_sites_with_snapshots_from_before_…` | Stricter by a third recovery. It keeps the last keys in the snapshot, which it then needs. The other callers of `three_sites_rejoin` still remove them. |
| `a_volume_that_comes_back_at_once_as_another_device_is_used` | As strict on the outcome, and it now requires that the warden notices the volume. It no longer plays a replica that votes on the old volume meanwhile, whose copy is rightly taken for an old disk. |

Another reviewer, who wrote none of them, read the changes that followed.

| Test or checker | Verdict |
|---|---|
| The warden's model, two backups | **Wider than it had to be.** It went by the disk alone, and so also excused old folders beside a mark that a crash had left behind, where no mark was lost. *Since mended: it takes one backup of each, and `--faults 2 --lockstep --backups` holds.* The state that is left is the one that a single backup of both gives. |
| `survivors_answer_every_query_while_their_replicas_are_restarted` | Rightly replaced, and as strict for its promise: each query is sent once, and none may be lost or refused. The Rules require the refusal of a name in doubt, which the old test took for a failure. It no longer asks for a name that was being updated. |
| The scout's three unit tests, `known_bug_53_idle_ports_...`, `a_connection_that_a_replica_has_not_taken_...` | The same cases and verdicts. |
| `what_a_replica_has_erased_is_gone_from_its_memory` | Stricter: it searches for more secrets. |
| Three tests in `machine/tests.rs` that use `Undecided` | As strict. They play their scenes again. |

That test of the survivors passed four runs of four, and `each_of_five_is_replaced_while_two_are_silent` fourteen of fourteen with no query lost, while the two shared three cores.

## The last changes

Their reviewer wrote none of them, and only read them.

| Test or checker | Verdict |
|---|---|
| `an_update_passes` in the guard's `strangers.rs`, and its fourth registrar | As strict. The earlier tests send the same forgeries and require the same. |
| The simulator's seeds for dates | Stricter. Operators stand ready in a subset of the earlier cases, and nothing new is drawn. |
| `a_stranger_gains_nothing_by_a_claim_…` | As strict. Only the type in its setup has changed. |
| `roll_back_after`, and `a_site_that_has_lost_its_secrets_keeps_…` | As strict. The same steps and assertions, in helpers. |
| `each_unsealed_block_is_executed_once_…` | As strict. Its helper makes the same bytes. |
| `known_bug_09_two_hostile_sites_feign_an_outage_…` | It takes a falling serial as well as a missing update for its failure. Both are stale answers, and any other violation still fails it. |
| The promise check's `registrars` | As strict on a registrar that exceeds its share, which the scene could no longer set up. **It plays less of another flood:** the one of stock updates is left to the slower registrar, at a tenth of the pace. |
| The test of a light load with one percent loss, as an expected failure of bug 22 | **Weaker,** and openly so: it had passed by the luck of its seed, and the bug is listed as open. No test now bounds the delay in that scene. It stops at the first late seed, so the later ones are not checked for marked or unsaved updates. *Since mended: see the last section.* |

`forged_and_endless_tickets_put_off_no_recovery` failed once on busy cores, after all its recoveries had gone through. It waited for a decoy from a hostile site that had been left out as a leader, and no more notices were coming.
It now has a site recovered again until both have proposed one, and each such recovery must succeed too. The last section reviews that change.

## The tests that changed with bugs 60, 90 to 93, 116 and 117

Their reviewer wrote none of the changes.

| Test or checker | Verdict |
|---|---|
| `a_site_is_absent_only_after_two_seconds_…` | Stricter: five fresh pledges must still clear every name, and may not show the serial yet. |
| `no_answer_in_an_outage_is_stale` | Stricter: no serial may fall, except in the scene with more than two faults. |
| `known_bug_09_a_site_that_only_stands_in_…` | As strict. It waits longer than survivors refuse anyway, so a fix could now make it pass. |
| `three_sites_with_snapshots_from_before_three_recoveries_…` | It has three recoveries in place of two, which is harder. Its snapshots keep the keys for the third period, which is easier. The scenes without recoveries still lose those. |
| `crates/check`: `FINDING_ABSENT` | **Still wider than [bug 120](bug-120-refusals-when-an-outage-begins.md).** It allows 3 s, for refusals that last up to 2.4 s. It also allows them after the failure of a site whose pledge was not needed, which the record does not show. It excuses no wrong answer, and no refusal with two faults. |

## The tests of the order of updates

A reviewer who wrote none of them read what `eb00624`, `d7cdbc8`, `7f6efb2` and `bd26548` changed.

| Test | Verdict |
|---|---|
| `no_peer_is_shown_an_update_while_…` | Stricter: a fifth update must fail too. |
| `known_bug_31_an_update_that_needs_the_room_of_another_name_…`, now `an_update_that_adds_glue_keeps_its_order_…` | Stricter: the same pair, in both orders. The quota has an expected failure of its own. |
| `a_connection_outside_the_rush_…`, `no_update_passes_one_of_its_connection_…` | As strict. Parts moved into functions, with the same limits. |

## The changes that were still unread

Their reviewer wrote none of them. It ran the first two scenes, and only read the rest. Nobody else has read its two mends.

| Test or checker | Verdict |
|---|---|
| `with_one_percent_loss_…` | **Weaker than its reason required.** Seed 1 is late, so no other seed ran, and nothing short of 10 s bounded the delay. *Since mended: all ten seeds must have no marked answer, no unsaved update and no other violation, a median within 1.2 s and no update over 4 s. The 2 s are judged last.* Three of the ten are late, at up to 2.3 s. |
| `updates_hidden_behind_a_forgery_…` | As strict on the outcome, in two runs where there was one. That an honest leader is benched now follows from the setup, since the fix of bug 142 prevents the framing. **The first run no longer had to show that it hid anything.** *Since mended.* The planted bug does not fail the second run, so what guards against it is the last plan in `plans/planted.txt`. |
| `forged_and_endless_tickets_…` | As strict. The count of incarnations is still exact, each further recovery must succeed, and both hostile sites must still propose a decoy. The loop repeats the attack, and no assertion. A decoy may now fall on a lone recovery, and not on the overlapping ones. |
| The warden's model, two backups | Narrower than the version before, and still wider than at 91a8ce8, by old folders and an old mark from two backups. It excuses only slowness, in the case that [the models' page](models-in-full.md#the-warden) names. |
| `a_stranger_gains_nothing_by_a_claim_…` | As the earlier review says: stricter at its end, and no longer requiring that a name can change at once. |
| `no_answer_is_stale_with_stretched_leases` | Stricter by a mutant and by stretches that differ and change. No seed now has every lease at its longest from the start. |
| `views_that_are_never_finalized_…` | Stricter: both limits are lower. |

## The simulator's operators, after bug 158

A reader who did not write it read `62f97db`. **It is weaker, by the case of open [bug 100](bug-100-steps-beside-stalls.md):** the simulated operators may now order `take-date-back` also when a benched site
that was rebooted is one of the five without an uptime. They still order it only when an honest site reports a jump back, and every verdict and answer is judged as before.

## The tests of a survivor, after bug 127

A reader who did not write it read `c4b025d`, which asks a survivor for its DNSKEY in place of its SOA. Nobody else has read the mends.

| Test | Verdict |
|---|---|
| `what_root_writes_in_a_sites_folder_…` | As strict: any record showed that the service answers. *The key must now also be signed and marked.* |
| `a_survivor_does_not_listen_where_…` | As strict. Both would have passed with an empty answer. *It must now have one record.* |
| `three_survivors_renew_the_signatures_…` | **Weaker.** It had required an SOA and a seal before the renewal, and then required nothing of either, although its survivors trail the cluster just as in the bug. *Since mended: all three must refuse both, and deny without an SOA.* The NS records are as good as the SOA for showing that signatures have expired. |
| `a_survivor_serves_despite_a_bad_version_…` | **Weaker** in the same way, so nothing showed that a bad file does not count as a renewal. *Since mended likewise.* |

## The tests of a survivor and of a guard, after bugs 127, 176 to 179 and 185

A reader who did not write them read `a8e2413` and `13cb014`, and ran the tests. A second reader checked the first two mends, as told below the table.

| Test | Verdict |
|---|---|
| `a_signer_that_met_no_other_…`, `a_late_survivor_gives_up_…` | As strict. A renewal keeps the serial by design, so they demand exactly that one, and a higher height. |
| `a_survivor_shows_no_serial_until_it_has_that_of_the_estate` | Stricter: every earlier assertion is kept. |
| `a_signer_whose_renewal_fails_at_its_last_step_…` | As strict. Both signers must show the one serial, also after a restart. Another test shows that an older one is withheld, before and after a restart. |
| `a_survivor_that_misses_a_second_renewal_…` | Stricter: a refusal no longer passes. |
| `known_bug_127_a_survivor_that_is_not_told_…` | **Looser than the one it replaced.** It would have gone on failing as expected if the survivor had shown the later serial. *Since mended: only a lower serial counts.* |
| The fixture `survivors`, `serves`, the test of a bad version, and `a_survivor_does_not_listen_where_…` | Stricter. |
| `three_survivors_renew_the_signatures_…` | As strict: the serial must not fall, and the height must rise. It had asserted the wrong denial of bug 179. |
| `a_key_that_the_sites_have_removed_…` | Stricter: the key must be dropped in time. |
| `replays_from_16_true_addresses_…` | Unchanged, but **weakened by the fix of bug 185.** Its registrar now gets its own connections at once, so it passed with one update at a time on the shared ones. *Since mended by `a_registrar_without_connections_of_its_own_can_have_two_updates_under_way`, which was seen to fail with that limit.* |

## The tests of the log's clock, after bugs 100, 138, 170 and 190 to 192

A reader who did not write them read `f662f5b` to `e660ed6`, and ran the tests. Nobody else has read the mends.

| Test | Verdict |
|---|---|
| `after_a_long_stop_five_administrators_…` | **It waited for nothing** before it required that four confirmations had not moved the log, since the three sites had logged and reported all that before the first one. The earlier wait also read the whole of their logs. Asked at once after the *fifth* confirmation, the assertion held in three runs of three, and the log moved 0.1 to 0.6 s later. *Since mended: it must hold for 5 s.* |
| `while_the_clocks_are_right_two_leaders_pass_no_stall_…` | **Weaker in two ways,** and wider in others. The odd seeds no longer played their earlier scene, and a quarter of all runs had 40 s after long cuts too. *Since mended: all 20,000 seeds play the earlier scene with 30 s. The new scenes come on top, and have 40 s only after a cut of under 60 s.* |
| `known_bug_138_…`, `known_bug_100_a_step_forward_…`, now ordinary tests | As strict: the same bodies. |
| `known_bug_100_two_liars_…_replaced`, now two tests | As strict on the outcome, and two sites must still be too few. The case of a restarted replica was left without a test. *Since mended.* |
| `Sites::lead` | As strict. Its blocks can now overrule a site, which only makes it easier for what has expired to take effect. |
| The two `known_bug_170_…`, and the two tests that assert the result of `stamp` | As strict on the leader's rule, for full and empty blocks. They do not show that consensus heeds that result, which was only read. |
| The pinned block and history | They follow the new formats. |
| `Conduct::heeds_dates` | As strict: hostile leaders propose what they did before. |

The second reader wrote neither the tests nor the mends, ran both tests, and accepts both mends.

- **Five administrators.** Stricter. With the fifth confirmation moved ahead of the 5 s, the test fails with "four confirmations were enough", as it must.
- **30 s and 40 s.** At least as strict as before `f662f5b`, by reading. Each of the 20,000 seeds begins with the same draws, the same four faults and the same 30 s, and then plays four more faults. The 40 s apply only after a cut of under 60 s, which the earlier test never drew.

## The tests that changed with bugs 94, 180 to 183 and 195

Their reviewer wrote none of the changes. It ran those of `forks.rs`, `liars.rs` and `starvation.rs`, and read the rest. Nobody else has read its mend.

| Test | Verdict |
|---|---|
| `known_bug_94_…`, now `a_site_keeps_what_it_has_stored_since_…` | Stricter: the same assertions, with all of the warden's notes set back. |
| Three tests that no longer wait for the warden's own seal | Stricter: the site may now stop at any moment. |
| `a_cold_candidates_folder_does_not_cost_…` | As strict, in a harder scene. The second warden is now the one that `up` starts. |
| Two tests in `starvation.rs` whose thief shows a seal | As strict. Each still waits for the ticket, so a seal that did not do would fail it. |
| `the_pipe_of_a_dead_replica_does_not_speak_…` | **Weaker now and then.** It read the thief's seal before the site's next start, which may write a higher one. The lie would then get no ticket even if it were heard. *Since mended: it reads the seal once the replica is stopped.* |
| `a_thief_cannot_make_up_a_height_…` | As strict: a forged seal gives nothing, where it gave the height 0. |
| `updates_are_saved_on_links_that_take_seconds_…`, `two_sites_that_are_short_of_memory_…` | As strict. A part moved into a function with the same values, and the new flag is off in the old scene. |
| `a_replica_votes_again_after_a_failed_flush_…` | As strict. It still waits for a failing disk in each round. |

The commits of bugs 180, 182 and 183 only add tests.

## Two mends, in `b14107f` and `794b551`

A reader who wrote neither read them, and ran both tests.

| Test | Verdict |
|---|---|
| `the_pipe_of_a_dead_replica_does_not_speak_…` | Stricter. The seal is read once no process can write a higher one, so the lie would get a ticket if it were heard. The assertions are unchanged. |
| `known_bug_127_a_survivor_that_is_not_told_…` | Stricter. Only a serial below the signer's gives the expected panic. A refusal, the later serial, or a signer without a serial now fails the test. |

## The tests that changed with bugs 31, 127 and 185

Their reviewer wrote none of the changes. It read them all, and ran them.

| Test | Verdict |
|---|---|
| `known_bug_31_…_quota_of_another_name`, now an ordinary test | As strict: the second update must wait. The tests with a guard and a client show that each gives the claims. |
| `known_bug_127_…_not_told_…`, now an ordinary test | Stricter: the same assertion, and a refusal before and after a restart. |
| `known_bug_185_…`, now `nor_does_it_beside_16_other_registrars` | As strict: the same body. Its sites list the dates themselves, so it does not show that real ones do. |
| The client's `no_site_is_shown_an_update_while_…` | As strict. After the opening update, only the rule of names holds the second back. |
| The guard's `no_site_is_shown_an_update_while_…` | As strict: two of the three may be shown, and no more. It now counts what any site sees. |
| Three tests with `pair.` in `strangers.rs` | As strict on two updates being under way together. They no longer require that of a connection's first two, which is a recorded cost of the fix. |
| `an_update_that_may_not_fit_its_quota_keeps_its_order_…` | As strict on the bound, since three fit and no round has more. Its new neighbour shows an update that does not fit. |
| Two tests in `receipts.rs`, and `three_survivors_renew_…` | Stricter: each has the old assertions, and two have one more. |
| The three tests of bugs 104 and 181 in `sim/full.rs` | As strict on the log's progress: the same seed and bounds, and the loss of blocks ends 2 s before the cut. They no longer show that a full site loses its turns for proposing no updates, which they showed by luck. |

## The tests that the fixes of bugs 100 and 215 changed

A reviewer who wrote none of those changes read them, and ran the ledger's.

| Test | Verdict |
|---|---|
| Ten tests in `ledger/tests/main/dates.rs` that end a step forward (`end_step`) | **Looser, by two blocks.** They required the first block after the step to execute updates, and now require the third. They were changed because they failed with the fix. *Since made exact: the two blocks before must execute nothing.* |
| `an_outage_that_the_steady_time_takes_in_by_two_leaps_…` | **Looser, by up to five blocks,** since three of its sites look rebooted. *Since made exact: the update must be saved by the block of the third site that was not, and no sooner.* |
| The expected failures that became tests, and `a_whole_history_is_pinned` | As strict. |

The log cannot keep the old bounds beside that fix. Up to the first block after the step, it sees the same in those tests as in `a_step_back_just_after_a_power_cut_that_has_ended_a_step_…`, where that block would give effect to what has expired.
It takes three sites' words to tell the two apart, since two may lie. Only rebooted voters could tell sooner, and if they withheld their votes, two silent sites would stop updates. So the delay is a [cost of the fix](bug-100-steps-beside-stalls.md#the-last-cases-that-could-be-fixed).

## The tests that changed with bugs 126, 161, 171 and 245

Their reviewer wrote none of the changes. It ran the model of freshness, and read the rest. A second reviewer checked its addition, in the last row.

| Test | Verdict |
|---|---|
| The model in `freshness.rs` | As strict. A run may now grant after the first block since its start, which is the earliest that the code allows, so the world is harder. `is_alone` holds exactly when the old test did. All bounds are kept, and every earlier mutant is still caught. |
| `a_restarted_replica_waits_out_the_longest_grant_of_its_last_run` | As strict, but it never reached the new wait, since no quorum had released anything. *It now also requires that wait of a replica whose handover is released, and a release after it.* |
| The three expected failures that became ordinary tests | As strict for bug 171, and stricter by two seeds for bugs 126 and 161. |
| The setup in `sim/full.rs`, for bugs 104 and 181 | As strict on the outcome. The two sites are still full, and benched for at least a minute of the log's time, before the third is cut off. The expected failure of bug 181 shows that the log can stop from that state. The scene no longer shows that being full is enough to lose one's turns, which nothing promises. |
| The addition to `a_restarted_replica_waits_out_…` | Stricter: it only appends a case, and the earlier assertions are unchanged. The test passes, and fails when `on_restart` is made to wait for nothing. Both were run. |

## The tests that changed with bugs 96, 111 and 221

Their reviewer wrote none of the changes. It ran those of `forks.rs`, and read the rest.

| Test | Verdict |
|---|---|
| `known_bug_111_a_thief_shows_…`, now `a_thief_that_shows_its_warden_the_fork_of_another_site_is_not_believed` | As strict: the scene and the assertion are unchanged. |
| `nothing_else_that_a_thief_leaves_…` | As strict. It reads the same six folders, and an error is now an item, which fails it too. |
| The ledger's `rescue.rs`, and `testimony.rs` | As strict. They pick the same blocks by the same epoch. |
| The simulator's sleeper | As strict. It forges with the anchor of the very epoch that it attacks, so its certificate is as good as its keys, as before. |
| `finalization` in the tests of `fitness` | As strict. It signs for epoch 0 and the genesis, as before. |

## The tests that changed with bugs 66, 132 and 210

Their reviewer wrote none of the changes, and read them. Nobody else has read its mend.

| Test | Verdict |
|---|---|
| The simulator's `expect_light` | Stricter for a successor that has executed its handover. But **weaker in the very scene of bug 210:** a site whose old replica had only a proof of the handover was left out until its successor had executed that, which without a quorum it never does. *Since mended: the site counts as soon as the old replica's proof names a sound successor that runs.* A site without one is still left out, and rightly, since [it must not pledge](bug-240-restart-forgets-a-handover.md). |
| `known_bug_210_…`, now a scene and a fixed seed | Stricter: 16 cases with the checker's 3 s. The seed could pass for nothing until the mend above. |
| `known_bug_66_…`, now a scene | Right to replace. It required that a key count which the site cannot know, and the scene requires that the site serves. |
| `known_bug_132_…`, now an ordinary test | It asks for a pledge only once the block is listed, which is less, but more would be unsafe. The scene in the simulator requires that the survivors serve. |
| The other four | As strict: a new argument, a further assertion, and the format. |

## The tests that the fixes of bugs 31, 96, 232 and 261 changed

A reviewer who wrote none of those changes read them.

| Test | Verdict |
|---|---|
| `known_bug_31_an_update_that_was_saved_before_…`, which was removed | Rightly replaced. It handed the sender an old room, which no honest site signs now. The two new tests require that at the site, one of them on real processes. No single test plays the whole scene with two hostile sites. |
| `end_step` and `an_outage_that_the_steady_time_takes_in_by_two_leaps_…` | Stricter than before they were made exact: each early block must now execute nothing. They remain looser than before the fix of bug 100, as said above. |
| `a_whole_history_is_pinned` | As strict. Only the digest has changed, with the clock's new byte. |
| `status_and_a_guard_find_a_rollback_even_after_…` | As strict: it damages the same file, and now names it. |
| `someone_on_the_path_cannot_make_status_report_a_rollback` and `a_version_that_a_guard_sees_while_status_asks_…` | As strict: only the encoding of their stand-ins has changed, and no assertion. |
| `three_survivors_renew_…` | As strict on there being one seal. It leaves out only the files that end in `.lock`. |

## The tests that changed with bug 295, and two earlier changes

A reviewer who wrote none of those changes read them.

| Test | Verdict |
|---|---|
| `stand_still`, the fixture of three tests of the rejoin | As strict. The old scene was the bug. In the new one the replica still rejoins unless a mark or an epoch forbids it, and two of the tests require that it does, so no refusal passes for nothing. The expected failure of bug 24 now has the three restored sites of its name. |
| The case of a later epoch in `it_rejoins_only_when_…` | As strict. Six standings are now refused for their number alone, and the added line with four keeps the epoch under test. |
| `a_replica_whose_files_are_gone_is_not_restarted_while_its_candidates_fail` | As strict on what it names: the assertions are unchanged, and the wait fails the test if the file never comes. It no longer meets, by chance, a replica that loses its files before it has reported the zone. The warden does not spare that one. |
| The mend of `expect_light` | Stricter. Every site that counted before still does, since a successor whose own roster names it is still enough, and one that only the old replica's proof names now counts too. The limits are unchanged. |

## The tests that changed when the fix of bug 176 was undone

A reviewer who wrote none of those changes read `699c170`, and ran the simulator's tests that it changed.

| Test | Verdict |
|---|---|
| `known_bug_229_…`, now an ordinary test | Stricter: the same scene and 40 seeds, and the scene must come about. |
| `one_hostile_site_completes_no_two_majorities_of_halts` (bug 226), now `a_hostile_site_between_two_last_versions_…` | Stricter on the serial: all 40 seeds are checked, where it stopped at the first that suited. It no longer requires a later SOA, which is bug 176. |
| `four_survivors_give_denials_the_soa_…` and `four_sites_give_denials_an_soa_whenever_…` | **Now expected failures,** which is the recorded cost of the undoing. The two `no_serial_falls_whenever_…` keep every other check of the second one's scene, on four fixed seeds. |
| `bind_resolves_unsigned_delegations_from_four_survivors_…`, removed | **It has no successor on real processes,** and cannot pass while bug 176 is open. The simulator shows the missing SOA of four survivors, and another expected failure shows that BIND needs it. |
| The tests of bugs 227 and 228, `the_note_of_a_halt_…`, and the five tests and two mutants of halts in the model | Rightly removed with the code that they tested. The model is exactly as before `a86b3ff`, and still checks that no serial falls. |
| The guard's `a_denial_has_the_later_soa_…`, and the later SOA in `in_an_outage_all_is_served_…` | The same: both files are exactly as before `a86b3ff`. |
| Two earlier changes that nobody had reviewed: `9e8bbe6` stopped three sites sooner in the test with BIND, and `1db5394` played further seeds until one suited | Moot. The first test is gone, and the second has fixed seeds that are all checked. |

## The tests that the fixes of bugs 271 and 272 changed

A reviewer who wrote none of those changes read them.

| Test | Verdict |
|---|---|
| `known_bug_271_…`, now `a_guard_outwaits_far_sites` | As strict: the same scene, hold and assertions. Its guard is now told the distances, as `septet cluster-file` tells a real one. No test checks the value that this writes. By hand it was 500 at the default settings. |
| Four others that build a cluster file | As strict: they only leave the new field empty. |

## The races mended in `ea8d2ae` and `3f37d10`, and the tests of bug 246

A reviewer who wrote none of those changes read them, and the logs of the first two rows' failures. It tightened those two tests, and ran each ten times. [A second reviewer](#the-mends-of-c21d78f-and-the-test-of-bug-366) has read its mends.

| Test | Verdict |
|---|---|
| `a_survivor_that_is_given_the_renewal_…` | The test was wrong. The server shows the serial one view before it drops its doubts, and no document promises both at once. The mend was looser: it passed over SERVFAIL for 5 s. *Since tightened: any serial shown must be the later one, the query for the name may not be lost, a refusal must be empty, and the answer must have the DS.* **It remains looser in time, by 1 s.** No document gives a bound, and nothing outside the server shows its second view but the answer itself. |
| `three_survivors_renew_…`, the new cluster's first answer | Probably the test was wrong: a site's status does not promise that it has a lease at the next query. That is not proven, since the one failure, under overload, did not keep the reply. The mend was much looser: it passed over lost queries and any reply without the record, NXDOMAIN too, for 180 s. *Since tightened: each query must get a reply within 1 s, as at first, and that must be right or an empty SERVFAIL.* **It remains looser in time:** refusals may last the 5 s that [a site has after a fault](the-check-in-full.md). |
| `three_survivors_renew_…`, the wait for three sites to end | As strict, and the test was wrong. It watched another port than the command asks, and the command rightly refused while that was open. |
| Three `an_order_to_erase_a_fork_…` | As strict in their assertions, and the test was wrong: its own `rm` raced with a rename. With `-f` it would no longer notice a wrong path. |
| `the_pipe_of_a_dead_replica_…`, two waits | As strict. Both only set the scene, and the test still requires that the candidate has the dead replica's process id. |
| `crowding.rs` and `starvation.rs` | As strict. The scenes need `first-seal` to be absent, whether or not it had been written. |
| `known_bug_246_…`, now two `timeouts_grow_long_enough_…` | Stricter: the same scene and its control, with under 10 s in place of 20 s, for every gap and not only the first. A run with no finalization fails. Their sites seem slow for one sample, so they say nothing of spells of 0.9 s or more. |

## The test that changed with bug 360

A reviewer who did not write the change read it.

| Test | Verdict |
|---|---|
| `known_bug_127_a_survivor_with_a_very_old_testimony_…`, now `known_bug_127_a_survivor_believes_a_lost_history` | Rightly replaced. Its control required that a higher seal with an early date be ignored, which is the wrong answer of bug 360: the survivor cannot tell the two cases apart. The control's very inputs are now the expected failure, and the README's row has widened to match. The old failing case, a seal dated after the testimony, is refused as before, and is no longer in this test. `a_survivor_that_is_not_told_of_a_later_estate_…` covers it. |

## The mends of `c21d78f`, and the test of bug 366

A reviewer who wrote none of those changes read them, beside the tests as they were before `ea8d2ae`, and saw each pass once.

| Test | Verdict |
|---|---|
| `a_survivor_that_is_given_the_renewal_…` | Accepted. It is stricter than the original about what is answered: no other serial may show, and the DS must be there. **It is looser in time, by 1 s** of empty SERVFAILs. The deadline is read before each query, so a pause of the test alone cannot fail it. |
| `three_survivors_renew_…` | Accepted. A lost query, a wrong code or a missing record fails at once, as in the original, and the comparison is the same. **It is looser in time, by 5 s** of empty SERVFAILs for both queries together. That bound is the one for a site after a fault, applied to one that has just been founded. |
| `known_bug_366_a_second_founding_begins_above_the_serials_of_the_first`, now an ordinary test | Stricter: the same two foundings must be 16 million apart, in place of 2, and four more steps are checked. Beyond step 64 it requires only that the serial does not fall. |
| The new `known_bug_366_…_that_has_served_for_long` | It fails by its own assertion, since 19.4 million versions exceed the lead. It does not show the lost updates, nor [the two cases found since](bug-366-second-founding.md#what-the-first-fix-left). |

## The tests that changed from `b2b63fa8` to `fc0fb532`

A model that wrote none of the changes read them, and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `an_update_that_was_forgotten_ahead_…`, `only_an_open_update_…` | Only level 7 | **Too loose:** neither demands availability |
| Four other tests of shared steps | Only level 7 | Right: level 8 gives that up |
| `known_bug_501_…` | Now a unit test | **Its seed has no successor** |
| `known_bug_502_…` | Its seed passes by another course | **No simulated successor** for an open bug, only a unit test |
| `a_damaged_witness_counts_as_none` | Damages a file with one record | **Too loose:** with two, the older is believed |
| `a_survivor_that_cannot_tell_whether_a_new_…` | A fellow, not awaited | **Too loose:** alone it refuses anyway |
| Other lone survivors, and the scene `behind` | A fellow, `serve_stale`, or refusals | Right: given up on purpose |
| `settle` in `estates.rs` | Always `--accept-loss` | **Too loose** for sound disks |
| `with_old_folders` | Must not serve | Right, but **one look replaces a second of queries** |
| `Tap::feign` | Hides seals | Harder, but **the fixed scene of bug 9 is no longer simulated** |
| `an_older_soa_that_two_sites_share_…` | Scripted, with a control | **Drops the check of replay** |
| `moves_and_the_registrys_…` | Status 0 or 2 | **Too loose:** never requires 2 |
| `old_release` | Excuses `retire-key` | **Too loose** without a rollover |
| `flaws_of_backup` | Omits keys | **Too loose:** only their TTL changed |
| P5's checker, `three_confirmed_disks_…`, `a_restored_quorum_…`, `known_bug_71_…`, found-out replicas, the upgrade | Only confirmed disks count | Right: given up on purpose. Bug 71's darkness need no longer end |
| The paused warden, scouts, salvage, the token, `--erase-fork`, failed disks | Demand the new behaviour | Rightly replaced |
| Checkers and judge | Excuse poisoned sites and hung witnesses | As strict: only new scenes have those |
| Witness lag, `GivenUp` | Removed with their code | Right: they have successors |
| Bugs 25, 127, 221, 352, 402, 635; `old_disks_…`, `restored.rs` | Ordinary tests, or more cases | As strict or stricter |
| Rollovers, pledges, pauses, counts, fuzzing, fixtures, alerts, flags, bug 41 | Adapted | As strict |

### What was mended

Another model made these changes, and saw each test pass. It planted no bugs to see them fail.

| Test | Now |
|---|---|
| `a_damaged_witness_counts_as_none` | Unchanged. The case of two records is [bug 1020](bug-1020-damaged-witness-slot.md), whose test expects its failure |
| `an_update_that_was_forgotten_ahead_…`, `only_an_open_update_…` | They run at level 8 too |
| The seed of bug 501 | It must break no promise, though it takes another course than it did |
| `a_survivor_that_cannot_tell_whether_a_new_…` | It waits for the fellow's first reply |
| `settle` in `estates.rs` | No `--accept-loss` for sites 3 and 4. It says `--not-restored 3,4`, since the scenes do not wait for the witnesses to confirm those disks |
| `with_old_folders` | It looks 50 times in that second |
| `Tap::feign` | Both scenes of bug 9 also run with liars that show their seals, and must then break no promise |
| `an_older_soa_that_two_sites_share_…` | Two runs must be equal |
| `moves_and_the_registrys_…` | It waits for status 2 |
| `old_release` | It excuses `retire-key` only where `rolling.saved` was unpacked |
| `flaws_of_backup` | It compares the keys, without their TTL |

**Not mended.** Bug 502 still has only a unit test. Bug 1020 is open.

## Further tests that changed after release 0.1.0

A model that wrote none of these changes read them.

| Test | Verdict |
|---|---|
| `a_replica_hears_of_a_round_…`, `a_vote_waits_only_…`, `a_witness_that_hangs_holds_up_…` | Stricter. They allowed votes that the witness lacked. Their successors require that each vote waits, for as long as it takes |
| `a_replica_that_its_witness_has_found_out_…` | Stricter: two of its three cases may no longer pledge, and a fourth is the control |
| `a_sorted_file_without_its_end_…` | Stricter: no cut of any form in any order may change anything. A whole file now deletes only with a count, which has its own test |
| `a_wrong_date_neither_…` | Rightly removed, since no date decides any more. Tests with real processes cover both of its halves |
| `one_old_disk_makes_…` | Stricter: the same cases, and up to five old disks |
| The attack on a sleeper, 8 views ahead in place of 5,000 | As strict: its control fails unless the forgery arrives. Far views have only a unit test, of the filter that drops them |
| The seed of bug 502, removed | **Looser.** *Since mended: it is replayed, and nothing is excused* |
| `c257fba3`, a third query | Stricter: it adds a condition, also to the check that the site does not go back |
| `known_bug_766_the_serial_does_not_fall_…` | **Its scene still failed, and had no test.** *Since restored, under bug 9* |
| A guard with an empty folder, torn and damaged witnesses | As strict or stricter. They demand the new refusals, and keep their old cases |
| `known_bug_780_a_key_is_retired_…` | Rightly moved to the command, which is where the check is |
| The count of the books' entries, and the root in a backup's version line | As strict: one entry more, and all records are still compared byte for byte |
| Bugs 627, 699 and 800 | Stricter: more cases, and what is left is an expected failure |
| A mirror whose port was busy (686) | It waits 180 s in place of 5 s, which only kept an expected failure short. No turn can mend its scene |
| Seals that are taken away, aged proposals, `Founding::serve` | As strict: only their scenes changed |
| `unfit_sites_get_…`, `survivors_with` | As strict in their assertions. The second now restores whole folders and witnesses, and so still has sites that do not know of their loss. Sites that lose only `data/` have other tests |
| The judge dates each copy of a reply by its own arrival (1090) | As strict: a planted signature is caught 1 µs late |
| The promise check's one address for transfers, and `--not-restored` | As strict: its faults, limits and judge are unchanged |

It also mended these, and no second reviewer has read them.

| Test | Change |
|---|---|
| `a_seal_that_few_sites_had_stored_…` | It failed once in CI. It raced with the guard's own query for the SOA, which the sites now decline. With 12 at once, 43 of 152 runs failed before, and none of 472 after |
| Two tests of the serial in `actions.rs` | They use `Cluster::query`, which asks again for 5 s after a refusal. Four refusals no longer pass as four equal serials |
| `Running` in the operators' tests | It waits for a killed warden's children, which still have the ports |

`survivors_answer_every_query_…` failed again on an overloaded machine. One site's restart took over 4.3 s, and so overlapped with the next one's,
which is [what is left of bug 166](bug-166-paused-survivors.md). Starts took up to 11 s there, probably because each flushes the whole file system. The test is unchanged.

A further model read those last changes, and the tests of bugs 96, 116, 364, 461 and 758. Two tests of the serial had begun to excuse lost queries,
bug 758 had lost its test at level 7, and the test of `end-epoch` took a silent site for one that votes. All three were tightened.
The replay of bug 502's seed is still weaker than it was, since it excuses a stall of any length. *Since [mended](bug-1460-void-order-in-the-simulator.md).*

## Tests that changed after `e4cfa297`

A model that wrote none of these changes read them, up to `649a6e5b`. It ran nothing. No fault test's time limits, load or seed were loosened.

| Old test | Successor | Verdict |
|---|---|---|
| `no_replica_is_paused_for_a_scout_that_hears_three_…` | `…_hears_the_two_other_survivors_of_an_outage` | Stricter for survivors. The old test demanded the pause of bug 690. A thief escapes it only with two accomplices, which is a third fault |
| `known_bug_173_…` | `scout::kept_down::together`, and `no_second_of_four_survivors_…` | Stricter: 48 timings of four to seven wardens, and real processes. Both need a scout that works, and the second has failed on an overloaded machine |
| `no_third_replica_is_suspended_even_if_…` | `no_third_replica_is_suspended`, and `seven_overdue_recoveries_…` | As strict: the same three looks. The second has the scouts that are in step |
| `known_bug_774_…` | The same name | Rightly changed: it failed on a restart, which loses nothing |
| The simulator's check of P3 | A dead replica is absent for its own candidate | **Slightly looser**, after a seed failed. That is a real fault, and two sites still may not share an older serial |
| `known_bug_502_nor_does_one_that_was_rebooted_…` | Its opposite, and `a_benched_site_gets_its_turn_…` | Rightly reversed: it demanded a vote by which an expired update could take effect |
| The seed of bug 502 | It excuses nothing | Stricter. But it failed at level 8 beside a change that only shifted its schedule, so it does not show that the bug is gone. *That failure was [bug 1460](bug-1460-void-order-in-the-simulator.md), and not 502. The test excuses nothing again* |
| Two assertions that a wrong date after a reboot withholds no signature | Their opposites | **Reversed** by the fix of bug 60. *That fix has since been undone* |
| `known_bug_755_…` | `no_estate_is_settled_in_silence_…`, and an expected failure with a false `--honest` | As strict. The loss now takes a wrong statement |
| `known_bug_778_a_status_that_nobody_has_signed_…` | `a_forged_report_shows_only_as_a_fault_…`, and an expected failure at level 7 | **Narrower:** a forgery is still shown, as a fault. No expected failure has what remains at level 8 |
| `known_bug_881_…`, `the_history_tells_of_a_hidden_delegation_…` | `the_step_is_refused_until_…`, `…_of_a_hidden_record_…` | Stricter: the raise may delete no delegation |
| `a_machine_that_has_not_taken_over_is_no_survivor` | The same name | As strict: the refusal has moved to `rescue settle`, and the machine must back no site |
| The expected failures of bugs 60, 652, 777 and 1163 | Plain tests | As strict or stricter. That of 652 now has a warden that signs |
| `known_bug_761_…`, the model of rejoins, `flaws_of_backup`, the left-over slots | The same names | Stricter: a real forgery, cases that must be reached, skipped names, and a late volume |
| Three tests of `sync` | The same names | As strict: two expect the apex to be reported, and one has the true apex |
| The tests of rescues and foundings, and `a_copy_of_an_earlier_renewal_…` | The same names | As strict: they add the new statements and counts, or remove the stored seals for their scene |

It also found these, which their authors mended.

| Find | Now |
|---|---|
| `restarted_survivors_still_know_…` raced with the site's next view | It waits for the refusal |
| A replaced identity kept its voice at a mirror by passing new seals on | `new_seals_do_not_prolong_…` |
| A file that was cut short enough made a registry a trial | The size no longer counts |
| A witness could not be read without the site's own folder | Its helper looks at that only once. No test shows it |
| A replica that could not make its file of seals never counted as present | It tries again when it has a seal |
| Bugs 374, 402, 410, 777 and 784 were listed as limits, with fixes left to try | They are known issues again |

**Not mended.** Bug 1201 has narrowed promise D58. The search that showed bug 234 was not run again.

## Three tests of 0.1.0 that are gone

A model that wrote none of these changes read them and their successors, as of `60edc986`.

| Gone | Successor | Verdict |
|---|---|---|
| `a_guard_that_has_passed_on_no_soa_shows_that_of_the_sites_also_after_a_restart`, in `541dd59b` | `a_guard_whose_folder_is_lost_shows_the_sites_soa_only_once_its_floor_is_given_up` | Stricter on answers, and **reversed** for a new guard. The old test demanded the SOA by which the serial fell in [bug 766](bug-766-guard-goes-back.md). Its assertion is kept word for word, once `.floor` is removed. The refusal before that is the recorded cost (D55) |
| `a_survivor_that_withholds_its_version_darkens_no_other`, in `c87b93bc` | `a_survivor_that_withholds_its_version_makes_no_other_deny_its_updates` | Stricter on answers, and **reversed** on refusals. The old test required two survivors to serve while they lacked saved updates, which was bug 179. The new one requires that they refuse, that neither denies an update, and that the third serves. No limit is longer. So a survivor that withholds its version now does darken those that are behind, until they settle. That is the [recorded cost](bug-647-old-sites-serve-until-told.md) (D62) |
| `grants_that_cover_only_the_queries_before_their_ask_would_outlast_a_freeze`, in `b2b8c6e0` | `a_machine_that_was_frozen_with_its_clock_has_no_grant_for_a_later_query` | Stricter. The scene is the same, but the old test cut the grants itself, and the new one asks the product's `Leases::confirmed_until`. As a control, it requires a stale answer under the plain lease |

## The last changes before 0.2.0

Models that wrote none of these changes read them.

| Test | Verdict |
|---|---|
| The scenes of `septet-check` in which sites change places | Looser on unconfirmed disks, as D58 requires, and stricter for three sites |
| `no_accomplice_and_no_crashed_sites_keep_a_thief_in_place` | It drops the one case that contradicts bug 1331, and is otherwise stricter |
| The replay of seed 8200000538, and `yesterdays_export_…` | Stricter: the first excuses no wait, and the second no longer waits for its limit |
| The expected failure of bug 784 | Stricter, but it no longer covers `never_paused` |
| `a_survivor_sends_no_expired_signature` | As strict, with a `site confirm-disk` for the site whose clock has leapt |
| Two rescues after deleted data folders, in `harmed_survivors.rs` | As strict on the data, and **reversed** on serving unaided. They failed after the fix of [bug 1533](bug-1533-late-withdrawal-ends-an-absence.md), and now require a refusal until `site confirm-disk` |

## The tests that were loosened before 0.2.0, checked by running

A model that wrote none of these changes put the old test or the old rule back, and ran it. In each case the old test can pass only with a rule that gives wrong answers, or it blamed a site for what the promise allows. So the changes stand.

| Change | What was run | Verdict |
|---|---|---|
| The simulator's check of P3, in `02970c40` | Seed 35000000008 with the shared clock and the old check fails at 41.7 s, where site 4's candidate shows serial 68 after 70. Of four sites, site 3 had been hostile and silent since 20.4 s, and site 4's replica dead since 21.1 s. The candidate had logged `gone=[3, 4]` | **The old check was wrong.** Two sites were absent where one may be, which is D54's exception. The clause holds only while the site is absent for all others too, so it excuses no run with at most f faults. The planted bugs `EagerSoa` and `SharedSoa` are still caught |
| Two rescues in `harmed_survivors.rs`, in `6f6526a5` | With a withdrawal counting as presence again, as before bug 1533, both fail with "it serves without a word". `nor_does_one_that_withdraws_after_a_long_absence` then fails with "it denies a saved name". All three pass as they are | **As strict.** They check the same data, and now also the refusal. A survivor whose data folder is gone has no record of when it last ran, like one that missed a founding. A second copy of that record could spare the command, but only when most sites have lost their data |
| The scenes in `relay.rs`, in `a20e1914` | With any four pledges making an outage again, as before bug 511, `old_disks_make_no_wrong_answer_whichever_sites_are_down` fails for two old disks. With `--witnesses`, as real sites have, the scene `orders --absence lost --count 3` needs no command, and all four sites answer. So they do without witnesses, after the command. | **The old scene demanded that rule:** service from two confirmed disks and two that had rebooted without witnesses. The new one also demands service from three sites, which the old one excused. It does not check the refusal before `confirm-disk`, which `three_confirmed_disks_serve_and_no_number_of_others_does` does |

These had been narrowed.

| Narrowed | Verdict |
|---|---|
| The check of P5 no longer demands that any four survivors serve | Right, by the same run as for `relay.rs`. It still demands it of any three with confirmed disks, and the simulator's sites have witnesses |
| D58 | Both steps end a wrong answer: that of bug 511, and with the minute that of bug 647. They are listed as limits 1129 and 1201 |
| D59 | Stricter on old disks, since it had allowed a second. The refusal beside a failed witness is known issue 1511 |
| Bug 778 has no expected failure at level 8 | By reading: `a_forged_report_shows_only_as_a_fault_of_its_site` asserts what remains |
| Bug 784's test no longer covers `never_paused` | By reading: a restore with memory is a pause, so that case is limit 25. No test has it with a failed witness |
| The thief's test dropped the case of bug 1331 | By reading: `known_bug_1331_nor_beside_a_silent_one` has that case |

## Tests that changed with the default of real sites

[Three scenes](real-sites-defaults-in-tests.md#what-failed) allow for an answer's round trip, in runs that may be paused. Another model has checked them. It read the first two, and ran the third.

| Scene | Verdict |
|---|---|
| The probe of the seven rescues | **As strict.** With the shared clock its allowance is zero. Otherwise it is the documented round trip and 100 ms, and the demands for a refusal now mean something |
| `serials::expect_soas` | **As strict.** With the shared clock it asks the same questions in the same order. Otherwise eight go at once, so it would not see one site's serial fall among those eight |
| `under_two_percent_of_lookups_fail_…` | **It was loosened, and is restored.** The manual allows a longer wait, but the test excused four refusals in a row. The seeds that drew `never_paused = false` had also lost their old run. All nine now run with the shared clock and no excuse. With the other clock 33 of 450 lookups fail, and `known_bug_120_so_few_lookups_fail_…` expects that. It still holds the later lookups to the limit |

In the other stories that loop over seeds, about half of the seeds no longer run with the shared clock unless `SEPTET_SIM_CLOCK=shared` is set. Their checks are the same.
