//! Each failure path, step by step. `septet-model` explores their combinations.

use super::{Action::*, Report::*, *};

const POLICY: Policy = Policy {
    restart: true,
    stop_first: false,
    refresh: Some(Duration::from_secs(60)),
    lag: Duration::ZERO,
};

/// A machine whose processes end as soon as they are told to, and whose scouts see only that its
/// vote is spare.
struct Site(Machine);

impl Site {
    fn with(policy: Policy, folders: &[u64], marked: u64) -> (Self, Vec<Action>) {
        let folders = BTreeSet::from_iter(folders.iter().copied());
        let folders = Folders::new(folders.clone(), folders, Some(marked));
        let mut site = Self(Machine::new(policy, folders));
        site.on(Event::Vote(Vote::Spare));
        let actions = site.on(Event::Start);
        (site, actions)
    }

    /// Incarnation 1 serves.
    fn serving(policy: Policy) -> Self {
        let (mut site, _) = Self::with(policy, &[1], 1);
        site.hear(1, &[Loaded, Active, Established]);
        site
    }

    /// Incarnation 1 serves, and 2 has a ticket.
    fn ticketed() -> Self {
        let mut site = Self::serving(POLICY);
        site.on(Event::Turn);
        assert_eq!(site.hear(2, &[Loaded, ActiveIs(1), Ready]), [Ticket(2)]);
        site
    }

    fn on(&mut self, event: Event) -> Vec<Action> {
        let mut actions = self.0.step(event);
        actions.retain(|action| *action != Scout);
        for action in actions.clone() {
            if let Retire(number) | Kill(number) = action {
                actions.extend(self.on(Event::Exited(number, Exit::Killed)));
            }
        }
        actions
    }

    fn hear(&mut self, number: u64, reports: &[Report]) -> Vec<Action> {
        reports.iter().flat_map(|report| self.on(Event::Report(number, *report))).collect()
    }

    fn wait_s(&mut self, seconds: u64) -> Vec<Action> {
        (0..seconds).flat_map(|_| self.on(Event::Elapsed(Duration::from_secs(1)))).collect()
    }

    /// The candidate fails at every start until it is given up.
    fn fail_for_good(&mut self, number: u64) -> Vec<Action> {
        let fail = |_| [self.wait_s(1), self.on(Event::Exited(number, Exit::Failed))].concat();
        (0..replica::MAX_EXITS).flat_map(fail).collect()
    }
}

fn start(number: u64, serve: bool) -> Action {
    Start { number, is_new: false, is_cold: false, serve }
}

fn begin(number: u64, is_cold: bool) -> Action {
    Start { number, is_new: true, is_cold, serve: false }
}

fn deletions(actions: &[Action]) -> Vec<Action> {
    let deletes = |action: &Action| matches!(action, EraseSecrets(_) | DeleteData(_));
    actions.iter().copied().filter(deletes).collect()
}

#[test]
fn secrets_go_at_the_handover_and_data_only_when_the_successor_has_as_much() {
    let mut site = Site::ticketed();
    assert_eq!(site.hear(1, &[ActiveIs(2), Superseded(2)]), []);
    let handover = [Serve(2), Retire(1), MarkActive(2), Alone(2), EraseSecrets(1)];
    assert_eq!(site.hear(2, &[Active]), handover);
    assert_eq!(site.wait_s(1000), []);
    assert_eq!(site.hear(2, &[Established]), [DeleteData(1), Recovered(2)]);
    assert_eq!((site.0.stage(), site.0.timeout()), (None, None));
}

#[test]
fn an_outage_of_any_length_costs_no_folder_and_no_answer() {
    let mut site = Site::ticketed();
    let mut restarts = 0;
    for _ in 0..10_000 {
        let actions = site.wait_s(1);
        if !actions.is_empty() {
            restarts += 1;
            assert_eq!(actions, [Serve(2), Retire(1), start(1, false), Alone(1)]);
            assert_eq!(site.hear(1, &[Loaded, Active]), [Serve(1), Retire(2), start(2, false)]);
            assert_eq!(site.hear(2, &[Loaded, ActiveIs(1), Ready]), [Ticket(2)]);
        }
    }
    assert!(restarts > 2 && site.0.is_overdue());
    site.on(Event::Turn);
    site.hear(2, &[Active]);
    let next = site.hear(2, &[Established]);
    assert_eq!(next, [begin(3, false), DeleteData(1), Recovered(2)], "its keys are old");
}

#[test]
fn a_candidate_with_a_ticket_is_restarted_after_a_full_disk() {
    let mut site = Site::ticketed();
    assert_eq!(site.on(Event::Exited(2, Exit::Failed)), [start(2, false)]);
    assert_eq!(site.on(Event::Exited(2, Exit::Failed)), []);
    assert_eq!(site.wait_s(1), [start(2, false)]);
}

#[test]
fn a_parked_candidate_keeps_everything_and_runs_again_when_it_is_named() {
    let mut site = Site::ticketed();
    let given_up = site.fail_for_good(2);
    assert!(given_up.ends_with(&[begin(4, true)]) && deletions(&given_up).is_empty());
    site.hear(4, &[Loaded, ActiveIs(1), Ready]);
    assert_eq!(site.hear(4, &[ActiveIs(2)]), [Kill(4), start(2, false)]);
    assert_eq!(deletions(&site.hear(2, &[Loaded, Active])), [EraseSecrets(1)]);
    assert_eq!(site.hear(2, &[Established])[..2], [begin(5, false), DeleteData(1)]);
}

#[test]
fn a_candidate_that_is_named_and_lost_is_followed_by_another() {
    let mut site = Site::ticketed();
    site.hear(1, &[ActiveIs(2), Superseded(2)]);
    let actions = site.on(Event::Exited(2, Exit::Unfit));
    assert!(actions.contains(&Retire(1)) && deletions(&actions).is_empty());
    site.on(Event::Exited(2, Exit::Unfit));
    let actions = site.hear(3, &[Loaded, ActiveIs(2), Ready, Active, Established]);
    assert_eq!(
        deletions(&actions),
        [EraseSecrets(1), EraseSecrets(2), DeleteData(1), DeleteData(2)]
    );
}

