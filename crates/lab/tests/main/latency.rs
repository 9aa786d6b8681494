//! The bounds of docs/latency.md, in the simulator's virtual time.

use septet_lab::{
    hostile::Plan,
    sim::{self, Figures, Trial},
};
use septet_ledger::{Delays, Settings};
use septet_protocol::Timing;
use std::time::Duration;

fn apart(one_way_ms: u64) -> Delays {
    Delays::uniform(Duration::from_millis(one_way_ms))
}

fn measure(delays: Delays, attack: &str, trial: Trial) -> Figures {
    let plan: Plan = attack.parse().unwrap();
    let outcome = sim::measure(1, delays, Trial { updates: 40, seconds: 6, ..trial }, plan);
    assert_eq!(outcome.violation, None, "{attack}");
    assert_eq!((outcome.figures.unsaved, outcome.figures.marked), (0, 0), "{attack}");
    outcome.figures
}

#[test]
fn leaders_that_revoke_their_blocks_delay_nothing() {
    let [clean, attacked] = ["", "6=revoke 7=revoke"]
        .map(|attack| measure(apart(25), attack, Trial::default()).saved_max_ms);
    assert!(attacked <= clean + 10, "{attacked} ms against {clean}");
}

#[test]
fn in_a_race_beside_paused_sites_each_attempt_and_each_update_has_its_outcome_in_two_seconds() {
    let pause = ["7@0.5", "5@2"].map(|strike| strike.parse().unwrap()).into();
    let race =
        Trial { attempts: 2_000, registrars: Some(60), receipts: true, pause, ..Trial::default() };
    let outcome =
        sim::measure(1, apart(25), Trial { updates: 60, seconds: 3, ..race }, Plan::default());
    let figures = outcome.figures;
    assert_eq!((outcome.violation, figures.unsaved), (None, 0));
    assert!((1..2_000).contains(&figures.attempt_max_ms.max(figures.saved_max_ms)), "{figures:?}");
}

/// An update waits for the next block, takes four hops with up to two flushes each, and waits for one
/// lease, which its grantor keeps for 3% longer. It is rare that most of those flushes are slow.
#[test]
fn holders_that_hide_their_fences_cost_a_lease_and_a_delay() {
    let (gap_ms, hop_ms, lease_ms) = (8, 100 + 2 * 4, (2 * 100 + 50 + 60) * 103 / 100);
    let mut slowest_ms = [1, 2, 3, 4, 5].map(|seed| {
        let trial = Trial { updates: 40, seconds: 6, ..Trial::default() };
        let sim::Outcome { violation, figures, .. } =
            sim::measure(seed, apart(100), trial, "6=slow-fence 7=slow-fence".parse().unwrap());
        assert_eq!((violation, figures.unsaved, figures.marked), (None, 0, 0), "seed {seed}");
        figures.saved_max_ms
    });
    slowest_ms.sort_unstable();
    let [lowest, .., next_highest, highest] = slowest_ms;
    assert!(highest <= gap_ms + 4 * hop_ms + lease_ms, "{slowest_ms:?}");
    assert!(lowest >= 687 && next_highest < 747, "{slowest_ms:?}");
}

/// Five honest sites are then just a quorum, so each newcomer must grant and release at once.
#[test]
fn handovers_beside_two_hostile_sites_mark_no_answer() {
    for (one_way_ms, seconds) in [(25, 1.5), (100, 2.0)] {
        let trial =
            Trial { recover_every: Some(Duration::from_secs_f64(seconds)), ..Trial::default() };
        let figures = measure(apart(one_way_ms), "6=grind,slow-fence 7=silent", trial);
        assert!(figures.handovers > 0 && figures.untouched_query_max_ms == 0, "{figures:?}");
    }
}

/// A candidate holds leases for over a second before it votes. Without early fences, one in Tokyo held up
/// every update meanwhile by 80 ms, and one in Sydney by 130.
#[test]
fn a_far_candidate_holds_up_no_update_before_its_handover() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let recover_every = Some(Duration::from_secs(2));
    let trial = Trial { recover_every, updates: 40, seconds: 7, ..Trial::default() };
    // With this seed, Sydney is first.
    let sim::Outcome { violation, figures, .. } = sim::measure(5, map, trial, Plan::default());
    assert_eq!((violation, figures.untouched_query_max_ms), (None, 0));
    assert!(figures.handovers > 0 && figures.between_handovers_max_ms < 400, "{figures:?}");
}

