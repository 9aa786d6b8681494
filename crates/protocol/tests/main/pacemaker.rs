//! The pacemaker of site 7, which is 25 ms from all others.

use septet_ledger::{Block, Site};
use septet_protocol::{
    Timing,
    pacemaker::{
        Awaited::{self, Proposal, Votes},
        Event, Pacemaker, Readings, Reason, Report, Suspicion, Verdict,
    },
};
use std::{collections::BTreeMap, time::Duration};

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

fn leader_of(view: u64) -> Site {
    ((view - 1) % 7 + 1) as Site
}

/// Plays the engine, the links and the clock.
struct Replica {
    pacemaker: Pacemaker,
    now: Duration,
    silences: BTreeMap<Site, Duration>,
    /// What the heartbeats say, by their number. They come every 50 ms.
    heartbeats: Box<dyn Fn(usize) -> Option<Report>>,
}

impl Replica {
    fn new() -> Self {
        let mut pacemaker = Pacemaker::new(7, 7, Timing::new(&Default::default()));
        pacemaker.begin_epoch(0);
        let (now, silences) = Default::default();
        Self { pacemaker, now, silences, heartbeats: Box::new(|_| None) }
    }

    /// One whose engine has been through a view, and is about to enter `view`.
    fn before(view: u64) -> Self {
        let mut replica = Self::new();
        replica.enter(view - 1);
        replica.end(view - 1, true);
        replica
    }

    fn step(&mut self, view: u64, event: Event) {
        self.pacemaker.step((0, view), event, self.now);
    }

    fn report(&mut self, report: Report) {
        self.pacemaker.report(report, self.now);
    }

    fn enter(&mut self, view: u64) {
        self.step(view, Event::Entered { leader: leader_of(view), sealed_height: 0 });
    }

    /// All peers leave the view at the same time.
    fn end(&mut self, view: u64, has_block: bool) {
        self.step(view, Event::Left { has_block });
        (1..=6).for_each(|site| self.step(view, Event::CertificateFrom(site)));
    }

    fn silence(&mut self, sites: &[Site], length: Duration) {
        self.silences = sites.iter().map(|site| (*site, length)).collect();
    }

    fn pass_until(&mut self, time: Duration) {
        for tick in self.now.as_millis().div_ceil(50)..time.as_millis().div_ceil(50) {
            self.now = ms(50 * tick as u64);
            (self.heartbeats)(tick as usize).into_iter().for_each(|it| self.report(it));
        }
        self.now = self.now.max(time);
    }

    fn verdict(&mut self, view: u64, awaited: Awaited) -> Verdict {
        let readings = Readings { silences: &self.silences, sealed_height: 0 };
        self.pacemaker.verdict((0, view), awaited, readings, self.now)
    }

    /// Enters `view`, and waits in it for `most`. Returns why it was given up, if it was.
    fn wait(&mut self, view: u64, awaited: Awaited, most: Duration) -> Option<Reason> {
        self.enter(view);
        let end = self.now + most;
        while self.now < end {
            match self.verdict(view, awaited) {
                Verdict::WaitUntil(time) => self.pass_until(time.min(end)),
                Verdict::Nullify { reason, .. } => return Some(reason),
            }
        }
        None
    }

    fn wait_ms(&mut self, view: u64, awaited: Awaited) -> u128 {
        let began = self.now;
        self.wait(view, awaited, ms(3_600_000)).expect("it times out");
        (self.now - began).as_millis()
    }

    /// Each view up to `last` stalls for a minute. That makes the back-off as long as it gets.
    fn stall_until(&mut self, last: u64) {
        for view in self.pacemaker.view(0)..=last {
            self.wait_ms(view, Votes);
            self.now += ms(60_000);
            self.end(view, true);
        }
        self.step(last, Event::Busy);
    }
}

/// How long it waits in `view`, after `before`.
fn wait_ms(view: u64, awaited: Awaited, before: impl FnOnce(&mut Replica)) -> u128 {
    let mut replica = Replica::before(view);
    before(&mut replica);
    replica.wait_ms(view, awaited)
}

#[test]
fn only_an_idle_cluster_allows_a_leader_to_wait_for_updates() {
    assert_eq!(wait_ms(2, Proposal, |_| {}), 25 + 50 + 60);
    assert_eq!(wait_ms(2, Votes, |_| {}), 25 + 75 + 60);
    assert_eq!(wait_ms(12, Votes, |it| it.step(9, Event::Busy)), 25 + 75 + 60);
    assert_eq!(wait_ms(12, Votes, |it| it.step(8, Event::Busy)), 100 + 75 + 60);
}