#[test]
fn candidates_without_a_ticket_are_discarded_and_alternate_between_warm_and_cold() {
    let mut site = Site::serving(POLICY);
    site.on(Event::Turn);
    let actions = site.on(Event::Exited(2, Exit::Failed));
    assert_eq!(actions, [begin(4, true), EraseSecrets(2), DeleteData(2)]);
    site.on(Event::Exited(4, Exit::Failed));
    assert_eq!(site.wait_s(1), [begin(6, false)]);
    assert!(site.on(Event::Exited(6, Exit::Failed)).contains(&Retire(1)));
}

#[test]
fn a_candidate_of_an_earlier_warden_may_have_a_ticket() {
    let (mut site, actions) = Site::with(POLICY, &[1, 2], 1);
    assert_eq!(actions, [start(1, true), start(2, false), Alone(1)]);
    assert_eq!(deletions(&site.on(Event::Exited(2, Exit::Unfit))), []);
    assert_eq!(site.on(Event::CallOff(Reason::Turn)), [], "only a newer ticket can displace it");
}

#[test]
fn a_recovery_is_called_off_while_no_ticket_can_be_on_the_log() {
    let mut site = Site::serving(POLICY);
    site.on(Event::Turn);
    assert_eq!(site.on(Event::CallOff(Reason::Turn)), [Kill(2), EraseSecrets(2), DeleteData(2)]);
}

#[test]
fn a_candidate_whose_number_the_roster_gives_to_lost_keys_is_not_run_again_and_again() {
    let mut site = Site::ticketed();
    let actions = site.hear(2, &[ActiveIs(2), Superseded(2)]);
    assert!(actions.contains(&Kill(2)) && deletions(&actions).is_empty());
    assert_eq!(site.hear(3, &[ActiveIs(2), Ready]), [Ticket(3)]);
}

#[test]
fn a_turn_that_comes_during_a_recovery_is_not_lost() {
    let mut site = Site::ticketed();
    site.on(Event::Turn);
    assert!(site.hear(2, &[Active, Established]).contains(&begin(3, false)));
}

#[test]
fn an_active_replica_that_the_roster_does_not_name_is_replaced() {
    let (mut site, _) = Site::with(POLICY, &[2], 2);
    assert_eq!(site.hear(2, &[Loaded, ActiveIs(1)]), [begin(3, false)]);
}

#[test]
fn an_overdue_recovery_never_ends_both_processes_that_could_answer() {
    let mut site = Site::ticketed();
    for _ in 0..300 {
        let restarts = site.wait_s(1);
        assert!(!restarts.contains(&Retire(2)));
        if !restarts.is_empty() {
            site.hear(1, &[Loaded, ActiveIs(2), Superseded(2)]);
            site.hear(2, &[Loaded]);
        }
    }
}

#[test]
fn an_overdue_candidate_is_restarted_even_if_the_active_replica_does_not_come_back() {
    let mut site = Site::serving(POLICY);
    site.on(Event::Turn);
    site.hear(2, &[Loaded]);
    assert!(site.wait_s(60).starts_with(&[Serve(2), Retire(1)]));
    assert!(site.on(Event::Exited(1, Exit::Unfit)).contains(&Retire(2)));
}

#[test]
fn an_unfit_replica_is_tried_again_after_5_s_if_its_successor_is_not_admitted() {
    let mut site = Site::serving(POLICY);
    site.on(Event::Exited(1, Exit::Unfit));
    assert!(site.hear(2, &[Loaded, ActiveIs(1), Ready]).contains(&Ticket(2)));
    let is_tried = |it: &[Action]| it.iter().any(|it| matches!(it, Start { number: 1, .. }));
    assert_eq!([4, 1].map(|seconds| is_tried(&site.wait_s(seconds))), [false, true]);
}

#[test]
fn a_long_outage_does_not_lengthen_the_life_of_a_process_that_has_loaded() {
    let mut site = Site::ticketed();
    for _ in 0..10 {
        site.on(Event::Elapsed(site.0.timeout().unwrap()));
        site.hear(1, &[Loaded]);
        site.hear(2, &[Loaded]);
        assert!(site.0.timeout() <= POLICY.refresh);
    }
}

#[test]
fn a_cold_candidate_that_no_peer_helps_reads_the_disk_once_it_is_overdue() {
    let mut site = Site::serving(POLICY);
    site.on(Event::Turn);
    assert!(site.on(Event::Exited(2, Exit::Failed)).contains(&begin(4, true)));
    assert!(site.wait_s(60).contains(&begin(4, false)));
}

/// No report tells the warden that a candidate is still fetching the zone.
#[test]
#[should_panic(expected = "its recovery begins anew")]
fn known_bug_774_a_slow_transfer_outlasts_the_period() {
    let mut site = Site::serving(POLICY);
    assert!(site.on(Event::Recover { cold: true }).contains(&begin(2, true)));
    assert_eq!(site.wait_s(59), []);
    assert_eq!(deletions(&site.wait_s(25)), [], "a restart keeps the checkpoint");
    assert!(!site.on(LOG_MOVES).contains(&DeleteData(2)), "its recovery begins anew");
}

#[test]
fn a_wrong_mark_deletes_nothing_and_hides_no_incarnation() {
    for (folders, marked) in [(&[5][..], 1), (&[5], 9), (&[5, 6], 1), (&[5, 8], 1), (&[5, 7], 7)] {
        let (mut site, mut actions) = Site::with(POLICY, folders, marked);
        let newest = *folders.last().unwrap();
        assert!(folders.contains(&site.0.active()));
        if newest != 5 {
            actions.extend(site.hear(newest, &[Loaded, ActiveIs(5)]));
        }
        actions.extend(site.hear(5, &[Loaded, Active]));
        assert_eq!((site.0.active(), deletions(&actions)), (5, vec![]), "{folders:?}");
    }
}