/// The shorter limit is for the seconds after an outage. Hostile sites can make a query exceed it.
#[test]
fn a_successor_lets_queries_wait_as_long_as_any_replica() {
    let recover_every = Some(Duration::from_secs(1));
    for seed in [1, 2] {
        let trial = Trial { recover_every, updates: 30, seconds: 8, ..Trial::default() };
        let figures = sim::measure(seed, apart(25), trial, "".parse().unwrap()).figures;
        assert!(figures.handovers > 4 && figures.lowest_wait_limit_ms == Some(500), "{figures:?}");
    }
}

/// These attackers sign nothing, so a seal needs every link between the honest sites.
#[test]
fn a_link_that_stalls_beside_two_hostile_sites_is_remade_before_an_answer_is_marked() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    // One of the two ends dials, and the other waits for the call.
    for stall in ["3-1@2", "1-3@2"] {
        let trial = Trial { stall: vec![stall.parse().unwrap()], ..Trial::default() };
        // Without a period, queries for the SOA wait for every version, and so for the link.
        let play = || measure(map, "4=withhold 5=withhold", trial);
        let figures = sim::ticks::with_period(septet_ledger::SerialPeriod::OFF, play);
        assert!((300..800).contains(&figures.query_max_ms), "{figures:?}");
    }
}

/// The chair's proposals are lost with the old link, and no quorum is left without that voter.
#[test]
fn a_chair_whose_link_stalls_beside_two_dead_sites_keeps_its_seat_and_the_two_seconds() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let (kill, stall) = (strikes(&["1@0", "3@0"]), vec!["2-4@2".parse().unwrap()]);
    let trial = Trial { kill, stall, updates: 20, seconds: 3, ..Trial::default() };
    let sim::Outcome { violation, figures, .. } = sim::measure(1, map, trial, Plan::default());
    assert_eq!((violation, figures.unsaved, figures.lost_views), (None, 0, 0));
    assert!(figures.saved_max_ms <= 2_000, "{figures:?}");
}

#[test]
fn a_chair_whose_link_is_cut_beside_two_dead_sites_keeps_the_two_seconds_and_refuses_nothing() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let (kill, cut_link) = (strikes(&["6@0", "7@0"]), vec!["2-1@1".parse().unwrap()]);
    let figures = measure(map, "", Trial { kill, cut_link, ..Trial::default() });
    assert!(figures.saved_max_ms <= 2_000, "{figures:?}");
}

/// Bug H34. Each waits for the silent site before it votes, so they begin one by one, and have each missed other messages.
#[test]
fn far_sites_that_restart_together_beside_a_silent_one_keep_the_two_seconds() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    for restarted in [&["1@1", "4@1"][..], &["1@1", "2@1", "4@1", "5@1", "6@1", "7@1"]] {
        let (kill, back_after) = (strikes(restarted), Some(Duration::from_millis(100)));
        let trial = Trial { kill, back_after, updates: 20, seconds: 3, ..Trial::default() };
        let sim::Outcome { violation, figures, .. } =
            sim::measure(1, map, trial, "3=silent".parse().unwrap());
        assert_eq!((violation, figures.unsaved), (None, 0), "{restarted:?}");
    }
}

/// They are heard and cannot propose. A few lost packets stand for a busy machine, and lengthen the deadlines.
#[test]
fn a_chair_and_its_deputy_that_return_at_once_with_old_disks_keep_the_two_seconds() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let (old_disk, back_after) = (strikes(&["2@1", "6@1"]), Some(Duration::from_millis(20)));
    let trial =
        Trial { old_disk, back_after, loss: 0.3, updates: 30, seconds: 3, ..Trial::default() };
    for seed in [1, 2] {
        let sim::Outcome { violation, figures, .. } =
            sim::measure(seed, map, trial.clone(), Plan::default());
        assert_eq!((violation, figures.unsaved), (None, 0));
        assert!(figures.saved_max_ms <= 2_000, "updates are late: {figures:?}");
    }
}

/// Large blocks lose packets long before the heartbeats of any one site's links do.
#[test]
fn an_honest_chair_keeps_its_seat_as_packet_loss_begins_under_load() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let trial = Trial { updates: 3_000, seconds: 2, loss: 1.0, ..Trial::default() };
    let sim::Outcome { violation, figures, .. } = sim::measure(2, map, trial, Plan::default());
    assert_eq!((violation, figures.unsaved, figures.lost_views), (None, 0, 0));
}

/// 80 kB a second is about what a loss-based TCP carries at that distance and loss.
fn on_thin_lossy_links(seed: u64) -> Figures {
    let trial = Trial { seconds: 6, loss: 1.0, window_kib: Some(8), ..Trial::default() };
    sim::measure(seed, apart(100), trial, Plan::default()).figures
}

