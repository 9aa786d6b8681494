//! One site leads all blocks, and carries the others' reports.

use super::*;
use crate::{Notice, Statement};

/// Sites 6 and 7 may lie. All honest sites that are up sign a report for each block.
struct Chaired {
    all: Witnessing,
    leader: Site,
    /// By site, the newest last.
    signed: [Vec<Notice>; 8],
}

impl Chaired {
    fn new(leader: Site) -> Self {
        let all = Witnessing { sites: Sites::unfounded(), ..Witnessing::default() };
        let mut chaired = Self { all, leader, signed: Default::default() };
        (0..3).for_each(|_| assert!(chaired.turn()));
        chaired
    }

    fn sign(&mut self, own: &Block) {
        let statement = Statement::Uptime(self.all.sites.clock.report(own).into());
        let notice = Notice { site: own.leader, statement, signature: [0; 64] };
        self.signed[usize::from(own.leader)].push(notice);
    }

    fn sign_as_they_are(&mut self, sites: impl IntoIterator<Item = Site>) {
        for site in sites {
            let own = self.all.own_block(site);
            self.sign(&own);
        }
    }

    /// The report that `site` signed before its last `age`.
    fn report(&self, site: Site, age: usize) -> Option<Notice> {
        self.signed[usize::from(site)].iter().nth_back(age).cloned()
    }

    /// Tells whether the leader's block with these `notices` executes updates.
    fn carry(&mut self, notices: Vec<Notice>) -> bool {
        let block = Block { notices, ..self.all.own_block(self.leader) };
        let sign_more = !self.all.sites.clock.has_missed_stall(&block);
        self.all.propose(Block { sign_more, ..block }, 2) && sign_more
    }

    /// All seven behave.
    fn turn(&mut self) -> bool {
        self.sign_as_they_are(1..=7);
        self.all.sites.true_ms += 300;
        self.carry((1..=7).flat_map(|site| self.report(site, 0)).collect())
    }
}

#[test]
fn the_others_refute_a_step_and_bear_out_a_power_cut() {
    let mut log = Chaired::new(1);
    for error_ms in [HOUR_MS, 0, -HOUR_MS, 0] {
        log.all.error_ms = error_ms;
        (0..4).for_each(|_| _ = log.turn());
        assert!(log.all.sites.reckons_right() && log.turn(), "with an error of {error_ms} ms");
        assert_eq!(log.all.sites.clock.presumed_ms(), log.all.sites.clock.reckoning.date_ms);
    }
    log.all.sites.cut_power(HOUR_MS as u64, 7);
    log.all.witnessed = Default::default();
    (0..4).for_each(|_| _ = log.turn());
    assert!(log.all.sites.reckons_right() && log.turn());
}

#[test]
fn a_leader_gains_no_time_by_keeping_reports_back() {
    let mut log = Chaired::new(7);
    let (began_ms, steady_ms) = (log.all.sites.true_ms, log.all.sites.clock.steady_ms);
    for turn in 0..3_000 {
        log.sign_as_they_are(1..=5);
        // The two liars keep the steady time up with the freshest honest report.
        log.all.sites.true_ms += 300;
        log.all.sites.booted_ms[6..].iter_mut().for_each(|ms| *ms -= 1_000);
        log.sign_as_they_are([6]);
        let site = (turn / 40 % 5) as Site + 1;
        let next = site % 5 + 1;
        let mut notices = Vec::from_iter([6, site].into_iter().flat_map(|it| log.report(it, 0)));
        notices.extend(log.report(next, 25).filter(|_| turn % 40 == 39));
        assert!(log.all.propose(Block { notices, ..log.all.sites.block_of(7, 0) }, 2));
    }
    let Sites { clock, true_ms, .. } = log.all.sites;
    let gained_ms = (clock.steady_ms - steady_ms) as i64 - (true_ms - began_ms) as i64;
    assert!((-2_000..=600).contains(&gained_ms), "the steady time has gained {gained_ms} ms");
    assert!(!log.all.sites.is_ahead());
}

/// The clocks are stepped back by the length of the stall, so old reports have the right date.
#[test]
fn reports_from_before_a_stall_do_not_refute_it() {
    let mut log = Chaired::new(7);
    log.sign_as_they_are(1..=5);
    let old = Vec::from_iter((1..=5).flat_map(|site| log.report(site, 0)));
    log.all.sites.cut_power(HOUR_MS as u64, 0);
    log.carry(Vec::new());
    log.all.error_ms = -HOUR_MS;
    log.carry(old);
    assert!(log.all.sites.clock.presumed_ms() + MAX_JITTER_MS >= log.all.sites.true_ms);
}

#[test]
fn no_report_counts_twice_or_after_a_later_one() {
    for has_boot_names in [true, false] {
        let mut log = Chaired::new(1);
        log.all.sites.true_ms += 100;
        log.sign_as_they_are([2]);
        log.all.reboot(2);
        log.all.sites.boot_ids[2] = has_boot_names.into();
        for _ in 0..2 {
            assert!(log.turn());
            for notice in &log.signed[2] {
                let Statement::Uptime(report) = &notice.statement else { unreachable!() };
                assert!(!log.all.sites.clock.awaits(2, report));
            }
        }
    }
}