#[test]
fn a_silent_leader_is_waited_for_only_once_it_has_proposed() {
    let silence_site_2 = |it: &mut Replica| it.silence(&[2], ms(1_000));
    assert_eq!(wait_ms(2, Proposal, silence_site_2), 0);
    assert_eq!(wait_ms(2, Votes, silence_site_2), 160);
    assert_eq!(wait_ms(3, Proposal, silence_site_2), 135);
}

#[test]
fn beside_two_sites_that_are_just_back_a_leader_is_given_more_time() {
    let wait_after = |silences: &[&[Site]]| {
        let absent = |it: &&[Site]| Report::Absent { silent: it.to_vec(), behind: Vec::new() };
        wait_ms(3, Votes, |it| silences.iter().map(absent).for_each(|report| it.report(report)))
    };
    assert_eq!(wait_after(&[&[], &[2, 6], &[]]), 160 + 400);
    assert_eq!(wait_after(&[&[2, 6], &[]]), 160, "they were only the last to be linked");
    assert_eq!(wait_after(&[&[], &[1, 2, 6], &[]]), 160, "an outage has ended");
}

#[test]
fn beside_two_silent_sites_a_leader_is_given_more_time() {
    let silence_sites_2_and_6 = |it: &mut Replica| it.silence(&[2, 6], ms(1_000));
    assert_eq!(wait_ms(3, Votes, silence_sites_2_and_6), 160 + 400);
    assert_eq!(wait_ms(2, Votes, silence_sites_2_and_6), 160);
}

/// The leader of view 3 has sent no certificate for view 2.
fn beside_a_trailing_leader() -> Replica {
    let mut replica = Replica::before(2);
    replica.enter(2);
    replica.step(2, Event::Left { has_block: true });
    [1, 2, 4, 5, 6].into_iter().for_each(|site| replica.step(2, Event::CertificateFrom(site)));
    replica
}

#[test]
fn a_leader_whose_certificate_is_a_round_trip_late_is_not_waited_for() {
    let mut replica = beside_a_trailing_leader();
    replica.now = ms(161);
    assert_eq!(replica.wait(3, Proposal, ms(1)), Some(Reason::Suspected(Suspicion::Lagging)));
}

#[test]
fn beside_two_silent_sites_a_leader_whose_packet_is_lost_is_waited_for() {
    let mut replica = beside_a_trailing_leader();
    replica.silence(&[2, 6], ms(1_000));
    assert_eq!(replica.wait_ms(3, Proposal), 135 + 400);
}

#[test]
fn no_leader_is_passed_over_while_more_than_two_sites_vote_late() {
    let mut replica = Replica::before(2);
    replica.report(Report::LateVoters(vec![1, 2]));
    let is_passed_over = [(2, 100), (9, 100), (16, 100), (23, 5)].map(|(view, took)| {
        replica.step(view, Event::Accepted { has_updates: false });
        replica.now += ms(took);
        replica.step(view, Event::Vote { site: 7, nullifies: false });
        [view + 6, view + 8].map(|later| {
            replica.enter(later);
            matches!(replica.verdict(later, Proposal), Verdict::Nullify { .. })
        })
    });
    assert_eq!(is_passed_over, [[true, false], [true, false], [false, false], [true, false]]);
}

#[test]
fn views_that_are_open_at_once_each_keep_their_own_deadline() {
    let mut replica = Replica::before(2);
    replica.step(40, Event::Busy);
    for view in 2..34 {
        replica.now = ms(view);
        replica.step(view, Event::Entered { leader: 3, sealed_height: 0 });
    }
    replica.end(2, true);
    for view in 3..34 {
        assert_eq!(replica.verdict(view, Votes), Verdict::WaitUntil(ms(view + 160)));
    }
}

#[test]
fn a_lap_of_refused_updates_is_followed_by_a_block_without_any() {
    let keeps_updates = |nullified_after_ms, parent| {
        let mut replica = Replica::before(9);
        replica.enter(9);
        replica.step(9, Event::Accepted { has_updates: true });
        replica.now += ms(nullified_after_ms);
        replica.step(9, Event::Vote { site: 1, nullifies: true });
        replica.end(9, false);
        let mut block = Block { view: 14, updates: vec![vec![0].into()], ..Block::default() };
        replica.pacemaker.fit(&mut block, parent, parent);
        !block.updates.is_empty()
    };
    assert!(!keeps_updates(50, 6));
    assert!(keeps_updates(50, 7), "some leader has not yet had its turn");
    assert!(keeps_updates(300, 6), "the site only lacked time");
}

