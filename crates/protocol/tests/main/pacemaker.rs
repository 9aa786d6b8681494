//! The pacemaker of site 1, which is 25 ms from all others. The sites lead from 7 downwards.

use septet_ledger::{Block, Delays, Settings, Site, Terms, testing::Log};
use septet_protocol::{
    Timing,
    leases::RecentStalls,
    pacemaker::{
        Event, Pacemaker, Readings, Reason, Report, Verdict, Workload, limits::MAX_OPEN_BLOCKS,
    },
};
use std::{collections::BTreeMap, time::Duration};

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

/// The first view of a term.
const fn start(term: u64) -> u64 {
    term * Terms::STABLE.length + 1
}

/// A chair's first block is due after four delays and the slack, and a deputy's after three.
const CHAIR_MS: u128 = 100 + 60;
const DEPUTY_MS: u128 = 75 + 60;

/// What a chair gets more after a lap of terms without a finalization.
const PAUSE_MS: u128 = 1_325;

/// Plays the engine, the mempool, the links and the clock.
struct Replica {
    pacemaker: Pacemaker,
    now: Duration,
    silences: BTreeMap<Site, Duration>,
    starting: Vec<Site>,
    owed_since: Option<Duration>,
    complaints: usize,
    load: Workload,
    /// Whether the pacemaker is told of each peer's heartbeats.
    is_heard: bool,
    /// What the heartbeats say, by their number. They come every 50 ms.
    heartbeats: Box<dyn Fn(usize) -> Option<Report>>,
}

impl Replica {
    fn new() -> Self {
        let mut pacemaker = Pacemaker::new(1, 7, Timing::new(&Default::default()));
        pacemaker.begin_epoch(0, Log::new(1, 0).affairs().schedule.clone(), Duration::ZERO);
        let (now, silences, starting, owed_since, complaints, load) = Default::default();
        let (is_heard, heartbeats) = (false, Box::new(|_| None));
        Self {
            pacemaker,
            now,
            silences,
            starting,
            owed_since,
            complaints,
            load,
            is_heard,
            heartbeats,
        }
    }

    fn view(&self) -> u64 {
        self.pacemaker.view(0)
    }

    fn step(&mut self, view: u64, event: Event) {
        self.pacemaker.step((0, view), event, self.now);
    }

    fn report(&mut self, report: Report) {
        self.pacemaker.report(report, self.now);
    }

    fn accept(&mut self, view: u64) {
        self.step(view, Event::Accepted { has_updates: true });
    }

    fn admits(&self, view: u64) -> bool {
        self.pacemaker.admits((0, view), self.now)
    }

    fn nullify(&mut self, sites: &[Site], view: u64) {
        sites.iter().for_each(|&site| self.step(view, Event::Vote { site, nullifies: true }));
    }

    fn silence(&mut self, sites: &[Site], length: Duration) {
        self.silences = sites.iter().map(|site| (*site, length)).collect();
    }

    fn pass_until(&mut self, time: Duration) {
        for tick in self.now.as_millis().div_ceil(50)..time.as_millis().div_ceil(50) {
            self.now = ms(50 * tick as u64);
            for site in (2..=7).filter(|_| self.is_heard) {
                self.pacemaker.note_heartbeat(site, self.now);
            }
            (self.heartbeats)(tick as usize).into_iter().for_each(|it| self.report(it));
        }
        self.now = self.now.max(time);
    }

    /// Waits in its view for `most`. Returns why it has quit, if it has.
    fn wait(&mut self, most: Duration) -> Option<Reason> {
        let end = self.now + most;
        while self.now < end {
            let owed_for = self.owed_since.map(|since| self.now - since);
            let readings = Readings {
                starting: &self.starting,
                silences: &self.silences,
                owed_for,
                complaints: self.complaints,
                load: self.load,
                is_founding: false,
            };
            match self.pacemaker.verdict(0, readings, self.now) {
                Verdict::WaitUntil(time) => self.pass_until(time.min(end)),
                Verdict::Quit(reason) => return Some(reason),
            }
        }
        None
    }