/// As [`no_mix_of_steps_stalls_restarts_and_power_cuts_revives_anything`]. Site 7 carries whichever
/// reports it likes, however old, and at the end an honest site takes its place.
#[test]
fn no_mix_of_faults_revives_anything_or_puts_the_time_ahead() {
    for seed in 0..20_000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut draw = |below: u64| rng.next_u64() % below;
        let mut log = Chaired::new([1, 7, 7][draw(3) as usize]);
        let (lie, oldest, began_ms) = (draw(5), 1 + draw(30), log.all.sites.true_ms);
        let (mut slack_ms, mut least_step_ms) = (2 * MAX_JITTER_MS, None);
        // By site: it has seen the true date in this boot, and it has seen all that happened.
        let (mut has_seen, mut has_seen_all) = ([true; 6], [true; 6]);
        let count = |it: [bool; 6]| it[1..].iter().filter(|it| **it).count();
        for fault in 0..=6 {
            let all = &mut log.all;
            let size_ms = match u64::try_from(all.error_ms) {
                Ok(step_ms @ 1..) if draw(2) == 0 => step_ms,
                _ => 60_000 + [draw(200_000), draw(2 * HOUR_MS as u64)][draw(2) as usize],
            };
            let mut turns = [0, draw(5), draw(20)][draw(3) as usize];
            match draw(7) {
                _ if fault == 6 => (all.error_ms, log.leader, turns) = (0, 1, 22),
                kind @ 0..=3 => {
                    let rebooted = [5, 1 + draw(5) as usize, 0, 0][kind as usize];
                    all.sites.cut_power(size_ms, rebooted);
                    for at in 1..=rebooted {
                        (all.witnessed[at], has_seen[at], has_seen_all[at]) = Default::default();
                    }
                    all.error_ms -= [0, all.error_ms, size_ms as i64][draw(3) as usize];
                    slack_ms += size_ms / 20;
                }
                _ => all.error_ms = size_ms as i64 * (draw(3) as i64 - 1),
            }
            if count(has_seen) < 3 {
                all.error_ms = all.error_ms.max(0);
            }
            if let Ok(step_ms @ 1..) = u64::try_from(all.error_ms) {
                least_step_ms = Some(step_ms.min(least_step_ms.unwrap_or(step_ms)));
            }
            let may_need_order =
                least_step_ms.is_some_and(|ms| ms < slack_ms || count(has_seen_all) < 3);

            for turn in 0..turns {
                log.all.sites.true_ms += 300;
                // An honest leader carries what has reached it since its last block.
                let mut notices = Vec::from_iter((1..=7).flat_map(|site| log.report(site, 0)));
                log.sign_as_they_are(1..=5);
                let [of_6, of_7] = [6, 7].map(|site| {
                    let own = log.all.own_block(site);
                    if lie < 4 { log.all.falsify(own, lie, &mut draw) } else { own }
                });
                [&of_6, &of_7].into_iter().for_each(|own| log.sign(own));
                let mut block = log.all.own_block(log.leader);
                block.sign_more = !log.all.sites.clock.has_missed_stall(&block);
                if log.leader == 7 {
                    let age = |draw: &mut dyn FnMut(u64) -> u64| (draw(2) * draw(oldest)) as usize;
                    let any = |_| log.report(1 + draw(6) as Site, age(&mut draw));
                    notices = (0..turn % 8).flat_map(any).collect();
                    block = Block { sign_more: draw(2) == 0, ..of_7 };
                }
                let (block, all) = (Block { notices, ..block }, &mut log.all);
                let hostile_votes = if fault == 6 && !may_need_order { 0 } else { 2 };
                let is_idle = block.is_idle();
                let is_final = all.propose(block, hostile_votes);
                let has_executed = is_final && !is_idle;
                if has_executed || (is_final && all.error_ms >= 0) {
                    has_seen = [true; 6];
                }
                // Sites give up a leader whose blocks they refuse, or that holds updates up.
                if fault == 6 && (!is_final || (is_idle && turn >= 3)) {
                    log.leader = log.leader % 5 + 1;
                }
                let Sites { clock, true_ms, .. } = all.sites;
                let is_late = clock.reckoning.latest_ms() + slack_ms < true_ms;
                assert!(!(has_executed && is_late), "seed {seed}: what has expired takes effect");
                assert!(clock.steady_ms <= true_ms - began_ms + 1_000, "seed {seed}: it is fast");
                if fault == 6 && turn >= 11 && !may_need_order {
                    let is_ahead = clock.presumed_ms() > true_ms + slack_ms;
                    assert!(has_executed && !is_ahead, "seed {seed}: updates wait");
                }
            }
        }
    }
}