#[test]
fn an_incarnation_that_a_backup_brings_back_is_never_run() {
    let (mut site, actions) = Site::with(POLICY, &[1, 2, 5], 5);
    assert_eq!(actions, [start(5, true), Alone(5)]);
    assert_eq!(site.hear(5, &[Loaded, Active]), [EraseSecrets(1), EraseSecrets(2)]);
}

#[test]
fn a_replica_that_keeps_dying_cannot_keep_restarting_its_candidate() {
    let mut site = Site::ticketed();
    site.on(Event::Exited(1, Exit::Failed));
    assert!(site.hear(1, &[Loaded]).contains(&Retire(2)));
    site.hear(2, &[Loaded]);
    site.on(Event::Exited(1, Exit::Failed));
    site.wait_s(1);
    assert_eq!(site.hear(1, &[Loaded]), []);
    assert_eq!(site.0.serving(), Some(2));
}

#[test]
fn only_an_operator_can_make_a_site_skip_its_turn() {
    for (exit, skips) in [(Exit::Killed, true), (Exit::Failed, false)] {
        let mut site = Site::serving(Policy { restart: false, ..POLICY });
        assert_eq!(site.on(Event::Exited(1, exit)), []);
        assert!(site.0.is_down());
        assert_eq!(site.on(Event::Turn).is_empty(), skips);
    }
}

#[test]
fn an_old_roster_in_which_a_candidate_is_out_of_range_deletes_no_other_incarnation() {
    let number = MAX_NUMBER_JUMP + 3;
    let (mut site, _) = Site::with(POLICY, &[number, number + 1], number);
    assert_eq!(deletions(&site.hear(number + 1, &[ActiveIs(1), OutOfRange(1)])), []);
}

/// A machine is replaced when it has incarnation 3, is wiped, and is ordered again under its site key.
/// If the log lets it count to 2 once more, its candidate 3 shows a restarted warden the old roster.
#[test]
fn no_roster_from_before_a_machine_was_replaced_has_its_secrets_erased() {
    use ed25519_dalek::SigningKey;
    use septet_ledger::{
        Notice, RosterProof, SiteCard, Statement, operators,
        testing::{Log, site_key},
    };
    let take_over = |log: &mut Log, key: &SigningKey, number| {
        let member = log.keys.member(number);
        let ticket = Statement::Ticket(log.candidacy(1, member));
        log.post([Notice::sign(&log.cluster.id, 1, ticket, key)]);
        log.idle(5_000);
        log.finish_resharing();
        assert_eq!(log.affairs().roster.sites[0].member.identity, member.identity);
        member.identity
    };
    let is_ordered = |log: &mut Log, card: &SiteCard| {
        let mandate = log.mandate(operators::Action::ReplaceSite(card.clone()));
        log.append(|block| block.mandates.push(mandate));
        log.affairs().roster.pending.is_some()
    };
    let mut log = Log::serving(1, 1);
    let (card, other_key) = (log.affairs().roster.sites[0].clone(), SigningKey::from([77; 32]));
    let old_identity = take_over(&mut log, &site_key(1), 3);
    let old_roster = borsh::to_vec(&RosterProof::of(&log.versions.last().unwrap().0)).unwrap();
    let other = SiteCard { site_key: other_key.verifying_key().to_bytes(), ..card.clone() };
    assert!(is_ordered(&mut log, &other));
    take_over(&mut log, &other_key, 1);

    let has_returned = is_ordered(&mut log, &card);
    if has_returned {
        take_over(&mut log, &site_key(1), 2);
        let (mut site, _) = Site::with(POLICY, &[2, 3], 2);
        let shown = Standing::proven(&log.cluster, &old_roster, &card.site_key, (3, old_identity));
        let reports = shown.map(|it| Report::of_standing(3, it)).unwrap_or_default();
        assert_eq!(deletions(&site.hear(3, &reports)), [], "incarnation 2 is in force");
    }
    assert!(!has_returned);
}

#[test]
fn a_parked_incarnation_with_a_stray_number_does_not_keep_the_count_out_of_range() {
    let number = MAX_NUMBER_JUMP + 2;
    let (mut site, _) = Site::with(POLICY, &[1, number], 1);
    site.on(Event::Exited(number, Exit::Unfit));
    site.hear(number + 2, &[OutOfRange(1)]);
    assert_eq!(site.wait_s(1), [begin(2, true)]);
}

#[test]
fn without_memory_for_two_the_old_replica_returns_if_its_vote_is_missed() {
    let mut site = Site::serving(Policy { stop_first: true, ..POLICY });
    let new = Start { number: 2, is_new: true, is_cold: false, serve: true };
    assert_eq!(site.on(Event::Turn), [Retire(1), new]);
    // It cannot ask for a ticket if the other sites have stopped their replicas too.
    site.hear(2, &[Loaded]);
    assert_eq!(site.wait_s(5), [start(1, false), Alone(1)]);
}

/// Bug 2141.
#[test]
fn when_memory_runs_out_candidates_give_way_until_the_vote_is_spare() {
    let mut site = Site::serving(POLICY);
    site.on(Event::Vote(Vote::Needed));
    site.on(Event::Turn);
    for number in [2, 4, 6] {
        let mut actions = site.on(Event::MemoryRunsOut);
        assert!(actions.contains(&Kill(number)), "{actions:?}");
        while site.0.stage() == Some(Stage::Pausing) {
            actions.extend(site.wait_s(1));
        }
        assert!(actions.contains(&begin(number + 2, false)), "{actions:?}");
        assert_eq!(site.0.serving(), Some(1));
    }
    site.on(Event::Vote(Vote::Spare));
    assert!(site.0.is_suspended());
    assert_eq!(site.on(Event::MemoryRunsOut), [], "no other process is left to spare");
    assert_eq!(Site::ticketed().on(Event::MemoryRunsOut), []);
}

/// Bug 1202.
#[test]
fn without_memory_for_two_a_turn_takes_no_needed_vote_until_it_is_overdue() {
    for vote in [Vote::Undecided, Vote::Needed] {
        let mut site = Site::serving(Policy { stop_first: true, ..POLICY });
        site.on(Event::Vote(vote));
        assert_eq!([site.on(Event::Turn), site.wait_s(59)].concat(), []);
        let new = Start { number: 2, is_new: true, is_cold: false, serve: true };
        for event in [Event::Vote(Vote::Spare), Event::Recover { cold: false }] {
            assert_eq!(Site(site.0.clone()).on(event), [Retire(1), new]);
        }
        assert_eq!(site.wait_s(1), [Retire(1), start(1, true), begin(2, false), Alone(1)]);
    }
}