    fn reason(&mut self) -> Option<Reason> {
        self.wait(ms(1))
    }

    fn wait_ms(&mut self) -> u128 {
        let began = self.now;
        self.wait(ms(3_600_000)).expect("it quits");
        (self.now - began).as_millis()
    }

    /// Finalizes a block every 10 ms for `most`. Returns after how long it has quit, if it has.
    fn finalize_for(&mut self, most: Duration) -> Option<u128> {
        let began = self.now;
        while self.now < began + most {
            if self.wait(ms(10)).is_some() {
                return Some((self.now - began).as_millis());
            }
            self.step(self.view(), Event::Finalized);
        }
        None
    }

    /// Each term before `term` stalls for a minute. That makes the back-off as long as it gets.
    fn stall_until(&mut self, term: u64) {
        while self.view() < start(term) {
            self.wait_ms();
            self.now += ms(60_000);
            self.step(self.view(), Event::Nullified);
        }
    }
}

/// How long it waits in the first view of `term`, after `before`.
fn wait_ms(term: u64, before: impl FnOnce(&mut Replica)) -> u128 {
    let mut replica = Replica::new();
    (0..term).for_each(|term| replica.step(start(term), Event::Nullified));
    before(&mut replica);
    replica.wait_ms()
}

#[test]
fn a_chair_must_keep_finalizing_blocks_even_if_it_has_nothing_to_propose() {
    assert_eq!(wait_ms(0, |_| {}), CHAIR_MS);
    assert_eq!(wait_ms(0, |it| it.step(1, Event::Finalized)), 100 + CHAIR_MS);
    let certify = |it: &mut Replica| (1..50).for_each(|view| it.step(view, Event::Certified));
    assert_eq!(wait_ms(0, certify), CHAIR_MS);
}

#[test]
fn other_blocks_excuse_neither_an_owed_update_nor_an_accepted_block() {
    let quits_after = |fault: fn(&mut Replica)| {
        let mut replica = Replica::new();
        assert_eq!(replica.finalize_for(ms(1_000)), None);
        fault(&mut replica);
        replica.finalize_for(ms(1_000))
    };
    assert_eq!(quits_after(|it| it.owed_since = Some(it.now)), Some(50 + CHAIR_MS));
    assert_eq!(quits_after(|it| it.accept(it.view() + 30)), Some(75 + 60));
}

#[test]
fn a_new_chair_owes_an_early_update_in_its_first_block_and_others_once_that_is_notarized() {
    let quits_after = |owed_since_ms| {
        let mut replica = Replica::new();
        (replica.owed_since, replica.now) = (Some(ms(owed_since_ms)), ms(1_000));
        replica.step(start(1), Event::Nullified);
        assert_eq!(replica.wait(ms(70)), None);
        replica.step(start(2), Event::Certified);
        70 + replica.finalize_for(ms(1_000)).unwrap()
    };
    assert_eq!([950, 951].map(quits_after), [CHAIR_MS, 70 + 50 + CHAIR_MS]);
}

#[test]
fn a_chair_that_goes_on_into_an_epoch_owes_in_its_first_block_what_it_had_before() {
    let quits_after = |owed_since_ms| {
        let mut replica = Replica::new();
        (replica.owed_since, replica.now) = (Some(ms(owed_since_ms)), ms(1_000));
        replica.pacemaker.begin_epoch(0, Log::new(1, 0).affairs().schedule.clone(), replica.now);
        replica.finalize_for(ms(1_000)).unwrap()
    };
    assert_eq!([0, 950, 980, 1_000].map(quits_after), [0, 0, 30, 50].map(|it| CHAIR_MS + it));
}

