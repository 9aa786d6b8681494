# The tests that changed since 82180db4

A model that wrote none of the code read each change to an existing test, judge or stand-in, from 82180db4 to 849366a1. Commit bfc97a63 brought the stable leader ("the chair") in between.
It ran no real processes. Figures are the slowest update in ms, from single runs of the simulator as it was shortly before that last commit. *The map* is `deploy/world.csv`.

**We found no check of safety that CI has lost.** Several limits of time and work are wider than at 82180db4, and are [listed as open](#weaker-than-at-82180db4-and-open). One test is restored.

## Since bfc97a63

| Change | Verdict |
|---|---|
| The backstop's test of a chair that fills a registrar's share | As strict. It keeps its name in `overdue.rs`, and the chair is caught after three blocks, and not after 5 s |
| `signers_that_are_behind_excuse_a_chair_in_a_crowd_...` | Rightly changed, with the rule. Its successors are `neither_slow_signers_nor_gaps_...` and `unsealed_work_that_fills_the_chairs_room_...`. The excuse now ends two blocks after the seal, and not 4 s after it. **One case has no successor:** with only two registrars waiting, slow signers excused nothing beyond 5 s. Now a chair whose room is full is excused until the seal, whoever waits |
| `only_a_chair_that_finalizes_other_blocks_starves_an_update` | As strict. `a_chair_that_finalizes_no_block_...` has one half, and `a_block_with_room_may_not_pass_it_over_...` the other |
| The three together | They count blocks, so the bound in time now rests on two simulated tests. Those allow 2 s, but only up to 25 ms one way: see K98 below |
| The outlet's tests | Stricter. They write the real vote in place of one byte, and keep every assertion |
| `no_reply_waits_longer_than_a_second_...` | Rightly changed. A copy that is sent again now waits again, which is the safe side. An update no longer waits for one that was executed after it, since it has overtaken nothing |
| `every_reply_waits_while_the_table_is_full` | Stricter. It also demands that another key does not wait |
| `before_a_handover_no_reply_must_wait_...` | The wait in advance is gone. `the_replies_that_only_wait_are_given_at_a_handover` succeeds it, and the test on real processes is unchanged |
| `a_repeat_gets_its_outcome_late_...` | As strict, together with the server's tests of the wait. A guard's case now calls `wait_of`, and no longer goes through the admission |
| `outside`: the two renamed tests of readings, and the steps of a timekeeper | Stricter. A lease that was shortened must now end |
| `outside`: the choice of a clock, and the stand-ins that state a precision | Rightly changed. A host's clock is used only if it is named, and a coarse timekeeper is refused |
| The fixtures move from an unreleased build to 82180db4 | As strict for all that 82180db4 stored. It had no `follow` and no rights in backups, so those two parts are gone. `rights.rs` and `operators/follow.rs` test both with today's programs. **No fixture has a state folder of `follow`, or a backup with rights** |
| An export at level 9 may lack the rights | Rightly changed, since sites of 82180db4 send none. At level 10 it may not, and a forged proof fails at each level |
| `follow` may take one whole zone after a restart | Rightly changed. It must take exactly one, since the primary may have another history |
| `undo` gets a date in place of an age | Rightly changed. An age is now refused, and that is tested |
| The files of the parent's replies, also in `septet-check` | As strict. They gain the NS set that is now demanded, and there are more refusals |
| The expected failure of bug 610, the levels and formats, the horizon, the overlay, the witness's setup and `rights.rs` | As strict or stricter |
| The fixtures' excuse for `settings-rejected` is removed | Stricter |
| Promise D37 has 1.7 s in place of 0.9 s | **A weaker promise,** whose [cost is recorded](bug-h27-last-replies.md). No judge changed, since none measures that time. The simulator's warden still ends a replica at the old limit, so it does not play the longer stay |

## From 849366a1 to 19b8e56a

Another model that wrote none of the code read these changes. It built and ran nothing.
**No limit was widened, and no failed run is tried again.** One check of time has no successor, and is in bold.

| Change | Verdict |
|---|---|
| New seeds, and the inputs of `septet-simd`, follow from a hash of the sources | As strict. They are as many, from the same ranges, and a second run no longer hides a failure. Any edit under `crates/` draws others, so only a run of the final sources counts |
| `expect_events`, in `aimed.rs` and `simulation.rs` | As strict for every promise. Each old seed and case is still played, and a violation in a further one fails at once. Only a rare branch may now be reached by a later seed, up to a cap |
| `septet_testing::needs` | Stricter. Each condition is the old one. With `CI=true` a machine now needs root, loop devices, btrfs, Landlock and a `TMPDIR` on ext4 or XFS |
| The lab's end of a cluster or a server | As strict. It still kills the whole family and waits for it, and each wait now has an end. `terminate` still demands that all processes end by themselves |
| Kept logs, and `watch-stalls` | They change no verdict. Logs are copied only after a failure, and nextest's exit status is passed on |
| The tests with `misdate` and with slow leaders | Stricter. They must show the deed |
| `known_bug_54_the_worst_plans_...` | Stricter. Every plan has the ceiling |
| `the_glue_of_a_costly_hold_follows_within_seconds_...` | Changed with the rule, but **it no longer shows the seconds.** It appends the batches itself. Only a unit test of the spacing shows that a leader orders them, and none that a full voter refuses them |
| `names_whose_look_alikes_have_deep_hosts_that_others_use` | As strict. Its second block is the kind that now serves the queue, under the same limits |
| The witness's seat, the folder under it, and a timekeeper's addresses | Stricter. One case of the seat is turned round, and is now refused |
| `a_reply_counts_for_the_name_by_which_dig_called_...` | Rightly changed. Its old cases now have the line of the only dig whose banner counts, and a later dig's stray banner is refused |
| `follow`, in 2bbf21eb and since | As strict. The tests of transfers keep every case, and the experiment's primary loses its exemption from Knot's timeout. The one whole zone after a restart is judged above |
| `undo`, in 849366a1 | As strict. Only the date changed, and it too covers the whole history |
| The new expected failures | Each names the failure that it expects. Those of bug H35 and of two chairs with a registrar's key have one seed each, so a change of timing can fail them with no bug mended |

## Weaker than at 82180db4, and open

Most follow from the chair's design, so the old limit would fail. None was restored.

| Test | What is weaker |
|---|---|
| `leaders_that_stuff_their_blocks_leave_...` | It allows 480 ms, and not 400. Its added comparison with empty blocks does check the room that it is about |
| `a_registrar_that_keeps_changing_...` | Without a serial period, the share of denials that wait is no longer limited to a half. Only each wait is |
| `running_voters_accept_no_more_unsealed_work_...`, `a_leader_has_little_more_than_one_blocks_work_...` | One leader may have 700 ms of work unsealed, and not 500. The sum must still keep the 2 s |
| `one_stall_or_a_slow_network_accuses_nobody`, `stalls_that_fall_on_all_leaders_...` | One stall beyond its deadline benches an honest chair. `only_stalls_that_three_links_...` covers stalled links, and has no case that 82180db4 had. Its own rule went from four links to three |
| `the_first_signing_writes_each_part_once_...` | Its successor checks sizes and that each image opens. It no longer limits the writes, which [rose by half](first-signing-in-segments.md) |
| `known_bug_22_nor_do_more_of_them_at_sites_that_have_a_timekeeper` | It now has 6% loss, and no test has a timekeeper at 1%. Six such runs of a slightly earlier build refused no query |
| `copies_of_saved_updates_prove_no_sender_...` | It no longer sends its copies at once, so nothing limits a burst |
| `an_update_that_waits_for_room_...` | It no longer shows that any update had a permit |
| `septet-check` | It waits for a wiped site's repair, so it tries no fault beside an unrepaired disk. Beyond 83 ms one way it also allows more than 3 s to find an outage, as promise D9 does |
| The simulator's fixed random seeds | Their hostile sites seldom lead. Only a quarter of the new seeds put them in the seats |
| The scenario `orders` of the promise check | A repeated order is also stopped by its condition, so that check has two causes. `--unchecked` is gone, so it cannot be undone. `a_mandate_works_once_even_if_the_date_goes_back` remains |

## The chair's other changes

| Test | Verdict |
|---|---|
| `known_bug_54_the_worst_plans_...` | Its ceiling of 2,500 ms is below the 2,600 of 82180db4. But it ended at the first late plan, so the second had no ceiling. **That is restored,** and passes with 2,421 and 2,154 |
| `holders_that_hide_their_fences_...` | Stricter than at 82180db4, which allowed 946 ms for one seed. The 747 was a limit in between |
| `worst.txt`, `late.txt`, `planted.txt`, the races, the censors and the slow disks | As strict or stricter. They aim at the seats, with the old load |
| `hostile::*` | As strict. Both sites must do each deed as often as before. `frame` and `starve` lost the moves that need accusations |
| The expected failures of bugs 22 (two), 59, 123, 181, 272 and 1100 are turned round | Stricter. One of bug 22's passes only because sites 3 and 4 do not lead, and has a twin with the chairs that still fails |
| `sim/unfinalized.rs`, `full.rs`, `heavy.rs`, `ticks.rs`, the durability check, the larger zones of the transfers, and the books' new entries | Rightly changed, for terms, compression and packing |

## Removed or renamed tests

Those that the tables above do not name are here.

| At 82180db4 | Successor | Verdict |
|---|---|---|
| `on_the_map_the_order_of_leaders_...`, and both `..._takes_six_delays` | `on_the_map_the_best_chair_...`, `..._takes_four_delays` | Stricter |
| `a_benched_site_needs_no_turn_...`, `a_benched_site_soon_leads_...`, `benched_sites_lead_while_updates_wait_...` | `a_site_needs_no_turn_to_show_a_stall_...` | Rightly changed: uptimes need no turn |
| `a_benched_site_does_not_wait_for_its_turn_...`, `one_that_was_rebooted_since_it_last_led_...` | `a_site_withholds_its_vote_until_...`, `so_does_one_that_was_rebooted_...` | The same. Each refusal to vote is still demanded |
| `on_the_map_sydney_seldom_leads_...`, `a_benched_leader_gets_a_substitute_...` | `on_the_map_washington_is_the_chair_...`, `a_chair_that_has_failed_is_seated_last_...` | Rightly changed |
| `each_term_is_twice_the_last_...` | `each_time_on_the_bench_is_twice_...` | As strict |
| `it_takes_three_accusers_...` | `it_takes_three_sites_that_have_quit_...`, `two_sites_are_benched_at_most_...` | Rightly changed: there are no accusations |
| `a_new_incarnation_leads_late` | `nobody_waits_for_a_leader_that_cannot_vote_yet_...` | Its rule is gone |
| `each_way_to_waste_turns_...`, `a_light_load_hides_no_slow_leader`, `the_time_before_the_first_view_...` | `a_chair_must_keep_finalizing_...`, `other_blocks_excuse_neither_...`, `a_chair_drags_if_...` | Reputation is gone |
| `a_return_ends_two_pauses`, `a_day_without_a_finalization_...` | `a_long_pause_ends_with_a_return_...`, `a_day_without_a_finalization_leaves_five_thousand_terms` | As strict, with terms for views |
| `while_timeouts_are_long_...`, both `timeouts_grow_long_enough_...`, `neither_two_leaders_...` | The same with `deadlines` in their names | As strict |
| Both `beside_two_silent_sites_...`, `a_silent_leader_is_waited_for_...` | `beside_two_silent_sites_..._even_if_its_packet_is_lost`, `a_silent_leader_is_not_waited_for` | Rightly changed |
| `a_leader_whose_certificate_...`, `no_leader_is_passed_over_...`, `only_an_idle_cluster_...`, `views_that_are_open_at_once_...` | None | Their rules are gone |
| `a_site_is_steady_only_while_...` | `a_peer_counts_as_late_for_a_while`, `two_faults_explain_all_...` | Rightly changed, with the rule for early fences |
| `a_version_is_released_early_only_once_...` | The same with `_or_this_one` | [The rule changed](a-bystander-trusts-itself.md). A leader still needs three, and the model catches one that trusts itself |
| `orders_that_no_ancestor_holds_go_first_...` | `an_order_is_proposed_again_only_if_...` | Rightly changed |
| Three tests in `backlog.rs` | Three with shorter names, and `oversight.rs` for the censors | Rightly changed: no sample is gossiped |

## The first faults of the chair

| Fault | Is it mended? |
|---|---|
| K97: SERVFAIL at handovers, and refusals at restarts | **In part.** Starved cores [explained four tests](real-process-tests-under-the-chair.md), and `a_slow_update_over_tcp_has_its_outcome_at_a_handover` shows the fix for updates. The other failures did not recur, and were never diagnosed. Beside two dead sites, a handover [still refuses a few queries](check-of-0-3-0.md#on-free-cores) |
| K98: a hostile chair holds updates for 5 s | **In part.** The two tests of [the starved registrar](bug-k90-starved-registrar.md) keep 2 s between near sites. **On the map the first two chairs took 2,335 and 2,212,** with seeds 1 and 2 and `--measure --updates 40 --seconds 6 --registrars 2 --victims-key --hostile 2=stuff --hostile 1=stuff`. As censors they took 1,461. No test has that scene. A chair still decides races |
| K99: 2.76 s after one stall beside two dead sites | **For the reported link.** `a_chair_whose_link_stalls_beside_two_dead_sites_...` shows it, and four runs took 954 to 1,256. With `--stall 2-6@3`, the chair's longest link, two took **2,020 and 2,079.** The known issues have that under bug 58, but its tests have hostile sites |
| K100: honest chairs fall, and stay away | **In part.** `an_honest_chair_keeps_its_seat_as_packet_loss_begins_under_load` shows one trigger, and seeds 1 to 4 lost no view. `a_better_chair_that_is_off_the_bench_...` shows the return. Nothing shows a start of all sites, or 6,000 updates at once. The deputy still loses its lease |
| K101: late updates and refusals on busy cores | **Not shown.** [On free cores](check-of-0-3-0.md#on-free-cores) most were gone, but restarts of both seats still took 2.58 s. Nothing explains the stall of 25 s, or the missing `replica.pid` |
| K102: ported tests are weaker | The plans, races, loads and deeds are as strict again. Its other items are in [the table of open ones](#weaker-than-at-82180db4-and-open) |

## The changes from cff48015 on

Three models that wrote none of the code read the tests that changed with the fixes of history, orders, witnesses and leases, and with the work on cost. They ran only the last row's scene. The others were as strict as before, or stricter.

| Test | Finding | Now |
|---|---|---|
| Bug 864's test of `history` in an outage | It was removed with its function, and nothing took its place | `in_an_outage_the_log_warns_...` checks `history` too |
| `old_changes_outlast_recoveries_...` | It retried past a wrong status, and no longer made sure that one site alone has the volume | Both are back |
| Four tests of witnesses and the sandbox | They had dropped a site beyond loopback under a genesis file on loopback, which was [bug 2115](bug-2115-moved-trial.md) | That case is back |
| `a_denial_in_doubt_gets_the_newest_soa_...` | It had lost the case of an SOA that is not to be taken | That has a test of its own |
| `known_bug_176_a_denial_in_doubt_shows_no_old_serial` | Only its comment has the serial 13, so it fails for any SOA | **Not mended** |
| `known_bug_h35_..._all_clocks_were_wrong_...` | It had dropped its seed's own delays, which still show the bug | They are back |

`nor_does_that_registrar_make_denials_wait` was checked by a model that did not change it. Its upper limit, which is the promise, now holds for four seeds in place of one. Its lower limit only shows that waits are counted, and one seed of the four may meet it.
The repairs in the last column have had no check of their own.