/// Bug 1330. Five turns have waited, and `spare` sites return. A scout sees a second late who has gone.
#[test]
fn without_memory_for_two_turns_that_have_waited_take_only_the_spare_votes() {
    for spare in [1, 2] {
        let site =
            |id| Site::serving(Policy { stop_first: true, lag: Policy::lag_of(id), ..POLICY });
        let (mut sites, mut shown) = ([1, 2, 3, 4, 5].map(site), vec![[false; 5]; 10]);
        for site in &mut sites {
            site.on(Event::Vote(Vote::Needed));
            site.on(Event::Turn);
        }
        for tick in 0..200 {
            for (own, site) in sites.iter_mut().enumerate() {
                let gone = (0..5).filter(|other| *other != own && shown[tick][*other]).count();
                site.on(Event::Vote(if gone < spare { Vote::Spare } else { Vote::Needed }));
                site.on(Event::Elapsed(Duration::from_millis(100)));
            }
            shown.push(sites.each_ref().map(|it| it.0.gives_notice() || !it.0.active.is_loaded()));
        }
        assert_eq!(sites.iter().filter(|it| !it.0.active.is_loaded()).count(), spare);
    }
}

/// Bug 1203.
#[test]
fn without_memory_for_two_the_old_replica_returns_when_the_log_stands_still() {
    let mut site = Site::serving(Policy { stop_first: true, ..POLICY });
    site.on(Event::Recover { cold: true });
    site.hear(2, &[Fetching]);
    assert_eq!(site.on(Event::LogStands), [start(1, false), Alone(1)]);
    assert_eq!(site.on(Event::LogStands), []);
    assert!(site.hear(1, &[Loaded]).contains(&Serve(1)));
}

#[test]
fn without_memory_for_two_a_turn_that_fell_into_a_recovery_waits_for_the_next_slot() {
    let mut site = Site::serving(Policy { stop_first: true, ..POLICY });
    site.on(Event::Turn);
    site.hear(2, &[Loaded, Ready]);
    site.on(Event::Turn);
    let actions = [site.hear(2, &[Active, Established]), site.wait_s(30)].concat();
    assert!(actions.contains(&Recovered(2)) && !actions.contains(&Retire(2)), "{actions:?}");
    assert!(site.on(Event::Turn).contains(&Retire(2)));
}

#[test]
fn an_operator_who_comes_after_the_ticket_gets_a_recovery_of_its_own() {
    let mut site = Site::ticketed();
    site.on(Event::Recover { cold: true });
    assert_eq!(site.0.last_number_before_request(), 2);
    assert!(site.hear(2, &[Active, Established]).contains(&begin(3, true)));
}

#[test]
fn a_cold_recovery_does_not_wait_for_a_warm_candidate_without_a_ticket() {
    let mut site = Site::serving(POLICY);
    site.on(Event::Turn);
    site.hear(2, &[Loaded, ActiveIs(1)]);
    assert!(site.on(Event::Recover { cold: true }).contains(&begin(4, true)));
}

#[test]
fn a_stopped_site_goes_on_where_it_was() {
    let mut site = Site::ticketed();
    assert_eq!(site.on(Event::Stop), [Kill(1), Kill(2)]);
    assert!(site.0.is_down() && site.on(Event::Turn).is_empty() && site.wait_s(1000).is_empty());
    assert_eq!(site.on(Event::Start), [start(1, true), start(2, false), Alone(1)]);
}

#[test]
fn no_process_is_restarted_on_a_disk_on_which_none_can_start() {
    let ends = |action: &Action| matches!(action, Retire(_) | Kill(_));
    let mut site = Site::ticketed();
    site.on(Event::CannotStart(true));
    assert!(!site.wait_s(1000).iter().any(ends));
    site.on(Event::CannotStart(false));
    assert!(site.wait_s(20).contains(&Retire(1)));

    let mut site = Site::serving(POLICY);
    site.on(Event::Turn);
    site.on(Event::CannotStart(true));
    for number in [2, 4, 6, 8] {
        assert!(
            ![site.on(Event::Exited(number, Exit::Failed)), site.wait_s(1)]
                .concat()
                .iter()
                .any(ends)
        );
    }
}

#[test]
fn a_stopped_replica_returns_if_its_cold_candidate_finds_no_source() {
    let mut site = Site::serving(Policy { stop_first: true, ..POLICY });
    site.on(Event::Recover { cold: true });
    assert_eq!(site.hear(2, &[NoSource]), [start(1, false), Alone(1)]);
}

#[test]
fn a_replica_with_an_emptied_folder_ends_once_its_candidate_fetches() {
    let (mut site, _) = Site::with(POLICY, &[1], 1);
    site.on(Event::Exited(1, Exit::Unfit));
    site.hear(2, &[NoSource]);
    site.wait_s(1);
    assert_eq!(site.hear(2, &[Fetching]), [], "it may be loading the only copy");
    assert_eq!([site.hear(1, &[Seeking]), site.hear(2, &[Seeking])].concat(), []);
    site.hear(2, &[Fetching]);
    site.wait_s(1);
    let runs = |number| site.0.replicas().any(|it| it.number == number && it.run.is_some());
    assert!(runs(2));
    assert!(!runs(1), "both fetch the zone");
}

#[test]
fn a_replica_whose_files_are_gone_is_replaced_at_once_and_runs_on_meanwhile() {
    for stop_first in [false, true] {
        let mut site = Site::serving(Policy { stop_first, ..POLICY });
        assert!(matches!(site.hear(1, &[FilesLost])[..], [Start { number: 2, .. }]));
    }
}