fn keeps_leases_on_thin_lossy_links(seed: u64) -> bool {
    let figures = on_thin_lossy_links(seed);
    assert!(figures.queries > 1_000, "seed {seed}: {figures:?}");
    figures.untouched_marked == 0
}

/// One run in 25 shows the bug below.
#[test]
fn sites_seldom_lose_a_lease_while_blocks_fill_thin_and_lossy_links() {
    let lost = Vec::from_iter((1..=20).filter(|seed| !keeps_leases_on_thin_lossy_links(*seed)));
    assert!(lost.len() <= 3, "leases are lost with the seeds {lost:?}");
}

#[test]
#[should_panic(expected = "a site has lost its lease")]
fn known_bug_2214_a_site_that_falls_behind_on_a_thin_link_keeps_its_lease() {
    for seed in 1..=300 {
        assert!(keeps_leases_on_thin_lossy_links(seed), "a site has lost its lease: seed {seed}");
    }
}

#[test]
#[should_panic(expected = "updates are late")]
fn known_bug_22_updates_are_late_on_thin_and_lossy_links() {
    let figures = on_thin_lossy_links(1);
    assert!(figures.between_handovers_max_ms <= 2_000, "updates are late: {figures:?}");
}

/// This was a part of bug 22, which about one seed in three showed.
#[test]
fn with_one_percent_loss_a_light_load_is_saved_in_time() {
    let slowest_ms = |seed| {
        let trial = Trial { updates: 20, seconds: 20, loss: 1.0, ..Trial::default() };
        let sim::Outcome { violation, figures, .. } =
            sim::measure(seed, apart(100), trial, Plan::default());
        assert_eq!((figures.marked, figures.unsaved), (0, 0), "seed {seed}");
        if let Some(violation) = violation {
            assert!(violation.problem.contains("an update has waited"), "{seed}: {violation}");
        }
        assert!(figures.saved_p50_ms <= 1_200 && figures.saved_max_ms <= 4_000, "{figures:?}");
        figures.saved_max_ms
    };
    let first_ms = Vec::from_iter((1..=10).map(slowest_ms));
    assert!(first_ms.iter().all(|ms| *ms <= 2_000), "updates are late: {first_ms:?}");
}

/// Every honest vote is then needed, so each lost packet can cost a term. This was a part of bug 22.
#[test]
fn updates_are_on_time_with_one_percent_loss_beside_two_hostile_sites() {
    let slowest_ms = |seed| {
        let trial = Trial { updates: 20, seconds: 8, loss: 1.0, ..Trial::default() };
        let outcome =
            sim::measure(seed, apart(100), trial, "3=withhold 4=withhold".parse().unwrap());
        assert!(outcome.violation.is_none_or(|it| it.promise == sim::Promise::Live));
        outcome.figures.saved_max_ms
    };
    assert_eq!((1..=4).map(slowest_ms).find(|ms| *ms > 2_000), None, "updates are late");
}

/// The same beside the first two chairs. Which seeds show it changes with every schedule, and the first that does ends the test.
#[test]
#[should_panic(expected = "updates are late")]
fn known_bug_22_updates_are_on_time_with_one_percent_loss_beside_two_hostile_chairs() {
    for seed in 1..=40 {
        let trial = Trial { updates: 20, seconds: 4, loss: 1.0, ..Trial::default() };
        let sim::Outcome { violation, figures, .. } =
            sim::measure(seed, apart(100), trial, "5=withhold 7=withhold".parse().unwrap());
        assert!(violation.is_none_or(|it| it.promise == sim::Promise::Live));
        assert!(figures.saved_max_ms <= 2_000, "updates are late: {figures:?}");
    }
}

/// Bug 58. Between the two farthest sites, a new link must be begun before the old one is given up.
#[test]
fn the_longest_link_that_stalls_beside_two_hostile_sites_is_remade_in_time() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let trial = Trial {
        stall: vec!["6-7@2".parse().unwrap()],
        updates: 40,
        seconds: 6,
        ..Trial::default()
    };
    let outcome = sim::measure(1, map, trial, "4=withhold 5=withhold".parse().unwrap());
    assert_eq!((outcome.violation, outcome.figures.unsaved), (None, 0));
    assert!(outcome.figures.marked == 0, "{} queries were refused", outcome.figures.marked);
}