/// It quits the chair in view 10, and then the deputy.
#[test]
fn leaders_that_were_quit_before_the_epochs_last_block_was_final_are_quit_at_once_in_the_next() {
    let are_quit = |(finalized, last_view)| {
        let mut replica = Replica::new();
        replica.step(finalized, Event::Finalized);
        replica.step(9, Event::Certified);
        for view in [10, start(1)] {
            replica.wait_ms();
            replica.step(view, Event::Nullified);
        }
        let Replica { mut pacemaker, now, silences, load, .. } = replica;
        pacemaker.begin_epoch(1, Log::new(1, 0).affairs().schedule.clone(), now);
        pacemaker.note_last_block((0, last_view));
        let (silences, owed_for, is_founding) = (&silences, None, false);
        let readings =
            Readings { silences, starting: &[], owed_for, complaints: 0, load, is_founding };
        [0, 1, 2].map(|term| {
            let verdict = pacemaker.verdict(1, readings, now);
            pacemaker.step((1, start(term)), Event::Nullified, now);
            verdict == Verdict::Quit(Reason::AlreadyQuit)
        })
    };
    assert_eq!(are_quit((5, 8)), [true, true, false]);
    assert_eq!([(8, 8), (5, start(2))].map(are_quit), [[false; 3]; 2]);
}

#[test]
fn nobody_waits_for_a_leader_that_cannot_vote_yet_and_two_such_voters_give_it_a_grace_period() {
    let beside = |starting: &[Site]| wait_ms(0, |it| it.starting = starting.into());
    assert_eq!([beside(&[7]), beside(&[5]), beside(&[5, 6])], [0, CHAIR_MS, CHAIR_MS + 400]);
}

/// The chair is site 7, and site 2 is down.
#[test]
fn no_deadline_runs_while_a_quorum_is_starting() {
    let started_after = |sites: &[Site], length_ms| {
        let mut replica = Replica::new();
        replica.silence(&[2], ms(9_000));
        replica.starting = sites.into();
        assert_eq!(replica.wait(ms(length_ms)), None);
        replica
    };
    let mut replica = started_after(&[5, 7], 500);
    replica.starting.clear();
    assert_eq!(replica.wait_ms(), 25 + CHAIR_MS);
    let mut replica = started_after(&[5, 7], 500);
    replica.starting = vec![7];
    assert_eq!(replica.reason(), Some(Reason::Starting), "a quorum does without it");
    assert_eq!(started_after(&[5, 7], 500).wait_ms(), 25, "they never start");

    let mut replica = started_after(&[5, 6], 1);
    [1, 2].into_iter().for_each(|view| replica.accept(view));
    assert_eq!(replica.wait(ms(499)), None);
    replica.starting.clear();
    replica.step(1, Event::Finalized);
    assert_eq!(replica.wait(ms(100)), None, "the second block has waited for them too");
}

#[test]
fn a_chair_that_has_lost_its_block_quits_and_is_followed_if_its_vote_is_needed() {
    let mut replica = Replica::new();
    replica.step(start(5), Event::Nullified);
    replica.step(start(6) + 1, Event::BlockLost);
    assert_eq!(replica.reason(), Some(Reason::BlockLost));
    replica.step(start(6) + 1, Event::Finalized);
    assert_eq!(replica.reason(), None);

    let reason_beside = |(silent, quitter): (&[Site], Site)| {
        let mut replica = Replica::new();
        replica.silence(silent, ms(9_000));
        replica.nullify(&[quitter], 1);
        replica.reason()
    };
    let scenes: [(&[Site], Site); 3] = [(&[2, 3], 7), (&[2], 7), (&[2, 3], 6)];
    assert_eq!(scenes.map(reason_beside), [Some(Reason::Others), None, None]);
}

#[test]
fn routes_that_have_outgrown_the_table_lengthen_a_deadline() {
    assert_eq!(wait_ms(0, |it| it.pacemaker.note_stretch(ms(270))), CHAIR_MS + 540);
}

#[test]
fn a_crowd_lengthens_only_the_deadlines_of_a_chair_that_is_new_or_at_work_and_is_heard() {
    let crowd = |is_moving| Workload { allowance: ms(1_500), is_moving };
    let waits = |is_moving| [0, 1].map(|term| wait_ms(term, |it| it.load = crowd(is_moving)));
    assert_eq!([true, false].map(waits), [[CHAIR_MS + 1_500, DEPUTY_MS], [1_200, DEPUTY_MS]]);
    let fall_silent = |it: &mut Replica| {
        it.load = crowd(true);
        it.silence(&[7], ms(161));
    };
    assert_eq!(wait_ms(0, fall_silent), 0);
}