#[test]
fn a_replica_that_starves_its_candidates_stays_down_until_one_has_taken_over() {
    let mut site = Site::serving(POLICY);
    site.on(Event::Turn);
    for number in [2, 4] {
        site.on(Event::Exited(number, Exit::Failed));
        site.wait_s(1);
    }
    let actions = [site.on(Event::Exited(6, Exit::Failed)), site.wait_s(10)].concat();
    assert!(actions.contains(&Retire(1)) && !actions.contains(&start(1, true)));
    assert_eq!([site.hear(8, &[Loaded, Ready]), site.wait_s(4)].concat(), [Ticket(8)]);
    assert!(site.hear(8, &[Active]).contains(&EraseSecrets(1)));
}

#[test]
fn a_suspended_replica_returns_if_that_does_not_help() {
    let loads = |site: &mut Site| [site.hear(8, &[Loaded]), site.wait_s(5)].concat();
    let fails = |site: &mut Site| site.on(Event::Exited(8, Exit::Failed));
    let hangs = |site: &mut Site| site.wait_s(15);
    let stops_the_log = |site: &mut Site| site.on(Event::LogStands);
    for candidate in [loads, fails, hangs, stops_the_log] {
        let mut site = Site::serving(POLICY);
        site.on(Event::Turn);
        for number in [2, 4, 6] {
            site.wait_s(1);
            site.on(Event::Exited(number, Exit::Failed));
        }
        assert!(site.0.is_suspended() && candidate(&mut site).contains(&Alone(1)));
    }
}

#[test]
fn on_a_disk_that_stays_full_the_replica_is_restarted_each_period_while_its_candidate_answers() {
    let mut site = Site::serving(POLICY);
    site.on(Event::Turn);
    assert_eq!(site.hear(2, &[Loaded, NoRoom]), [Serve(2), Retire(1)]);
    for _ in 0..3 {
        assert_eq!(site.wait_s(5), [start(1, false), Alone(1)]);
        assert_eq!(site.hear(1, &[Loaded]), [Serve(1), Retire(2), begin(2, false)]);
        assert_eq!(site.hear(2, &[Loaded, NoRoom]), []);
        assert_eq!(site.wait_s(55), [Serve(2), Retire(1)]);
    }
}

#[test]
fn a_candidate_whose_room_is_taken_again_keeps_the_sockets_and_the_queries_in_them() {
    let mut site = Site::serving(POLICY);
    site.on(Event::Turn);
    assert_eq!(site.hear(2, &[Loaded, NoRoom]), [Serve(2), Retire(1)]);
    for _ in 0..2 {
        let restart = [site.on(Event::Exited(2, Exit::Failed)), site.wait_s(1)].concat();
        assert_eq!(restart, [Start { number: 2, is_new: true, is_cold: false, serve: true }]);
    }
    site.hear(2, &[Loaded, NoRoom]);
    assert_eq!(site.wait_s(5), [start(1, false), Alone(1)]);
    assert_eq!(site.hear(1, &[Loaded])[..2], [Serve(1), Retire(2)]);
}

/// Bug 1044. The warden takes the room back when the replica returns.
#[test]
fn a_candidate_whose_handover_outlasts_its_loan_of_room_gets_another_but_not_for_ever() {
    let mut site = Site::serving(Policy { refresh: None, ..POLICY });
    site.on(Event::Recover { cold: false });
    let gets_a_loan = |round: &u8| {
        site.hear(2, if round.is_multiple_of(2) { &[Loaded, NoRoom] } else { &[NoRoom] });
        let is_lent = site.0.is_suspended();
        site.on(Event::Exited(2, Exit::Failed));
        site.wait_s(1);
        site.hear(2, &[Loaded, Ready]);
        site.wait_s(5);
        assert!(!site.0.is_suspended(), "the replica stays down");
        site.hear(1, &[Loaded]);
        is_lent
    };
    assert_eq!((0..50).take_while(gets_a_loan).count(), 4);
}

#[test]
fn no_replica_is_suspended_until_a_scout_has_seen_that_its_vote_is_spare() {
    let has_no_room = |site: &mut Site| _ = site.hear(2, &[Loaded, NoRoom]);
    let keep_failing = |site: &mut Site| {
        for number in [2, 4, 6] {
            site.wait_s(1);
            site.on(Event::Exited(number, Exit::Failed));
        }
    };
    let votes = [Vote::Unknown, Vote::Undecided, Vote::Needed, Vote::Missed];
    for (candidates, vote) in
        votes.into_iter().flat_map(|it| [has_no_room, keep_failing].map(|scene| (scene, it)))
    {
        let mut site = Site::serving(POLICY);
        site.on(Event::Vote(vote));
        site.on(Event::Turn);
        candidates(&mut site);
        assert!(!site.0.is_suspended() && site.0.serving() == Some(1));
        assert!(site.on(Event::Vote(Vote::Spare)).contains(&Retire(1)) && site.0.is_suspended());
    }
}

#[test]
fn a_replica_whose_vote_is_needed_runs_on_until_its_recovery_is_overdue() {
    for reports in [&[Loaded, NoRoom][..], &[Loaded, Ready], &[Fetching]] {
        let mut site = Site::serving(POLICY);
        site.on(Event::Vote(Vote::Needed));
        site.on(Event::Turn);
        assert!(![site.hear(2, reports), site.wait_s(59)].concat().contains(&Retire(1)));
    }
}

/// Two sites that vote, and keep silent towards the scout, look like two that are down.
#[test]
fn sites_that_keep_silent_towards_the_scout_keep_no_replica_in_place() {
    for reports in [&[Loaded, NoRoom][..], &[Loaded, Ready], &[Fetching]] {
        let mut site = Site::serving(POLICY);
        site.on(Event::Vote(Vote::Needed));
        site.on(Event::Turn);
        site.hear(2, reports);
        assert!(site.wait_s(60).contains(&Retire(1)), "it is restarted when overdue");
        site.hear(1, &[Loaded]);
        assert!(site.on(LOG_MOVES).contains(&Retire(1)) && site.0.is_suspended());
    }
}