/// Bug 58. Each stall may double the watchdog's patience with that link.
#[test]
fn a_link_that_keeps_stalling_beside_two_hostile_sites_is_remade_in_time() {
    let stall = ["3-1@1", "3-1@2", "3-1@3.5", "3-1@5.5"].map(|it| it.parse().unwrap()).into();
    let trial = Trial { stall, updates: 20, seconds: 8, ..Trial::default() };
    let outcome = sim::measure(1, apart(25), trial, "4=withhold 5=withhold".parse().unwrap());
    assert_eq!((outcome.violation, outcome.figures.unsaved), (None, 0));
    assert!(outcome.figures.marked == 0, "{} queries were refused", outcome.figures.marked);
}

/// Bug 1100. They keep their links and sign nothing, so a seal needs the one that is cut.
#[test]
fn a_link_that_is_cut_beside_two_hostile_sites_is_relayed() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let cut_link = ["3-1@1", "1-3@1"].map(|it| it.parse().unwrap()).into();
    measure(map, "4=withhold 5=withhold", Trial { cut_link, ..Trial::default() });
}

/// Tokyo and Sao Paulo are then far from every site that could relay their link.
#[test]
#[should_panic(expected = "queries were refused")]
fn known_bug_1100_a_long_link_that_is_cut_beside_two_dead_sites_is_relayed_in_time() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let cut_link = ["5-7@2", "7-5@2"].map(|it| it.parse().unwrap()).into();
    let trial = Trial {
        kill: strikes(&["1@0", "2@0"]),
        cut_link,
        updates: 40,
        seconds: 5,
        ..Trial::default()
    };
    let sim::Outcome { violation, figures, .. } = sim::measure(1, map, trial, Plan::default());
    assert_eq!((violation, figures.unsaved), (None, 0));
    assert!(figures.marked == 0, "{} queries were refused", figures.marked);
}

#[test]
#[should_panic(expected = "no recovery has ended")]
fn known_bug_2215_a_site_recovers_beside_two_dead_sites_and_a_relayed_link() {
    let handovers = |cuts: &[&str]| {
        let trial = Trial {
            kill: strikes(&["6@0", "7@0"]),
            cut_link: cuts.iter().map(|it| it.parse().unwrap()).collect(),
            recover_every: Some(Duration::from_secs(2)),
            updates: 20,
            seconds: 8,
            ..Trial::default()
        };
        sim::measure(1, Delays::default(), trial, Plan::default()).figures.handovers
    };
    assert!(handovers(&[]) > 0, "the scene has no handover");
    assert!(handovers(&["1-2@0", "2-1@0"]) > 0, "no recovery has ended");
}

/// Bug H29. The cuts end at different points of a call.
#[test]
fn updates_are_on_time_as_soon_as_a_cut_beside_two_dead_sites_has_healed() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let slowest_ms = Vec::from_iter((0..5).map(|seed| {
        let sim::Outcome { violation, figures, .. } = sim::returns::as_the_fifth(seed, map);
        assert_eq!((violation, figures.unsaved), (None, 0), "seed {seed}");
        figures.saved_max_ms
    }));
    assert!(
        slowest_ms.iter().all(|ms| (1..=2_000).contains(ms)),
        "updates are late: {slowest_ms:?}"
    );
}

/// Whether a scene has come to `event`. It must keep every promise that the simulator checks.
fn shows(outcome: sim::Outcome, event: &str) -> bool {
    assert_eq!(outcome.violation, None);
    outcome.tally.contains_key(event)
}

#[test]
#[should_panic(expected = "two sound sites are too few")]
fn known_bug_71_the_zone_is_served_once_five_sites_with_empty_folders_have_fetched_it() {
    let outcome = sim::returns::with_empty_folders(0, apart(25));
    assert!(!shows(outcome, "the zone is dark"), "two sound sites are too few");
}

#[test]
fn three_emptied_sites_rejoin_beside_two_that_were_cut_off() {
    let is_stuck = |seed| {
        shows(sim::returns::beside_two_that_trail(seed, apart(25)), "the three never rejoin")
    };
    assert!(!is_stuck(0), "the control");
    assert!(![1, 3, 5, 7].into_iter().any(is_stuck), "updates have stopped");
}

#[test]
fn a_link_that_flaps_beside_two_dead_sites_is_relayed_as_soon_as_at_first() {
    let is_late = |cuts| shows(sim::cut_link::flapping(cuts), "a site waits long for a seal");
    assert!(!is_late(1), "the control");
    assert!(!(6..=7).any(is_late), "the relay comes late");
}