#[test]
fn a_deputy_has_one_view_and_others_quitting_its_second_do_not_end_the_first() {
    assert_eq!(wait_ms(1, |it| it.nullify(&[2, 3, 4], start(1) + 1)), DEPUTY_MS);
    assert_eq!(wait_ms(1, |it| it.nullify(&[2, 3, 4], start(1))), 0);
    let mut replica = Replica::new();
    replica.step(1, Event::Nullified);
    assert_eq!([0, 1].map(|k| replica.admits(start(1) + k)), [true, false]);
    replica.step(start(1), Event::Certified);
    assert_eq!(replica.reason(), Some(Reason::ViewUsed));
}

#[test]
fn it_takes_three_sites_that_have_quit_or_complain_and_a_finalization_ends_a_quit() {
    let mut replica = Replica::new();
    replica.nullify(&[2, 3], 5);
    replica.complaints = 2;
    assert_eq!(replica.reason(), None);
    replica.nullify(&[4], 3);
    assert_eq!(replica.reason(), Some(Reason::Others));
    replica.step(3, Event::Finalized);
    assert_eq!(replica.reason(), None);
    replica.complaints = 3;
    assert_eq!(replica.reason(), Some(Reason::Complaints));
}

#[test]
fn a_replica_that_has_quit_alone_goes_on_when_the_late_block_is_final() {
    let mut replica = Replica::new();
    replica.wait_ms();
    replica.nullify(&[1], 1);
    replica.step(1, Event::Finalized);
    assert_eq!(replica.finalize_for(ms(1_000)), None);
}

#[test]
fn a_silent_leader_is_not_waited_for() {
    let silence_site_7 = |it: &mut Replica| it.silence(&[7], ms(161));
    assert_eq!([0, 1].map(|term| wait_ms(term, silence_site_7)), [0, DEPUTY_MS]);
    assert_eq!(wait_ms(0, |it| it.silence(&[7], ms(160))), CHAIR_MS);
}

#[test]
fn beside_two_sites_that_are_just_back_a_leader_is_given_more_time() {
    let wait_after = |silences: &[&[Site]]| {
        let absent = |it: &&[Site]| Report::Absent { silent: it.to_vec(), behind: Vec::new() };
        wait_ms(0, |it| silences.iter().map(absent).for_each(|report| it.report(report)))
    };
    assert_eq!(wait_after(&[&[], &[2, 6], &[]]), CHAIR_MS + 400);
    assert_eq!(wait_after(&[&[2, 6], &[]]), CHAIR_MS, "they were only the last to be linked");
    assert_eq!(wait_after(&[&[], &[3, 2, 6], &[]]), CHAIR_MS, "an outage has ended");
}

#[test]
fn beside_two_silent_sites_a_leader_is_given_more_time_even_if_its_packet_is_lost() {
    assert_eq!(wait_ms(0, |it| it.silence(&[2, 6], ms(1_000))), CHAIR_MS + 400);
    assert_eq!(wait_ms(0, |it| it.silence(&[2], ms(1_000))), CHAIR_MS);
    let all_three =
        |it: &mut Replica| it.silences = [(2, ms(900)), (6, ms(900)), (7, ms(300))].into();
    assert_eq!(wait_ms(0, all_three), CHAIR_MS + 400);
}

#[test]
fn only_stalls_that_three_links_repeat_or_three_beside_the_leaders_have_shown_lengthen_a_deadline()
{
    let wait_after = |sites: &'static [Site], stalls: u64, quiet_ms: u64| {
        let mut replica = Replica::new();
        for tick in 0..=(1_000 * stalls + quiet_ms) / 50 {
            let is_stalled =
                |site: &Site| sites.contains(site) && tick % 20 == 9 && tick / 20 < stalls;
            replica.now = ms(50 * tick);
            for site in (2..=7).filter(|site| !is_stalled(site)) {
                replica.pacemaker.note_heartbeat(site, replica.now);
            }
        }
        replica.step(start(1), Event::Nullified);
        replica.is_heard = true;
        replica.wait_ms() - CHAIR_MS
    };
    assert_eq!(wait_after(&[2, 3, 4], 2, 0), 3 * 100);
    assert_eq!([wait_after(&[6, 7], 9, 0), wait_after(&[3, 4, 5], 1, 0)], [0, 0]);
    assert_eq!(wait_after(&[2, 3, 4], 3, 10_000), 0);
    assert_eq!([0, 10_000].map(|quiet_ms| wait_after(&[2, 3, 4], 1, quiet_ms)), [3 * 100, 0]);
}