/// Incarnation 2 is in force, but the mark names 1, whose folders have come back. That is so at all
/// sites, so no peer has a version to give to a cold candidate.
#[test]
fn a_cold_recovery_of_all_sites_with_old_marks_reads_the_newest_version() {
    let (mut site, _) = Site::with(POLICY, &[1, 2], 1);
    site.on(Event::Vote(Vote::Undecided));
    site.on(Event::Recover { cold: true });
    let mut second = |_| {
        let Some(Stage::CatchingUp(candidate)) = site.0.stage() else { return site.wait_s(1) };
        [site.hear(1, &[Loaded, Active]), site.hear(candidate, &[NoSource]), site.wait_s(1)]
            .concat()
    };
    let reads_it = |action| matches!(action, Start { number: 2.., is_cold: false, .. });
    assert!((0..10_000).flat_map(&mut second).any(reads_it), "no process reads the newest version");
}

/// Until the first new seal, a quorum that has just returned looks like a vote that is withheld.
#[test]
fn a_replica_is_not_restarted_just_as_its_quorum_returns() {
    let mut site = Site::ticketed();
    site.on(Event::Vote(Vote::Undecided));
    assert_eq!(site.wait_s(19), []);
    // Four other sites are back now, and the scout will see a seal in 2 s.
    assert!(!site.wait_s(2).contains(&Retire(1)), "the fifth voter is restarted");
}

#[test]
fn before_it_is_overdue_a_replica_is_restarted_only_if_its_vote_is_spare_or_missed() {
    use Vote::*;
    for vote in [Unknown, Undecided, Needed, Spare, Missed] {
        let mut site = Site::ticketed();
        site.on(Event::Vote(vote));
        assert_eq!(site.wait_s(59).contains(&Retire(1)), matches!(vote, Spare | Missed));
    }
}

#[test]
fn a_candidate_that_has_read_the_disk_for_a_cold_recovery_gets_no_ticket() {
    for shown in [1, 2] {
        let (mut site, _) = Site::with(POLICY, &[1, 2], 1);
        site.on(Event::Recover { cold: true });
        site.hear(4, &[NoSource]);
        assert!(site.wait_s(60).contains(&begin(4, false)));
        let actions = [site.hear(4, &[Loaded, ActiveIs(shown), Ready]), site.wait_s(1)].concat();
        assert!(!actions.contains(&Ticket(4)) && actions.contains(&DeleteData(4)));
        assert!(actions.iter().any(|it| matches!(it, Start { is_new: true, is_cold: true, .. })));
        assert_eq!(site.0.active(), shown);
    }
}

#[test]
fn a_warm_candidate_that_never_loads_is_followed_by_a_cold_one() {
    let mut site = Site::serving(POLICY);
    site.on(Event::Turn);
    assert!(site.wait_s(60).contains(&begin(4, true)));
}

#[test]
fn a_warm_candidate_that_waits_for_its_peers_keeps_what_it_has_fetched() {
    for report in [Fetching, NoSource] {
        let mut site = Site::serving(POLICY);
        site.on(Event::Turn);
        site.hear(2, &[report]);
        assert!(site.wait_s(60).contains(&begin(2, false)));
    }
}

#[test]
fn a_liar_cannot_have_its_candidates_displace_each_other() {
    let mut site = Site::ticketed();
    site.fail_for_good(2);
    site.hear(4, &[Loaded, ActiveIs(1), Ready]);
    assert_eq!(site.hear(1, &[ActiveIs(2)]), []);
}

const LOG_MOVES: Event = Event::LogMoves { has_room: true };

#[test]
fn a_candidate_that_is_overdue_while_the_log_moves_is_parked_for_a_clean_one() {
    let mut site = Site::ticketed();
    assert_eq!(site.on(LOG_MOVES), []);
    assert!(site.0.step(Event::Elapsed(Duration::from_secs(60))).contains(&Scout));
    site.on(Event::Exited(1, Exit::Killed));
    let actions = site.on(LOG_MOVES);
    assert!(site.0.is_suspended() && deletions(&actions).is_empty());
    let erased = deletions(&site.hear(4, &[Loaded, ActiveIs(1), Ready, Active]));
    assert_eq!(erased, [EraseSecrets(1), EraseSecrets(2)]);
}

#[test]
fn a_parked_candidate_whose_thief_brings_it_into_force_is_not_waited_for() {
    let mut site = Site::ticketed();
    site.wait_s(60);
    site.on(LOG_MOVES);
    site.hear(4, &[Loaded, ActiveIs(2)]);
    assert_eq!((site.0.active(), site.0.stage()), (2, Some(Stage::CatchingUp(5))));
    assert_eq!(site.hear(5, &[Loaded, ActiveIs(1), ActiveIs(2), Ready]), [Ticket(5)]);
}

#[test]
fn only_so_many_candidates_are_parked_for_being_overdue_and_none_without_room() {
    let mut site = Site::ticketed();
    site.wait_s(60);
    site.on(Event::LogMoves { has_room: false });
    assert!(site.0.is_suspended() && site.0.stage() == Some(Stage::Ticketed(2)));
    for number in [4, 6, 6] {
        site.on(LOG_MOVES);
        site.wait_s(1);
        site.hear(number, &[Loaded, Ready]);
        assert_eq!(site.0.stage(), Some(Stage::Ticketed(number)));
    }
}

impl Site {
    /// The recovery is overdue once more, a scout sees the log move, and the candidate then makes `reports`.
    fn waste_round(&mut self, has_room: bool, reports: &[Report]) -> Vec<Action> {
        let mut actions = [
            self.wait_s(480),
            self.on(Event::LogMoves { has_room }),
            self.on(Event::RoundWasted),
            self.wait_s(1),
        ]
        .concat();
        actions.extend(self.hear(self.0.candidate.unwrap().replica.number, reports));
        actions
    }

    /// The incarnations that run at any time in the next hour.
    fn running(&mut self) -> BTreeSet<u64> {
        let mut running = BTreeSet::new();
        for _ in 0..3_600 {
            running.extend(self.0.replicas().filter(|it| it.run.is_some()).map(|it| it.number));
            self.wait_s(1);
        }
        running
    }
}