/// Bug 123. The odd seeds have an old disk, and these three showed it under rotating leaders.
#[test]
fn a_far_site_with_an_old_disk_refuses_nothing_from_5_s_after_its_start() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let event = "a site refuses after it should have returned";
    let is_late = |seed| shows(sim::returns::amid_handovers(seed, map), event);
    assert!(![2, 3, 7, 11].into_iter().any(is_late), "it refuses after 5 s");
}

#[test]
fn a_handover_as_two_far_sites_return_keeps_no_update_beyond_two_seconds() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let slowest_ms = |seed| {
        let sim::Outcome { violation, figures, .. } = sim::returns::handover_after_a_cut(seed, map);
        assert_eq!((violation, figures.unsaved, figures.handovers), (None, 0, 1), "seed {seed}");
        figures.at_handover_max_ms
    };
    assert!(slowest_ms(0) <= 2_000, "the control");
    assert_eq!((1..=6).map(slowest_ms).find(|ms| *ms > 2_000), None, "updates are late");
}

fn strikes(all: &[&str]) -> Vec<sim::Strike> {
    all.iter().map(|strike| strike.parse().unwrap()).collect()
}

/// Updates must be on time under `trial`, and also once it has been made `worse`.
fn expect_no_late_update(delays: Delays, trial: Trial, worse: impl Fn(Trial) -> Trial) {
    let slowest_ms = |trial| {
        let sim::Outcome { violation, figures, .. } =
            sim::measure(1, delays, trial, Plan::default());
        assert!(violation.is_none_or(|it| it.promise == sim::Promise::Live));
        figures.between_handovers_max_ms.max(figures.at_handover_max_ms).max(figures.attempt_max_ms)
    };
    let [control_ms, worse_ms] = [trial.clone(), worse(trial)].map(slowest_ms);
    assert!((1..=2_000).contains(&control_ms), "the control takes {control_ms} ms");
    assert!(worse_ms <= 2_000, "updates are late: {worse_ms} ms against {control_ms}");
}

#[test]
#[should_panic(expected = "updates are late")]
fn known_bug_246_five_sites_save_updates_in_time_although_three_have_slow_disks() {
    let trial =
        Trial { updates: 2, seconds: 20, kill: strikes(&["6@0", "7@0"]), ..Trial::default() };
    expect_no_late_update(apart(25), trial, |trial| Trial {
        slow_disk: strikes(&["3@0", "4@0", "5@0"]),
        flush_ms: Some(300),
        ..trial
    });
}

/// Computing takes no simulated time. So in the next tests, waits for a core stand for a large load.
fn starved(after_ms: u64, slice_ms: u64) -> impl Fn(Trial) -> Trial {
    move |trial| Trial { starve_after: Some(Duration::from_millis(after_ms)), slice_ms, ..trial }
}

#[test]
#[should_panic(expected = "updates are late")]
fn known_bug_450_the_map_has_room_for_computing_beside_two_dead_sites() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let trial =
        Trial { updates: 20, seconds: 6, kill: strikes(&["1@1", "2@1"]), ..Trial::default() };
    expect_no_late_update(map, trial, starved(0, 40));
}

#[test]
#[should_panic(expected = "updates are late")]
fn known_bug_125_far_sites_return_in_time_without_spare_cores() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let (cut_off, back_after) = (strikes(&["3@0", "4@0"]), Some(Duration::from_secs(4)));
    let trial = Trial { updates: 20, seconds: 9, cut_off, back_after, ..Trial::default() };
    expect_no_late_update(map, trial, starved(4_000, 70));
}

#[test]
#[should_panic(expected = "updates are late")]
fn known_bug_455_paused_sites_return_to_a_race_in_time_without_spare_cores() {
    let pause = strikes(&["7@0.5", "5@0.5"]);
    let race =
        Trial { attempts: 300, registrars: Some(60), receipts: true, pause, ..Trial::default() };
    expect_no_late_update(
        apart(25),
        Trial { updates: 20, seconds: 8, ..race },
        starved(2_500, 100),
    );
}

#[test]
fn a_site_whose_clock_differs_refuses_no_query_at_its_handover() {
    let refuses = |seed| {
        let outcome = sim::returns::handover_beside_wrong_clocks(seed, apart(25));
        assert!(!outcome.tally.contains_key("it refuses beforehand"));
        shows(outcome, "it refuses at its handover")
    };
    assert!(!refuses(0), "the control");
    assert!(![1, 3, 5].into_iter().any(refuses), "its handover is not smooth");
}