/// Three links stall twice for 200 ms, and then the chair stops.
#[test]
fn stalls_lengthen_no_deadline_once_they_have_ended_or_if_they_were_restarts() {
    let added_ms = |quiet_ms: u64, are_restarts: bool| {
        let mut replica = Replica::new();
        for tick in 0..=(1_000 + quiet_ms) / 50 {
            replica.now = ms(50 * tick);
            for site in 2..=7 {
                let is_struck = site <= 4 && (1..=20).contains(&tick);
                if is_struck && tick % 10 == 0 && are_restarts {
                    replica.pacemaker.note_restart(site, replica.now);
                }
                if !(is_struck && tick % 10 >= 7) {
                    replica.pacemaker.note_heartbeat(site, replica.now);
                }
            }
        }
        replica.step(start(1), Event::Nullified);
        replica.is_heard = true;
        (replica.pacemaker.gap_for_loss().as_millis(), replica.wait_ms() - CHAIR_MS)
    };
    assert_eq!(added_ms(0, false), (75, 3 * 200));
    assert_eq!([added_ms(2_000, false), added_ms(0, true)], [(0, 0); 2]);
}

/// The chair is site 7.
#[test]
fn stalls_of_others_links_lengthen_a_deadline_unless_the_chair_and_two_sites_explain_them() {
    let added_ms = |is_stalled: fn([Site; 2]) -> bool| {
        let report = |it: &mut Replica| {
            it.is_heard = true;
            for to in 2..=7 {
                let stalls =
                    std::array::from_fn(|from| from < 7 && is_stalled([from as Site + 1, to]));
                it.pacemaker.note_heartbeat(to, it.now);
                it.pacemaker.note_stalls(to, RecentStalls(stalls.map(|it| 25 * u8::from(it))));
            }
        };
        wait_ms(0, report) - CHAIR_MS
    };
    assert_eq!(added_ms(|ends| [[1, 2], [3, 4], [5, 6]].contains(&ends)), 3 * 200);
    assert_eq!(added_ms(|ends| [[1, 2], [3, 4], [5, 7]].contains(&ends)), 0);
    assert_eq!(added_ms(|ends| ends.iter().any(|site| [2, 4, 7].contains(site))), 0);
}

#[test]
fn only_stalls_that_distance_explains_slow_a_chair_down() {
    let gap_ms = |(one_way_ms, stall_ms): (u64, u64)| {
        let settings = Settings { delays: Delays::uniform(ms(one_way_ms)), ..Settings::default() };
        let mut pacemaker = Pacemaker::new(1, 7, Timing::new(&settings));
        for beat in 0..3 {
            (2..=7).for_each(|site| pacemaker.note_heartbeat(site, ms(beat * stall_ms)));
        }
        pacemaker.gap_for_loss().as_millis()
    };
    assert_eq!([(100, 450), (100, 100), (0, 100)].map(gap_ms), [225, 0, 0]);
}

#[test]
fn with_many_open_blocks_only_the_first_of_each_term_is_admitted() {
    let (mut replica, last) = (Replica::new(), MAX_OPEN_BLOCKS as u64);
    let admits = |it: &Replica, views: [u64; 2]| views.map(|view| it.admits(view));
    replica.now = ms(1_000);
    (1..last).for_each(|view| replica.accept(view));
    assert!(replica.admits(last));
    replica.accept(last);
    assert!(!replica.admits(last + 1));
    replica.step(start(1), Event::Nullified);
    assert_eq!(admits(&replica, [start(2), start(2) + 1]), [true, false]);
    replica.step(start(2), Event::Finalized);
    assert!(replica.admits(start(2) + 1));
}