#[test]
fn a_thief_in_three_candidates_with_tickets_keeps_no_process() {
    let mut site = Site::ticketed();
    (0..3).for_each(|_| assert_eq!(deletions(&site.waste_round(true, &[Loaded, Ready])), []));
    assert_eq!(site.running(), [].into());
    assert_eq!(site.on(Event::Start), [start(1, true), start(6, false), Alone(1)]);
}

#[test]
fn a_site_that_is_kept_down_on_a_full_disk_recovers_when_there_is_room() {
    let mut site = Site::ticketed();
    (0..3).for_each(|_| drop(site.waste_round(false, &[Loaded, Ready])));
    assert_eq!(site.running(), [].into());
    let actions = site.waste_round(true, &[Loaded, Ready, Active, Established]);
    assert!(actions.contains(&Recovered(4)), "{actions:?}");
}

/// Beside the seal of another history, no candidate's request for a ticket reaches the machine.
#[test]
fn a_replica_whose_folder_holds_up_every_candidate_runs_only_when_the_log_stands() {
    let mut site = Site::serving(POLICY);
    site.on(Event::Turn);
    (0..3).for_each(|_| assert!(!site.waste_round(true, &[Loaded]).contains(&DeleteData(1))));
    site.hear(site.0.candidate.unwrap().replica.number, &[NoSource]);
    site.on(Event::Recover { cold: true });
    assert!(!site.running().contains(&1));
    site.on(Event::LogStands);
    assert!(site.running().contains(&1));
}

#[test]
fn a_replica_whose_vote_is_needed_is_never_kept_down_for_good() {
    let mut site = Site::ticketed();
    site.on(Event::Vote(Vote::Needed));
    (0..5).for_each(|_| drop(site.waste_round(true, &[Loaded, Ready])));
    assert!(site.running().contains(&1));
}

fn expect_restart_of_a_candidate_that_never_loads(vote: Vote) {
    let mut site = Site::serving(POLICY);
    site.on(Event::Vote(vote));
    site.on(Event::Recover { cold: true });
    site.wait_s(60 + 120 + 240);
    assert_eq!(site.0.stage(), Some(Stage::CatchingUp(2)));
    let actions = site.wait_s(61);
    assert!(actions.contains(&Retire(2)), "it stays for over a period");
    assert!(actions.contains(&begin(2, true)) && deletions(&actions).is_empty());
}

/// Bug 779.
#[test]
fn a_candidate_that_never_loads_is_restarted_after_each_period() {
    expect_restart_of_a_candidate_that_never_loads(Vote::Spare);
}

#[test]
#[should_panic(expected = "it stays for over a period")]
fn limit_779_one_whose_scout_hears_no_quorum_stays_for_over_a_period() {
    expect_restart_of_a_candidate_that_never_loads(Vote::Needed);
}

/// Both processes keep from the warden that they have loaded the zone.
#[test]
fn a_replica_that_never_loads_is_restarted_after_each_period() {
    let mut site = Site::ticketed();
    site.wait_s(60 + 120 + 240);
    assert!(site.wait_s(61).contains(&Retire(1)), "it has run for more than a period");
}

/// A scout that cannot work never says that the log moves.
#[test]
fn a_replica_that_blinds_the_scout_is_kept_down() {
    let mut site = Site::serving(POLICY);
    site.on(Event::Vote(Vote::Unknown));
    site.on(Event::Turn);
    let mut is_suspended = |_| {
        site.hear(1, &[Loaded]);
        site.hear(2, &[Loaded, NoRoom]);
        site.wait_s(1);
        site.0.is_suspended()
    };
    assert!((0..10_000).any(&mut is_suspended), "it is never kept down");
}

/// Incarnations 1 and 2 have kept the scouts from working since the recovery became overdue.
fn in_quarantine() -> Site {
    let mut site = Site::ticketed();
    site.wait_s(70);
    site.hear(2, &[Loaded]);
    let actions = site.on(Event::Vote(Vote::Unknown));
    assert_eq!(actions, [Retire(2), Retire(1)]);
    site
}

#[test]
fn neither_process_runs_until_the_scout_that_they_have_blinded_has_seen_the_log() {
    let mut site = in_quarantine();
    assert_eq!([site.wait_s(60), site.on(Event::Vote(Vote::Spare)), site.wait_s(30)].concat(), []);
    let clean = Start { number: 4, is_new: true, is_cold: false, serve: true };
    assert_eq!(site.on(LOG_MOVES), [clean]);
    let erased = deletions(&site.hear(4, &[Loaded, ActiveIs(1), Ready, Active]));
    assert_eq!(erased, [EraseSecrets(1), EraseSecrets(2)]);
}

#[test]
fn a_quarantine_ends_in_an_outage_and_after_two_minutes_and_is_not_repeated_at_once() {
    let stands = |site: &mut Site| site.on(Event::LogStands);
    for end in [stands, |site: &mut Site| site.wait_s(120)] {
        let mut site = in_quarantine();
        assert_eq!(end(&mut site), [start(1, true), start(2, false), Alone(1)]);
        site.on(Event::Vote(Vote::Undecided));
        assert_eq!([site.on(Event::Vote(Vote::Unknown)), site.wait_s(45)].concat(), []);
    }
}

#[test]
fn a_replica_that_makes_its_candidates_hang_gains_a_quarter_of_a_period() {
    // It may have begun the recovery itself, to get the longer limit of a repair.
    for reports in [&[][..], &[FilesLost]] {
        let mut site = Site::serving(Policy { refresh: Some(Duration::from_secs(600)), ..POLICY });
        site.hear(1, reports);
        site.on(Event::Turn);
        assert_eq!(site.wait_s(149), []);
        assert!(site.wait_s(1).contains(&Retire(1)));
        site.on(LOG_MOVES);
        assert!(site.0.is_suspended());
    }
}