#[test]
fn a_site_with_a_slow_disk_refuses_no_query() {
    let event = "it refuses beside faster disks";
    let refuses = |seed| shows(sim::returns::beside_faster_disks(seed, apart(25)), event);
    assert!(!refuses(0), "the control");
    assert!(![1, 3, 5].into_iter().any(refuses), "its slow disk makes it refuse");
}

#[test]
fn a_site_with_a_slow_disk_has_no_long_backlog_of_views_when_its_vote_is_needed() {
    for seed in 0..2 {
        let outcome = sim::returns::slow_disk_is_needed(seed, apart(10));
        assert!(!shows(outcome, "updates wait for its backlog"), "seed {seed}");
    }
}

/// The genesis has 25 ms. A query that waits for no update waits only if its site has no lease.
#[test]
fn sites_hold_leases_once_their_routes_have_outgrown_the_genesis() {
    let trial = Trial { route_ms: Some(160), updates: 20, seconds: 4, ..Trial::default() };
    let figures = sim::measure(1, apart(25), trial, Plan::default()).figures;
    assert!(figures.queries > 500 && figures.untouched_query_max_ms == 0, "{figures:?}");
    assert!(figures.marked + figures.unsaved == 0 && figures.saved_max_ms <= 2_000, "{figures:?}");
}

#[test]
fn routes_that_have_grown_a_little_let_queries_wait_only_a_little_longer() {
    let trial = Trial { route_ms: Some(45), updates: 20, seconds: 2, ..Trial::default() };
    let figures = sim::measure(1, apart(25), trial, Plan::default()).figures;
    assert!((501..700).contains(&figures.lowest_wait_limit_ms.unwrap()), "{figures:?}");
}

#[test]
fn sites_hold_leases_again_once_a_table_for_their_longer_routes_is_ordered() {
    let moved = Trial { route_ms: Some(230), set_delays: true, ..Trial::default() };
    let recover_every = Some(Duration::from_secs(4));
    let trial = Trial { updates: 10, seconds: 12, recover_every, ..moved };
    let sim::Outcome { violation, figures, .. } =
        sim::measure(1, apart(25), trial, Plan::default());
    // A handover's nine delays are over 2 s.
    assert!(violation.is_none_or(|it| it.problem.contains("an update has waited")));
    assert_eq!((figures.marked, figures.unsaved, figures.lost_views), (0, 0, 0));
    assert!(figures.handovers > 0 && figures.untouched_query_max_ms == 0, "{figures:?}");
}

#[test]
fn under_an_ordered_table_an_update_takes_four_delays() {
    let moved = Trial { route_ms: Some(230), set_delays: true, ..Trial::default() };
    let figures = measure(apart(25), "", moved);
    assert!(figures.saved_max_ms <= 4 * 230 + 40, "{figures:?}");
}

#[test]
fn all_promises_hold_while_sites_miss_or_forget_a_new_table_of_delays() {
    for seed in 0..2 {
        assert_eq!(sim::retimed::beside_faults(seed).violation, None, "seed {seed}");
    }
}

#[test]
fn slow_survivors_serve_without_a_break() {
    assert_eq!(sim::retimed::slow_survivors(0).violation, None);
}

#[test]
fn no_denial_has_an_older_soa_beside_two_sites_that_are_down_and_one_that_is_slow() {
    let outcome = sim::retimed::slow_third_site(0);
    assert_eq!(outcome.violation, None);
    assert!(outcome.tally.contains_key("an answer is marked"), "{:#?}", outcome.tally);
}

#[test]
fn an_outage_ends_although_an_earlier_table_of_delays_was_far_too_long() {
    assert_eq!(sim::retimed::outage_after_a_long_table(0).violation, None);
}

#[test]
#[should_panic(expected = "updates are late")]
fn known_bug_605_a_restart_costs_no_more_after_a_table_that_was_far_too_long() {
    let slowest_ms = |one_way_ms| {
        let outcome = sim::retimed::restart_after_a_table_of(one_way_ms);
        assert_eq!((outcome.violation, outcome.figures.unsaved), (None, 0));
        outcome.figures.saved_max_ms
    };
    assert!(slowest_ms(26) <= 2_000, "the control");
    assert!(slowest_ms(2_000) <= 2_000, "updates are late");
}

/// Bug 776.
#[test]
fn older_soas_end_within_a_second_of_a_long_pause() {
    for seed in 0..2 {
        let outcome = sim::returns::after_a_long_pause(seed, apart(25));
        assert_eq!(outcome.violation, None, "seed {seed}");
        assert!(seed % 2 == 0 || outcome.tally.contains_key("a site shows an older SOA"));
    }
}