#[test]
fn a_long_pause_ends_with_a_return_or_a_recent_finalization_and_not_with_an_old_one() {
    const TERM: u64 = 4_400;
    let finalize = |term| move |it: &mut Replica| it.step(start(term), Event::Finalized);
    assert_eq!(wait_ms(TERM, |_| {}), 511_000 + CHAIR_MS);
    assert_eq!(wait_ms(TERM, finalize(10)), 511_000 + CHAIR_MS);
    assert_eq!(wait_ms(TERM, finalize(TERM - 10)), CHAIR_MS);
    let absent = |silent| Report::Absent { silent, behind: Vec::new() };
    let come_back =
        |it: &mut Replica| [vec![2], vec![]].into_iter().for_each(|sites| it.report(absent(sites)));
    assert_eq!(wait_ms(TERM, come_back), PAUSE_MS + CHAIR_MS);
    let wait_ms_from = |seconds: u64| {
        wait_ms(TERM - 2, |it| {
            come_back(it);
            it.reason();
            it.now += ms(1_000 * seconds);
            it.step(start(TERM - 1), Event::Nullified);
        })
    };
    assert_eq!(
        [8, 10].map(wait_ms_from),
        [PAUSE_MS + CHAIR_MS, 511_000 + CHAIR_MS],
        "it lasts 10 s"
    );
}

#[test]
fn a_chair_gets_no_more_than_250_blocks_a_second_accepted() {
    let mut replica = Replica::new();
    while replica.now <= ms(1_000) {
        while replica.admits(replica.view()) {
            replica.accept(replica.view());
            replica.step(replica.view(), Event::Finalized);
        }
        replica.now += ms(1);
    }
    assert_eq!(replica.view() - 1, 251);
}

#[test]
fn a_chair_adds_no_block_to_a_late_one_and_then_slows_down_until_they_are_on_time() {
    let mut replica = Replica::new();
    replica.step(start(5), Event::Nullified);
    let wait = |it: &Replica| it.pacemaker.wait_to_propose(0, it.now).map(|it| it.as_millis());
    replica.accept(start(6));
    replica.now += ms(110);
    assert_eq!(wait(&replica), Some(0));
    replica.now += ms(80);
    assert_eq!(wait(&replica), None);
    let waits = [0, 1, 2].map(|k| {
        replica.step(start(6) + k, Event::Certified);
        replica.accept(start(6) + k + 1);
        wait(&replica)
    });
    assert_eq!(waits, [80, 40, 20].map(Some));
}

#[test]
fn a_lap_of_refused_updates_is_followed_by_a_block_without_any() {
    let keeps_updates = |nullified_after_ms, parent_term| {
        let mut replica = Replica::new();
        replica.step(start(7), Event::Nullified);
        replica.accept(start(8));
        replica.wait(ms(nullified_after_ms));
        replica.nullify(&[2], start(8));
        replica.step(start(8), Event::Nullified);
        let mut block =
            Block { view: start(13), updates: vec![vec![0].into()], ..Block::default() };
        replica.pacemaker.fit(&mut block, start(parent_term), start(parent_term));
        !block.updates.is_empty()
    };
    assert!(!keeps_updates(50, 5));
    assert!(keeps_updates(50, 6), "some leader has not yet had its term");
    assert!(keeps_updates(300, 5), "the site only lacked time");
}

/// Thin links, say, which no round trip and no probe of a disk shows.
#[test]
#[should_panic(expected = "the term lasts")]
fn known_bug_43_a_leader_can_use_up_a_long_timeout_whose_unseen_cause_has_gone() {
    let mut replica = Replica::new();
    replica.stall_until(24);
    let ms = replica.wait_ms();
    assert!(ms <= 2_000, "the term lasts {ms} ms");
}