#[test]
fn a_recovery_gets_the_time_that_its_zone_takes_to_load_once() {
    let mut site = Site::serving(Policy { refresh: Some(Duration::from_secs(600)), ..POLICY });
    site.on(Event::Turn);
    for seconds in [900, 0, 900] {
        assert_eq!(site.wait_s(20), []);
        site.on(Event::LoadingTime(Duration::from_secs(seconds)));
    }
    assert_eq!([site.wait_s(540), site.on(Event::Turn), site.wait_s(449)].concat(), []);
    assert!(site.wait_s(1).contains(&Retire(1)));
}

/// The candidates of all sites find no room at once. A scout sees a second later that a site has gone.
#[test]
fn at_most_two_sites_suspend_their_replicas_for_a_common_cause() {
    let site = |id| Site::serving(Policy { lag: Policy::lag_of(id), ..POLICY });
    let mut sites = Vec::from_iter((1..=7).map(site));
    for site in &mut sites {
        site.on(Event::Turn);
        site.hear(2, &[Loaded, NoRoom]);
    }
    let (mut gone, mut had_their_turn) = (vec![0; 10], BTreeSet::new());
    for tick in 0..500 {
        for site in &mut sites {
            site.on(Event::Vote(if gone[tick] < 2 { Vote::Spare } else { Vote::Needed }));
            site.on(Event::Elapsed(Duration::from_millis(100)));
        }
        let suspended = Vec::from_iter((0..7).filter(|at| sites[*at].0.is_suspended()));
        assert!(suspended.len() <= 2, "{suspended:?} are suspended together");
        gone.push(suspended.len());
        had_their_turn.extend(suspended);
    }
    assert_eq!(had_their_turn.len(), 7);
}

/// Site 1, whose candidate has a ticket, and whose scout sees no room for a departure.
fn crowded() -> Site {
    let mut site = Site::serving(Policy { lag: Policy::lag_of(1), ..POLICY });
    site.on(Event::Turn);
    site.hear(2, &[Loaded, ActiveIs(1), Ready]);
    site.on(Event::Crowded(true));
    site
}

#[test]
fn other_sites_put_an_overdue_restart_off_only_for_a_limited_time() {
    for flickers in [false, true] {
        let mut site = crowded();
        let restarts = |second: &u64| {
            site.on(Event::Crowded(!flickers || second.is_multiple_of(2)));
            site.wait_s(1).contains(&Retire(1))
        };
        assert_eq!((1..1000).find(restarts), Some(60 + 60 + 3));
    }
}

#[test]
fn a_suspension_that_waits_for_its_turn_is_not_escaped_by_an_exit() {
    let mut site = crowded();
    site.wait_s(60);
    assert_eq!([site.on(LOG_MOVES), site.on(Event::RoundWasted)].concat(), []);
    site.on(Event::Exited(1, Exit::Failed));
    assert!(site.0.is_suspended() && site.0.active.run.is_none());
    assert_eq!(site.0.recovery.unwrap().wasted_rounds, 1);
}

#[test]
fn a_suspension_that_waits_for_its_turn_is_called_off_when_the_log_stands_still() {
    for stands in [false, true] {
        let mut site = crowded();
        site.wait_s(60);
        site.on(LOG_MOVES);
        stands.then(|| site.on(Event::LogStands));
        site.on(Event::Crowded(false));
        assert!(site.0.gives_notice() && site.wait_s(3).contains(&Retire(1)));
        assert_eq!((site.0.is_suspended(), site.0.gives_notice()), (!stands, false));
    }
}

/// Bugs 49 and 781: the fifth voter, and one of three survivors.
#[test]
fn an_overdue_replica_is_restarted_on_time_into_a_process_that_has_the_zone_and_the_queries() {
    for vote in [Vote::Needed, Vote::Undecided] {
        let mut site = Site::ticketed();
        site.on(Event::Vote(vote));
        for _period in 0..3 {
            assert_eq!((site.wait_s(49), site.0.wants_understudy()), (vec![], false));
            assert_eq!((site.wait_s(1), site.0.wants_understudy()), (vec![], true));
            assert_eq!([site.on(Event::Understudy(true)), site.wait_s(9)].concat(), []);
            assert_eq!(site.wait_s(1), [Retire(1), start(1, true), Alone(1)]);
            assert!(!site.0.keeps_understudy(), "it is the replica now");
            assert_eq!(site.hear(1, &[Loaded, Active]), [Retire(2), start(2, false)]);
            site.hear(2, &[Loaded, ActiveIs(1), Ready]);
        }
    }
}

/// It has no memory for an understudy. The other two survivors refuse meanwhile.
#[test]
#[should_panic(expected = "nobody pledges")]
fn known_bug_781_a_survivor_without_an_understudy_always_has_a_process_that_can_pledge() {
    let mut site = Site::ticketed();
    site.on(Event::Vote(Vote::Undecided));
    site.wait_s(60);
    assert!(site.0.active.is_loaded(), "nobody pledges");
}

#[test]
fn an_understudy_that_is_late_or_has_died_puts_no_restart_off() {
    for events in [&[][..], &[true, false]] {
        let mut site = Site::ticketed();
        site.on(Event::Vote(Vote::Needed));
        site.wait_s(50);
        events.iter().for_each(|is_ready| drop(site.on(Event::Understudy(*is_ready))));
        assert_eq!(site.wait_s(10), [Serve(2), Retire(1), start(1, false), Alone(1)]);
    }
}

#[test]
fn an_understudy_ends_with_a_replica_that_is_replaced_suspended_or_stopped() {
    let [handover, no_room] = [Active, NoRoom].map(|report| Event::Report(2, report));
    for event in [handover, no_room, Event::Stop] {
        let mut site = Site::ticketed();
        site.wait_s(10);
        assert!(site.0.wants_understudy(), "its handover has 10 s left");
        site.on(Event::Understudy(true));
        site.0.step(event);
        assert!(!site.0.keeps_understudy(), "{event:?}");
    }
}

#[test]
#[should_panic(expected = "the site stays a fault")]
fn known_bug_41_three_hostile_candidates_with_tickets_hold_a_recovery_up() {
    let mut site = Site::ticketed();
    (0..5).for_each(|_| drop(site.waste_round(true, &[Loaded, Ready])));
    assert_ne!(site.0.stage(), Some(Stage::Ticketed(6)), "the site stays a fault");
}