#[test]
fn on_the_map_the_best_chair_keeps_the_p99_under_500_ms() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let figures = measure(map, "", Trial::default());
    assert!(figures.saved_p99_ms < 500, "{figures:?}");
}

#[test]
fn with_no_fault_an_update_takes_four_delays() {
    let figures = measure(apart(100), "", Trial::default());
    assert!(figures.saved_max_ms <= 4 * 100 + 40, "{figures:?}");
}

/// They are the chair and its deputy, and neither is ever silent.
#[test]
fn on_the_map_two_leaders_with_slow_disks_are_not_waited_for() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let slow_disk = ["2@2", "6@2"].map(|strike| strike.parse().unwrap()).into();
    let figures = measure(map, "", Trial { slow_disk, ..Trial::default() });
    assert!(figures.saved_max_ms <= 1_900, "{figures:?}");
}

/// They are the first two chairs, and propose just too late.
#[test]
fn on_the_map_two_leaders_whose_flushes_take_100_ms_are_not_waited_for() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let slow_disk = ["1@0", "2@0"].map(|strike| strike.parse().unwrap()).into();
    let figures = measure(map, "", Trial { slow_disk, flush_ms: Some(100), ..Trial::default() });
    assert!(figures.saved_max_ms <= 1_500, "{figures:?}");
}

/// Without the deferred fences, 40% of those referrals waited. A denial shows the serial, and so waits
/// for each version, but only for the one delay that it is fenced.
#[test]
fn a_registrar_that_keeps_changing_others_nsec3_records_makes_no_referral_wait() {
    let trial = Trial { neighbour: 23.try_into().ok(), seconds: 15, ..Trial::default() };
    let outcome = sim::measure(1, apart(25), Trial { updates: 20, ..trial }, Plan::default());
    let Figures { untouched_waited_permille, query_max_ms, saved_max_ms, .. } = outcome.figures;
    assert_eq!(outcome.violation, None);
    assert!(untouched_waited_permille <= 10 && query_max_ms <= 25 + 10, "{:?}", outcome.figures);
    assert!((5 * 25 + 10..=6 * 25 + 40).contains(&saved_max_ms), "{:?}", outcome.figures);
}

/// With a period the serial holds few denials up, so this shows what the neighbour adds. The lower limit
/// shows that waits are counted. One run can miss both ticks: it asks every 50 ms, and a fence lasts 25.
#[test]
fn nor_does_that_registrar_make_denials_wait() {
    let trial =
        Trial { neighbour: 23.try_into().ok(), updates: 20, seconds: 6, ..Trial::default() };
    let waited_permille = [1, 2, 3, 4].map(|seed| {
        let play = || sim::measure(seed, apart(25), trial.clone(), Plan::default());
        let outcome = sim::ticks::with_period(septet_ledger::SerialPeriod(3_000), play);
        assert_eq!(outcome.violation, None, "seed {seed}");
        outcome.figures.denials_waited_permille
    });
    assert!((1..=30).contains(waited_permille.iter().max().unwrap()), "{waited_permille:?}");
}

#[test]
fn on_the_map_a_handover_costs_no_timeout() {
    let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
    let trial = Trial { recover_every: Some(Duration::from_secs(2)), ..Trial::default() };
    let figures = measure(map, "", trial);
    assert!(figures.handovers > 0 && figures.saved_max_ms <= 1_100, "{figures:?}");
}

#[test]
fn two_dead_leaders_in_a_row_cost_less_than_their_timeouts() {
    let kill = ["6@1", "7@1"].map(|strike| strike.parse().unwrap()).into();
    let figures = measure(apart(100), "", Trial { kill, ..Trial::default() });
    assert!(figures.saved_max_ms <= 13 * 100 + 250, "{figures:?}");
}

/// The lower limit shows that the attackers are still waited for.
#[test]
fn two_hostile_leaders_in_a_row_keep_no_update_beyond_the_bound() {
    let bound = Timing::new(&Settings { delays: apart(100), ..Settings::default() }).bound(2);
    assert!(bound <= Duration::from_secs(2));
    for attack in ["6=grind,slow-fence 7=grind,slow-fence", "6=withhold 7=withhold"] {
        let figures = measure(apart(100), attack, Trial::default());
        assert!((1_500..=bound.as_millis()).contains(&figures.saved_max_ms.into()), "{figures:?}");
    }
}