#[test]
fn the_back_off_fades_within_seconds_of_blocks_on_time_and_within_two_minutes_of_late_ones() {
    let extra_ms = |gap_ms, seconds: u64| {
        let mut replica = Replica::new();
        replica.stall_until(24);
        for _ in 0..1_000 * seconds / gap_ms {
            replica.now += ms(gap_ms);
            replica.step(replica.view(), Event::Finalized);
        }
        replica.pacemaker.backoff().as_millis()
    };
    assert!(extra_ms(100, 1) <= 420 && extra_ms(100, 10) < 10);
    assert!(extra_ms(1_000, 10) > 5_000 && extra_ms(1_000, 120) < 10);
}

#[test]
fn the_longest_back_off_is_not_spent_on_a_leader_that_is_gone() {
    let wait_ms = |term| {
        let mut replica = Replica::new();
        replica.stall_until(term);
        replica.silence(&[7], ms(5_000));
        replica.wait_ms()
    };
    assert_eq!([28, 26].map(wait_ms), [0, 12_000 + CHAIR_MS]);
}

#[test]
fn a_site_that_votes_again_after_a_lap_takes_the_back_off_back() {
    let wait_ms = |last_vote| {
        let mut replica = Replica::new();
        replica.stall_until(last_vote);
        replica.nullify(&[2], start(last_vote));
        replica.stall_until(24);
        replica.step(start(24), Event::Vote { site: 2, nullifies: false });
        replica.wait_ms()
    };
    assert_eq!([16, 17].map(wait_ms), [PAUSE_MS + CHAIR_MS, 12_000 + CHAIR_MS]);
}

/// The most seconds without a finalization, of two minutes in which each view takes 1.2 s and only
/// five sites are heard. Those that are `flickering` take turns to seem slow for a moment, one in 4 s.
fn most_seconds_without_a_finalization(flickering: &'static [Site]) -> u64 {
    let mut replica = Replica::new();
    replica.heartbeats = Box::new(|tick| {
        let slow = flickering.iter().cycle().nth(tick / 80).filter(|_| tick % 80 == 0);
        Some(Report::Paces([2, 3, 4, 5].map(|site| (site, slow == Some(&site))).into()))
    });
    let (mut finalized_at, mut longest) = (Duration::ZERO, Duration::ZERO);
    for _ in 1..100 {
        let (view, ends_at) = (replica.view(), replica.now + ms(1_200));
        let has_quit = replica.wait(ms(1_200)).is_some();
        replica.pass_until(ends_at);
        longest = longest.max(replica.now - finalized_at);
        replica.step(view, if has_quit { Event::Nullified } else { Event::Finalized });
        finalized_at = if has_quit { finalized_at } else { replica.now };
    }
    longest.as_secs()
}

#[test]
fn deadlines_grow_long_enough_within_a_lap_of_slow_terms() {
    let seconds = most_seconds_without_a_finalization(&[]);
    assert!(seconds < 10, "every term is quit for {seconds} s");
}

#[test]
fn deadlines_grow_long_enough_although_sites_seem_slow_and_well_by_turns() {
    let seconds = most_seconds_without_a_finalization(&[2, 3, 5]);
    assert!(seconds < 10, "every term is quit for {seconds} s");
}

/// The most that the back-off adds after any of these `terms`. Each `is_stalled` for a minute, or ends in time.
fn most_extra_ms(terms: u64, is_stalled: fn(u64) -> bool) -> u128 {
    let (mut replica, mut most) = (Replica::new(), Duration::ZERO);
    for term in 0..terms {
        replica.reason();
        if is_stalled(term) {
            replica.wait_ms();
            replica.now += ms(60_000);
        }
        replica.step(start(term), Event::Nullified);
        most = most.max(replica.pacemaker.backoff());
    }
    most.as_millis()
}

#[test]
fn neither_two_leaders_nor_one_stall_beside_them_make_deadlines_long() {
    assert_eq!(most_extra_ms(50, |term| term % 7 < 2), 0);
    assert_eq!(most_extra_ms(50, |term| term % 7 < 2 || term == 19), 420);
    assert_eq!(most_extra_ms(50, |term| term % 7 < 2 || term == 23), 420);
    assert_eq!(most_extra_ms(5, |_| true), 420);
}