/// Thin links, say, which no round trip and no probe of a disk shows.
#[test]
#[should_panic(expected = "the view lasts")]
fn known_bug_43_a_leader_can_use_up_a_long_timeout_whose_unseen_cause_has_gone() {
    let mut replica = Replica::new();
    replica.stall_until(23);
    let ms = replica.wait_ms(24, Proposal);
    assert!(ms <= 2_000, "the view lasts {ms} ms");
}

#[test]
fn the_longest_back_off_is_not_spent_on_a_leader_that_is_gone() {
    let wait_ms = |view| {
        let mut replica = Replica::new();
        replica.stall_until(view - 1);
        replica.silence(&[2], ms(5_000));
        replica.wait_ms(view, Proposal)
    };
    assert_eq!([23, 24].map(wait_ms), [0, 12_135]);
}

#[test]
fn a_site_that_votes_again_after_a_lap_takes_the_back_off_back() {
    let wait_ms = |last_vote| {
        let mut replica = Replica::new();
        replica.stall_until(last_vote - 1);
        replica.step(last_vote, Event::Vote { site: 1, nullifies: true });
        replica.stall_until(23);
        replica.step(24, Event::Vote { site: 1, nullifies: false });
        replica.wait_ms(24, Proposal)
    };
    assert_eq!([16, 17].map(wait_ms), [135 + 120, 12_135]);
}

/// The most seconds for which all views are given up, of two minutes in which each takes 1.2 s and
/// only five sites are heard. Those that are `flickering` take turns to seem slow for a moment, one in 4 s.
fn most_seconds_without_a_finalization(flickering: &'static [Site]) -> u64 {
    let mut replica = Replica::new();
    replica.heartbeats = Box::new(|tick| {
        let slow = flickering.iter().cycle().nth(tick / 80).filter(|_| tick % 80 == 0);
        Some(Report::Paces([2, 3, 4, 5].map(|site| (site, slow == Some(&site))).into()))
    });
    let (mut finalized_at, mut longest) = (Duration::ZERO, Duration::ZERO);
    for view in 1..100 {
        let notarized_at = replica.now + ms(1_200);
        let has_expired = replica.wait(view, Votes, ms(1_200)).is_some();
        let is_final = !has_expired && !replica.pacemaker.abstains((0, view));
        replica.pass_until(notarized_at);
        replica.step(view, Event::Left { has_block: true });
        longest = longest.max(replica.now - finalized_at);
        if is_final {
            replica.step(view, Event::Finalized);
            finalized_at = replica.now;
        }
    }
    longest.as_secs()
}

#[test]
fn timeouts_grow_long_enough_within_a_lap_of_slow_views() {
    let seconds = most_seconds_without_a_finalization(&[]);
    assert!(seconds < 10, "every view is given up for {seconds} s");
}

#[test]
fn timeouts_grow_long_enough_although_sites_seem_slow_and_well_by_turns() {
    let seconds = most_seconds_without_a_finalization(&[2, 3, 5]);
    assert!(seconds < 10, "every view is given up for {seconds} s");
}

/// The most that the back-off adds after any of these `views`. Each `is_stalled` for a minute, or is on time.
fn most_extra_ms(views: u64, is_stalled: fn(u64, Site) -> bool) -> u128 {
    let (mut replica, mut most) = (Replica::new(), Duration::ZERO);
    for view in 1..=views {
        replica.enter(view);
        if is_stalled(view, leader_of(view)) {
            replica.wait_ms(view, Votes);
            replica.now += ms(60_000);
        }
        replica.end(view, true);
        most = most.max(replica.pacemaker.backoff());
    }
    most.as_millis()
}

#[test]
fn neither_two_leaders_nor_one_stall_beside_them_make_timeouts_long() {
    assert_eq!(most_extra_ms(50, |_, leader| leader >= 6), 0);
    assert_eq!(most_extra_ms(50, |view, leader| leader >= 6 || view == 19), 420);
    assert_eq!(most_extra_ms(50, |view, leader| leader >= 6 || view == 22), 420);
    assert_eq!(most_extra_ms(5, |_, _| true), 420);
}