#[test]
#[should_panic(expected = "updates are late")]
fn known_bug_54_two_hostile_leaders_break_the_two_seconds_between_continents() {
    let plan = "6=grind,slow-fence 7=grind,slow-fence".parse().unwrap();
    let trial = Trial { updates: 40, seconds: 6, ..Trial::default() };
    let figures = sim::measure(1, apart(164), trial, plan).figures;
    assert!(figures.between_handovers_max_ms <= 2_000, "updates are late: {figures:?}");
}

#[test]
fn leaders_that_stuff_their_blocks_leave_the_next_one_room_for_all_that_waited() {
    let slowest_ms = |(attack, updates, seconds): (&str, _, _)| {
        let trial = Trial { updates, seconds, ..Trial::default() };
        let outcome = sim::measure(1, apart(25), trial, attack.parse().unwrap());
        assert_eq!((outcome.violation, outcome.figures.unsaved), (None, 0));
        outcome.figures.saved_max_ms
    };
    let [stuffed, empty] =
        [("6=stuff 7=stuff", 1_500, 2), ("6=hasty-censor 7=hasty-censor", 300, 1)].map(slowest_ms);
    // The chair's deadline and a quit, the deputy's view, and one honest block. A second would take 50 ms more.
    assert!(stuffed <= (220 + 25) + 75 + (100 + 60), "{stuffed} ms");
    assert!(stuffed <= empty + 25, "{stuffed} ms, and {empty} behind empty blocks");
}

/// The twin of the test on real processes in which they stuff their blocks: one registrar sends all updates.
#[test]
fn leaders_with_the_only_registrars_key_do_not_starve_it() {
    for one_way_ms in [1, 25] {
        let trial = Trial { victims_key: true, ..Trial::default() };
        let figures = measure(apart(one_way_ms), "7=stuff 5=stuff", trial);
        assert!(figures.saved_max_ms <= 2_000, "updates are late: {figures:?}");
    }
}

#[test]
fn leaders_with_one_of_two_registrars_keys_do_not_starve_it_while_they_serve_the_other() {
    for one_way_ms in [1, 25] {
        let trial = Trial { victims_key: true, registrars: Some(2), ..Trial::default() };
        let figures = measure(apart(one_way_ms), "7=smother 5=smother", trial);
        assert!(figures.saved_max_ms <= 2_000, "updates are late: {figures:?}");
    }
}

#[test]
#[should_panic(expected = "updates are late")]
fn known_bug_54_two_chairs_with_a_registrars_key_break_the_two_seconds_between_continents() {
    let trial = Trial { victims_key: true, registrars: Some(2), ..Trial::default() };
    let trial = Trial { updates: 40, seconds: 6, ..trial };
    // About two runs in three show it.
    for seed in 1..=8 {
        let map = include_str!("../../../../deploy/world.csv").parse().unwrap();
        let plan = "2=stuff 1=stuff".parse().unwrap();
        let figures = sim::measure(seed, map, trial.clone(), plan).figures;
        assert_eq!(figures.unsaved, 0);
        assert!(figures.saved_max_ms <= 2_000, "updates are late: {figures:?}");
    }
}

/// No replica gossips these updates, and each holds a chair only to what it has passed on to it.
#[test]
fn censors_of_updates_that_were_sent_to_all_sites_lose_their_turns() {
    let trial = Trial { receipts: true, updates: 40, seconds: 6, ..Trial::default() };
    let outcome = sim::measure(1, apart(25), trial, "5=censor 7=censor".parse().unwrap());
    assert_eq!((outcome.violation, outcome.figures.unsaved), (None, 0));
    let times = |event| outcome.tally.get(event).copied().unwrap_or(0);
    assert_eq!(["a leader has lost its turns", "that leader is honest"].map(times), [2, 0]);
}

/// The chair learns of them only from its peers, which pass on 1,600 a second at once.
#[test]
fn a_chair_that_reads_none_of_its_clients_does_not_cap_the_rate_of_updates() {
    let load = Trial { updates: 6_000, seconds: 1, registrars: Some(300), ..Trial::default() };
    let trial = Trial { receipts: true, deaf: vec![7], ..load };
    let sim::Outcome { violation, figures, .. } =
        sim::measure(1, apart(25), trial, Plan::default());
    assert!(figures.saved_max_ms <= 1_000, "updates are late: {figures:?}");
    assert_eq!((violation, figures.unsaved, figures.lost_views), (None, 0, 0));
}

#[test]
fn holders_that_stay_late_soon_delay_nothing() {
    let [clean, attacked] = ["", "6=slow-fence 7=slow-fence"]
        .map(|attack| measure(apart(25), attack, Trial::default()).saved_p50_ms);
    assert!(attacked <= clean + 15, "{attacked} ms against {clean}");
}
