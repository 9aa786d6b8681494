mod one_leader;

use super::*;
use rand_chacha::ChaCha8Rng;
use rand_core::{Rng, SeedableRng};

const HOUR_MS: i64 = 3_600_000;

/// Seven sites that lead in turn, every 2 s. Weeks of that are too long for a log that signs.
#[derive(Default)]
struct Sites {
    clock: Clock,
    last: Block,
    true_ms: u64,
    /// By site, the true time from which its uptime counts. A hostile one chooses it.
    booted_ms: [u64; 8],
    boot_ids: [u32; 8],
}

impl Sites {
    fn unfounded() -> Self {
        let booted_ms = [1_700_000_000_000; 8];
        Self { true_ms: 1_800_000_000_000, booted_ms, ..Self::default() }
    }

    fn new() -> Self {
        let mut sites = Self::unfounded();
        sites.run(1, 0);
        sites
    }

    fn run(&mut self, hours: u64, error_ms: i64) {
        for _ in 0..1_800 * hours {
            self.true_ms += 2_000;
            self.lead(self.last.leader % 7 + 1, error_ms);
        }
    }

    /// At so many of the first sites.
    fn cut_power(&mut self, length_ms: u64, sites: usize) {
        self.true_ms += length_ms;
        self.booted_ms[1..=sites].fill(self.true_ms);
        self.boot_ids[1..=sites].iter_mut().for_each(|id| *id += 1);
    }

    fn block_of(&self, leader: Site, error_ms: i64) -> Block {
        Block {
            time_ms: self.true_ms.saturating_add_signed(error_ms),
            uptime_ms: self.true_ms - self.booted_ms[usize::from(leader)],
            boot_id: self.boot_ids[usize::from(leader)],
            leader,
            ..Block::default()
        }
    }

    /// Its block is empty only if it shows a stall.
    fn lead(&mut self, leader: Site, error_ms: i64) {
        let block = self.block_of(leader, error_ms);
        self.append(Block { sign_more: !self.clock.has_missed_stall(&block), ..block });
    }

    fn append(&mut self, block: Block) {
        assert_eq!(self.clock.range_of(block.time_ms), DateRange::Plausible);
        self.clock.advance(&block, 2, Level::NEWEST);
        self.clock.read_reports(&block, (2, Level::NEWEST), |_| true);
        assert!(self.clock.reckoning.earliest_ms <= self.true_ms, "a signature starts late");
        self.last = block;
    }

    fn is_ahead(&self) -> bool {
        self.clock.reckoning.date_ms > self.true_ms + MAX_CLOCK_SKEW_MS
    }

    fn reckons_right(&self) -> bool {
        self.clock.reckoning.date_ms.abs_diff(self.true_ms) <= 2 * MAX_CLOCK_SKEW_MS
    }
}

#[test]
fn the_reckoned_date_follows_no_step_that_lasts_for_days() {
    let mut sites = Sites::new();
    for (hours, error_ms) in [(160, HOUR_MS), (1, 0), (400, -HOUR_MS), (1, 0)] {
        sites.run(hours, error_ms);
        assert!(sites.reckons_right(), "after {hours} hours with an error of {error_ms} ms");
    }
    assert_eq!(sites.clock.reckoning.lead_ms, 0);
}

#[test]
fn a_power_cut_is_believed_at_once_and_settled_after_a_week() {
    let mut sites = Sites::new();
    let is_settled = |it: &Sites| it.clock.reckoning.settled_ms() + 20_000 > it.true_ms;
    sites.cut_power(20 * HOUR_MS as u64, 7);
    (1..=5).for_each(|site| sites.lead(site, 0));
    assert!(sites.reckons_right());
    sites.run(167, 0);
    assert!(!is_settled(&sites));
    sites.run(2, 0);
    sites.run(1, -HOUR_MS);
    assert!(sites.reckons_right() && is_settled(&sites));
}

#[test]
fn a_power_cut_that_ends_a_step_forward_is_believed_though_the_date_does_not_jump() {
    let mut sites = Sites::new();
    sites.run(1, HOUR_MS);
    sites.cut_power(HOUR_MS as u64, 7);
    sites.run(1, 0);
    assert!(sites.reckons_right());
}

#[test]
fn the_presumed_date_runs_on_in_a_step_back_while_two_liars_deny_a_cut_and_two_sites_are_benched() {
    let mut sites = Sites::new();
    sites.cut_power(HOUR_MS as u64, 5);
    sites.booted_ms[6..].iter_mut().for_each(|ms| *ms += HOUR_MS as u64);
    for (count, leader) in (3..=7).cycle().take(300).enumerate() {
        sites.true_ms += 2_000;
        sites.lead(leader, if count < 10 { 0 } else { -HOUR_MS });
    }
    assert!(sites.clock.presumed_ms() + MAX_JITTER_MS >= sites.true_ms);
}

#[test]
fn a_step_forward_is_refuted_by_the_machines_of_replicas_that_were_all_just_replaced() {
    let mut sites = Sites::new();
    (1..=7).for_each(|site| sites.clock.forget_uptime(site, Level::NEWEST));
    sites.run(1, HOUR_MS);
    assert!(!sites.is_ahead());
}

/// Steps and stalls follow each other within a few blocks, beside one handover or reboot.
/// Sites 6 and 7 lie, and vote for all. Sites 1 to 5 vote as `replica/src/dates` has it.
#[test]
fn steps_and_stalls_in_quick_succession_revive_nothing_and_hold_up_nothing_afterwards() {
    for seed in 0..50_000 {
        let (mut sites, mut rng) = (Sites::unfounded(), ChaCha8Rng::seed_from_u64(seed));
        let mut draw = |below: u64| rng.next_u64() % below;
        (1..=7).chain(1..=7).for_each(|site| sites.lead(site, 0));
        let (lie, odd_one_at) = (draw(4), draw(8));
        let (mut leader, mut error_ms, mut slack_ms) = (7, 0, 2 * MAX_JITTER_MS);
        for fault in 0..=5 {
            let size_ms = 20_000 + [draw(200_000), draw(3 * HOUR_MS as u64)][draw(2) as usize];
            let (site, mut turns) =
                (1 + draw(5) as usize, [0, draw(5), draw(20)][draw(3) as usize]);
            match draw(4) {
                _ if fault == 5 => (error_ms, turns) = (0, 21),
                0 | 1 if fault == odd_one_at => {
                    sites.clock.forget_uptime(site as Site, Level::NEWEST)
                }
                _ if fault == odd_one_at => sites.boot_ids[site] += 1,
                0 => (sites.true_ms, slack_ms) = (sites.true_ms + size_ms, slack_ms + size_ms / 32),
                way => error_ms = (way as i64 - 2) * size_ms as i64,
            }
            for turn in 0..turns {
                (sites.true_ms, leader) = (sites.true_ms + 300, leader % 7 + 1);
                let at = usize::from(leader);
                match lie {
                    0 if leader >= 6 => sites.boot_ids[at] += 1,
                    1 if leader >= 6 => sites.booted_ms[at] = sites.true_ms,
                    2 if leader >= 6 => sites.booted_ms[at] -= draw(5 * HOUR_MS as u64),
                    _ => {}
                }
                let knows = |site| sites.clock.has_missed_stall(&sites.block_of(site, error_ms));
                let has_votes = (1..=5).filter(|site| !knows(*site)).count() >= 3;
                let executes = has_votes && (leader >= 6 || !knows(leader));
                assert!(executes || fault < 5 || turn < 14, "seed {seed}: the log stands still");
                if executes || knows(leader) {
                    sites.lead(leader, error_ms);
                }
                let (clock, true_ms) = (sites.clock, sites.true_ms);
                let is_late = clock.presumed_ms().max(sites.last.time_ms) + slack_ms < true_ms;
                assert!(!(executes && is_late), "seed {seed}: what has expired takes effect");
                assert!(clock.reckoning.date_ms < true_ms + slack_ms, "seed {seed}: it is ahead");
            }
        }
        assert!(sites.clock.presumed_ms() < sites.true_ms + slack_ms, "seed {seed}: updates wait");
    }
}

/// Power cuts and stalls end with right clocks, and steps come while the machines run. Sites 6
/// and 7 lie, and either deny every reboot or feign one at each block.
#[test]
fn two_leaders_can_neither_hide_a_power_cut_nor_pass_a_step_off_as_one() {
    for seed in 0..1_000 {
        let (mut sites, mut rng) = (Sites::unfounded(), ChaCha8Rng::seed_from_u64(seed));
        let mut draw = |below: u64| rng.next_u64() % below;
        (1..=7).chain(1..=7).for_each(|site| sites.lead(site, 0));
        for _ in 0..4 {
            let (size_ms, feigns) = (100_000 + draw(3 * HOUR_MS as u64), draw(2) == 0);
            let mut error_ms = 0;
            match draw(4) {
                0 => sites.cut_power(size_ms, 3 + draw(3) as usize),
                1 => sites.true_ms += size_ms,
                way => error_ms = if way == 2 { size_ms as i64 } else { -(size_ms as i64) },
            }
            // Such a liar's uptime has stood still.
            sites.booted_ms[6..].iter_mut().for_each(|ms| *ms = (*ms + size_ms).min(sites.true_ms));
            let stepped = 1 + draw(20);
            for count in 0..stepped + 14 {
                let leader = sites.last.leader % 7 + 1;
                sites.true_ms += 500;
                if leader >= 6 && feigns {
                    sites.booted_ms[usize::from(leader)] = sites.true_ms;
                    sites.boot_ids[usize::from(leader)] += 1;
                }
                sites.lead(leader, if count < stepped { error_ms } else { 0 });
                let latest_ms = sites.clock.presumed_ms().max(sites.last.time_ms);
                assert!(latest_ms + MAX_JITTER_MS >= sites.true_ms, "expired, with seed {seed}");
            }
            assert!(sites.clock.presumed_ms() <= sites.true_ms + 10_000, "held, with seed {seed}");
        }
    }
}

/// Site 1 ran through the cut, and leads twice before site 5 is back. Sites 6 and 7 deny the cut,
/// and may stall the log meanwhile.
#[test]
fn two_leaders_cannot_hide_a_power_cut_while_a_site_is_late() {
    for (has_had_handover, stall_ms) in [(false, 0), (true, 0), (false, 60_000)] {
        let mut sites = Sites::new();
        if has_had_handover {
            sites.clock.forget_uptime(1, Level::NEWEST);
        }
        let booted_ms = sites.booted_ms[1];
        sites.cut_power(2 * HOUR_MS as u64, 5);
        (sites.booted_ms[1], sites.boot_ids[1]) = (booted_ms, 0);
        sites.booted_ms[6..].iter_mut().for_each(|ms| *ms += 2 * HOUR_MS as u64);
        for _ in 0..3 {
            [1, 2, 3, 4, 6, 7].into_iter().for_each(|site| sites.lead(site, 0));
            sites.true_ms += stall_ms;
        }
        sites.run(1, 0);
        sites.run(1, -HOUR_MS);
        assert!(sites.reckons_right(), "what has expired takes effect");
    }
}

/// Site 1 was rebooted in the first stall, and has led only once, before the log knew of that.
#[test]
fn two_leaders_cannot_hide_a_power_cut_that_comes_within_a_round_of_a_stall() {
    let mut sites = Sites::new();
    sites.cut_power(HOUR_MS as u64, 1);
    (1..=5).for_each(|site| sites.lead(site, 0));
    let booted_ms = sites.booted_ms[1];
    sites.cut_power(HOUR_MS as u64, 5);
    (sites.booted_ms[1], sites.boot_ids[1]) = (booted_ms, 1);
    sites.booted_ms[6..].iter_mut().for_each(|ms| *ms += 2 * HOUR_MS as u64);
    [6, 7].into_iter().for_each(|site| sites.lead(site, 0));
    sites.run(1, 0);
    sites.run(1, -HOUR_MS);
    assert!(sites.reckons_right(), "what has expired takes effect");
}

/// After each stall or power cut leaders come in any order, and one honest site may be late.
/// Sites 6 and 7 say what they like of their uptimes and boots.
#[test]
fn while_the_clocks_are_right_two_leaders_pass_no_stall_or_power_cut_off_as_a_step() {
    let calm = (0..20_000).map(|seed| (seed, true));
    for (seed, is_calm) in calm.chain((1..20_000).step_by(2).map(|seed| (seed, false))) {
        let (mut sites, mut rng) = (Sites::unfounded(), ChaCha8Rng::seed_from_u64(seed));
        let mut draw = |below: u64| rng.next_u64() % below;
        let lie = draw(4);
        for fault in 0..8 {
            if fault == 0 || is_calm {
                (1..=7).chain(1..=7).for_each(|site| sites.lead(site, 0));
            }
            sites.clock.forget_uptime(draw(8) as Site, Level::NEWEST);
            let least_ms = if !is_calm && seed % 4 == 1 { 0 } else { 60_000 };
            let size_ms = least_ms + [draw(200_000), draw(3 * HOUR_MS as u64)][draw(2) as usize];
            sites.cut_power(size_ms, draw(6) as usize);
            let late = draw(6) as Site;
            let leaders = Vec::from_iter((0..draw(30)).map(|_| 1 + draw(7) as Site));
            for leader in leaders.into_iter().filter(|site| *site != late) {
                let (at, mut error_ms) = (usize::from(leader), 0);
                sites.true_ms += 300;
                if leader >= 6 {
                    error_ms = [-10_000, 10_000][draw(2) as usize];
                    match if lie == 3 { draw(3) } else { lie } {
                        0 => sites.boot_ids[at] += 1,
                        1 => sites.booted_ms[at] = sites.true_ms,
                        _ => sites.booted_ms[at] -= draw(5 * HOUR_MS as u64),
                    }
                }
                sites.lead(leader, error_ms);
                let knows = |site| sites.clock.has_missed_stall(&sites.block_of(site, -10_000));
                assert!(!(1..=5).any(knows), "seed {seed}: updates wait");
                let off_ms = sites.clock.presumed_ms().abs_diff(sites.true_ms);
                // A short cut is no jump, and a liar may date its block back.
                let most_ms = MAX_JITTER_MS + if size_ms < 60_000 { MAX_CLOCK_SKEW_MS } else { 0 };
                assert!(off_ms <= most_ms && !sites.is_ahead(), "seed {seed}: {off_ms}");
            }
        }
    }
}

/// Machines are suspended, which their uptimes count, or paused, which they do not, or switched
/// off, for up to 30 hours at a time. Sites 6 and 7 say what they like of their uptimes.
#[test]
fn while_the_clocks_are_right_no_site_finds_its_date_too_early() {
    for seed in 0..20_000 {
        let (mut sites, mut rng) = (Sites::unfounded(), ChaCha8Rng::seed_from_u64(seed));
        let mut draw = |below: u64| rng.next_u64() % below;
        sites.boot_ids = [1; 8];
        (1..=7).for_each(|site| sites.lead(site, 0));
        for _ in 0..8 {
            let length_ms = [draw(200_000), draw(30 * HOUR_MS as u64)][draw(2) as usize];
            sites.clock.forget_uptime(draw(8) as Site, Level::NEWEST);
            sites.cut_power(length_ms, draw(6) as usize);
            for at in (1..=5).filter(|_| draw(4) == 0) {
                sites.booted_ms[at] = sites.true_ms.min(sites.booted_ms[at] + length_ms);
            }
            for _ in 0..draw(30) {
                let leader = 1 + draw(7) as Site;
                sites.true_ms += 300;
                if leader >= 6 {
                    let booted_ms = &mut sites.booted_ms[usize::from(leader)];
                    let earlier_ms = *booted_ms - draw(30 * HOUR_MS as u64);
                    *booted_ms = [sites.true_ms, *booted_ms, earlier_ms][draw(3) as usize];
                }
                for site in 1..=5 {
                    let range = sites.clock.range_by_leader(&sites.block_of(site, 0));
                    assert_ne!(range, DateRange::TooEarly, "seed {seed}, site {site}");
                }
                sites.clock.advance(&sites.block_of(leader, 0), 2, Level::NEWEST);
            }
        }
    }
}

/// Whether the log would now execute a block, by the votes of the liars 6 and 7 and three others.
fn has_votes(sites: &Sites, error_ms: i64) -> bool {
    let knows = |site| sites.clock.has_missed_stall(&sites.block_of(site, error_ms));
    (1..=5).filter(|site| !knows(*site)).count() >= 3
}

/// The log stands still for an hour, and the clocks are stepped back by as much. Site 5 is rebooted,
/// sites 3 and 4 are benched, and sites 6 and 7 show no stall.
#[test]
fn sites_insist_on_a_stall_for_as_long_as_the_others_take_to_show_it() {
    let mut sites = Sites::new();
    sites.true_ms += HOUR_MS as u64;
    sites.boot_ids[5] += 1;
    for _ in 0..10 {
        (1..=2).for_each(|site| sites.lead(site, -HOUR_MS));
        assert!(!has_votes(&sites, -HOUR_MS), "what has expired takes effect");
    }
    sites.lead(3, -HOUR_MS);
    assert!(sites.clock.presumed_ms() + HOUR_MS as u64 / 32 > sites.true_ms);
    assert!(has_votes(&sites, -HOUR_MS));
}

/// Site 1's uptime runs fast, and sites 6 and 7 vote for nothing.
#[test]
fn no_site_insists_on_as_much_of_a_stall_as_uptimes_may_differ_by() {
    let mut sites = Sites::new();
    sites.true_ms += 10 * HOUR_MS as u64;
    sites.booted_ms[1] -= HOUR_MS as u64 / 10;
    for site in [1, 2, 3, 1] {
        sites.append(sites.block_of(site, -HOUR_MS));
    }
    assert!((1..=5).all(|site| !sites.clock.has_missed_stall(&sites.block_of(site, -HOUR_MS))));
}

#[test]
fn nor_does_one_if_the_log_has_believed_the_date_between_two_of_its_turns() {
    let mut sites = Sites::new();
    sites.true_ms += 10 * HOUR_MS as u64;
    sites.booted_ms[1] -= HOUR_MS as u64 / 10;
    for site in (1..=7).chain(1..=7) {
        sites.clock.advance(&sites.block_of(site, -HOUR_MS), 2, Level::NEWEST);
    }
    assert!(!sites.clock.has_missed_stall(&sites.block_of(1, -HOUR_MS)));
}

#[test]
fn a_site_whose_uptime_has_leapt_gets_its_vote_back_when_the_log_goes_on_without_it() {
    let mut sites = Sites::new();
    sites.booted_ms[1] -= HOUR_MS as u64;
    for (leader, knows) in [(1, true), (1, true), (2, true), (1, false)] {
        sites.lead(leader, 0);
        assert_eq!(sites.clock.has_missed_stall(&sites.block_of(1, 0)), knows);
    }
}

/// Power cuts end with right clocks, which may be stepped either way after a single block. Leaders
/// come in any order, and sites 6 and 7 say what they like. Some cuts begin during a step forward.
#[test]
fn steps_soon_after_a_power_cut_revive_nothing() {
    for seed in 0..50_000 {
        let (mut sites, mut rng) = (Sites::unfounded(), ChaCha8Rng::seed_from_u64(seed));
        let mut draw = |below: u64| rng.next_u64() % below;
        (1..=7).chain(1..=7).for_each(|site| sites.lead(site, 0));
        let (lie, cut_ms) = (draw(4), 200_000 + draw(3 * HOUR_MS as u64));
        let ahead_ms = draw(3 * HOUR_MS as u64);
        if draw(2) == 0 && ahead_ms.abs_diff(cut_ms) > 2 * MAX_JITTER_MS {
            (0..draw(12)).for_each(|_| sites.lead(1 + draw(7) as Site, ahead_ms as i64));
        }
        sites.cut_power(cut_ms, draw(6) as usize);
        for step in 0..5 {
            let way = if step == 0 { 0 } else { draw(3) as i64 - 1 };
            let error_ms = way * (60_000 + draw(3 * HOUR_MS as u64) as i64);
            for _ in 0..=draw(12) {
                let leader = 1 + draw(7) as Site;
                let at = usize::from(leader);
                sites.true_ms += 300;
                match if lie == 3 { draw(3) } else { lie } {
                    0 if leader >= 6 => sites.boot_ids[at] += 1,
                    1 if leader >= 6 => sites.booted_ms[at] = sites.true_ms,
                    2 if leader >= 6 => sites.booted_ms[at] -= draw(5 * HOUR_MS as u64),
                    _ => {}
                }
                sites.lead(leader, error_ms);
                let latest_ms = sites.clock.presumed_ms() + 2 * MAX_JITTER_MS + cut_ms / 32;
                assert!(latest_ms >= sites.true_ms, "seed {seed}: what has expired takes effect");
            }
        }
    }
}

/// Site 1 ran through the cut, and refutes the step. Sites 6 and 7 deny the cut as well.
#[test]
fn two_leaders_cannot_hide_a_power_cut_in_a_step_forward_that_follows_it() {
    let mut sites = Sites::new();
    let booted_ms = sites.booted_ms[1];
    sites.cut_power(HOUR_MS as u64, 5);
    (sites.booted_ms[1], sites.boot_ids[1]) = (booted_ms, 0);
    sites.booted_ms[6..].iter_mut().for_each(|ms| *ms += HOUR_MS as u64);
    (2..=5).for_each(|site| sites.lead(site, 0));
    [6, 7].into_iter().chain(1..=7).for_each(|site| sites.lead(site, HOUR_MS));
    sites.run(1, -HOUR_MS);
    let off_ms = sites.clock.presumed_ms().abs_diff(sites.true_ms);
    assert!(off_ms < HOUR_MS as u64 / 32, "what has expired takes effect");
}

#[test]
fn a_step_forward_within_five_blocks_of_a_power_cut_is_not_believed() {
    let mut sites = Sites::new();
    sites.cut_power(HOUR_MS as u64, 7);
    (1..=4).for_each(|site| sites.lead(site, 0));
    (5..=7).chain(1..=7).for_each(|site| sites.lead(site, HOUR_MS));
    sites.run(1, 0);
    assert!(sites.reckons_right(), "valid updates wait for an order");
}

/// The log stands still for an hour, and the clocks are stepped back by as much. Three sites have
/// not led since they were replaced or rebooted, which was before that.
#[test]
fn sites_that_have_not_led_yet_show_a_stall_that_they_have_witnessed() {
    let mut sites = Sites::new();
    (1..=2).for_each(|site| sites.clock.forget_uptime(site, Level::NEWEST));
    sites.boot_ids[3] += 1;
    let seen = sites.clock.witness(1, ClockEvidence::default(), [0, 0]);
    sites.true_ms += HOUR_MS as u64;
    let witness = Some(sites.clock.witness(1, seen, [0, HOUR_MS as u64]));
    let blocks = [1, 2, 3].map(|site| Block { witness, ..sites.block_of(site, -HOUR_MS) });

    let mut ordered = sites.clock;
    ordered.take_date_back(blocks[0].time_ms - 1, 0);
    assert!(!ordered.has_missed_stall(&blocks[0]), "a block in flight undoes the order");
    for block in blocks {
        assert!(sites.clock.has_missed_stall(&block), "what has expired takes effect");
        sites.append(block);
    }
    assert!(sites.clock.presumed_ms() + HOUR_MS as u64 / 32 > sites.true_ms);
    assert!(!sites.is_ahead() && has_votes(&sites, -HOUR_MS));
}

/// As above, but the three are rebooted during the stall, and witness nothing. The log then sees just
/// what it sees if there was no stall, and sites 4 and 5 lie.
#[test]
#[should_panic(expected = "what has expired takes effect")]
fn limit_100_two_liars_hide_a_stall_in_a_step_back_if_three_sites_are_rebooted_in_it() {
    let mut sites = Sites::new();
    sites.cut_power(HOUR_MS as u64, 2);
    assert!(!has_votes(&sites, -HOUR_MS), "two are enough");
    sites.cut_power(0, 3);
    if has_votes(&sites, -HOUR_MS) {
        sites.booted_ms[6] += HOUR_MS as u64;
        sites.lead(6, -HOUR_MS);
        assert!(sites.reckons_right(), "what has expired takes effect");
    }
}

/// Sites 6 and 7 are down. To the log, 4 and 5 look like two whose uptimes run fast.
#[test]
#[should_panic(expected = "what has expired takes effect")]
fn limit_410_two_honest_sites_give_up_a_step_back_of_under_a_32nd_of_a_stall() {
    let mut sites = Sites::new();
    sites.cut_power(20 * HOUR_MS as u64, 3);
    (1..=5).cycle().take(20).for_each(|site| sites.lead(site, -HOUR_MS / 2));
    let waits =
        (1..=5).any(|site| sites.clock.has_missed_stall(&sites.block_of(site, -HOUR_MS / 2)));
    let is_behind = sites.clock.presumed_ms() + 600_000 < sites.true_ms;
    assert!(waits || !is_behind, "what has expired takes effect");
}

/// The date does not jump at the cut, and no site that was rebooted leads before the step back.
#[test]
fn a_step_back_hides_no_power_cut_that_has_just_ended_a_step_of_its_length() {
    let mut sites = Sites::new();
    sites.run(1, HOUR_MS);
    sites.cut_power(HOUR_MS as u64, 5);
    sites.booted_ms[6] += HOUR_MS as u64;
    sites.lead(6, 0);
    sites.run(1, -HOUR_MS);
    assert!(sites.reckons_right(), "what has expired takes effect");
}

/// Orders to take the date back age by it. A power cut of two hours comes before the inquiry has ended.
#[test]
fn the_odometer_leaves_out_a_step_forward_that_is_asked_about_again_and_nothing_else() {
    for leaders in 1..=4 {
        let mut sites = Sites::new();
        let is_right = |it: &Sites| it.clock.odometer_s().abs_diff(it.true_ms / 1000) < 30;
        sites.run(1, HOUR_MS);
        (1..=leaders).for_each(|site| sites.lead(site, 0));
        assert!(is_right(&sites), "a new order is void");
        sites.cut_power(2 * HOUR_MS as u64, 7);
        for error_ms in [0, -HOUR_MS] {
            sites.lead(7, error_ms);
            assert!(is_right(&sites), "an order that has expired takes effect");
        }
    }
}

/// After a power cut some sites lead, with right clocks. Then the log stands still, and the clocks
/// are stepped back by as much. No site lies, and none is rebooted or restarted in that stall.
#[test]
fn a_step_back_hides_no_stall_that_begins_before_a_power_cut_is_believed() {
    for leaders in [5, 4] {
        let mut sites = Sites::new();
        sites.cut_power(2 * HOUR_MS as u64, 7);
        (1..=leaders).for_each(|site| sites.lead(site, 0));
        let seen = sites.clock.witness(1, ClockEvidence::default(), [0, 0]);
        sites.true_ms += HOUR_MS as u64;
        let witness = Some(sites.clock.witness(1, seen, [0, HOUR_MS as u64]));
        let block_of = |site| Block { witness, ..sites.block_of(site, -HOUR_MS) };
        if (1..=7).filter(|site| !sites.clock.has_missed_stall(&block_of(*site))).count() >= 5 {
            sites.append(Block { sign_more: true, ..block_of(7) });
            assert!(
                sites.clock.presumed_ms() + HOUR_MS as u64 / 32 > sites.true_ms,
                "what has expired takes effect after {leaders} blocks"
            );
        }
    }
}

/// The clocks are right. Sites 6 and 7 give uptimes and witnesses at the ends of their ranges, and
/// just within the day that the log allows them.
#[test]
fn no_uptime_or_witness_of_two_leaders_overflows_or_moves_the_date() {
    for seed in 0..2_000 {
        let (mut sites, mut rng) = (Sites::unfounded(), ChaCha8Rng::seed_from_u64(seed));
        let mut draw = |below: u64| rng.next_u64() % below;
        (1..=7).for_each(|site| sites.lead(site, 0));
        for _ in 0..200 {
            match draw(30) {
                0 => sites.cut_power(60_000 + draw(HOUR_MS as u64), draw(6) as usize),
                1 => sites.clock.forget_uptime(1 + draw(7) as Site, Level::NEWEST),
                _ => sites.true_ms += 300,
            }
            let mut block = sites.block_of(1 + draw(7) as Site, 0);
            if block.leader >= 6 {
                let mut beside = |ms: u64| {
                    [0, ms, ms + MAX_DATE_STEP_MS - 60_000, 1 << 63, u64::MAX][draw(5) as usize]
                        .saturating_add(draw(60_000))
                };
                let Clock { given_ms, reckoning: Reckoning { date_ms, .. }, .. } = sites.clock;
                let (seen_ms, date_ms) = (beside(date_ms), beside(date_ms));
                let latest = Sighting { refuted_ms: beside(0), seen_ms, date_ms };
                block.witness = Some(ClockEvidence {
                    given_ms,
                    seen_ms,
                    date_ms,
                    steady_ms: beside(0),
                    latest,
                });
                (block.uptime_ms, block.boot_id) = (beside(0), draw(2) as u32);
            }
            sites.clock.advance_and_check(&block, 2, Level::NEWEST);
            let knows = |site| sites.clock.has_missed_stall(&sites.block_of(site, -10_000));
            assert!(!(1..=5).any(knows), "seed {seed}: updates wait");
            let off_ms = sites.clock.presumed_ms().abs_diff(sites.true_ms);
            assert!(off_ms <= MAX_JITTER_MS && !sites.is_ahead(), "seed {seed}: {off_ms}");
        }
    }
}

/// Seven sites, of which the honest 1 to 5 keep witnesses and vote as `replica/src/dates` has it.
#[derive(Default)]
struct Witnessing {
    sites: Sites,
    /// By site, with the uptime then. It outlasts a restart.
    witnessed: [(ClockEvidence, u64); 8],
    /// Sites whose replicas are down.
    down: Vec<Site>,
    error_ms: i64,
}

impl Witnessing {
    fn own_block(&mut self, site: Site) -> Block {
        let block = self.sites.block_of(site, self.error_ms);
        let (witness, at_ms) = &mut self.witnessed[usize::from(site)];
        *witness = self.sites.clock.witness(site, *witness, [*at_ms, block.uptime_ms]);
        *at_ms = block.uptime_ms;
        Block { witness: Some(*witness), ..block }
    }

    fn up(&self) -> Vec<Site> {
        (1..=5).filter(|site| !self.down.contains(site)).collect()
    }

    /// Tells whether `block` gets five votes, of which sites 6 and 7 give `hostile`.
    fn propose(&mut self, block: Block, hostile: usize) -> bool {
        let (clock, up) = (self.sites.clock, self.up());
        let is_harmless = block.is_idle() && clock.has_missed_stall(&block);
        let votes = |it: &&Site| !clock.has_missed_stall(&self.own_block(**it)) || is_harmless;
        let is_final = up.iter().filter(votes).count() + hostile >= 5;
        if is_final {
            self.sites.append(block);
            up.into_iter().for_each(|site| drop(self.own_block(site)));
        }
        is_final
    }
}

/// The first site's word has aged by two blocks when the third gives its own.
#[test]
fn a_hidden_stall_that_is_barely_a_jump_holds_updates_up_for_three_blocks() {
    let mut all = Witnessing { sites: Sites::new(), ..Witnessing::default() };
    all.sites.cut_power(HOUR_MS as u64, 7);
    assert!(all.propose(all.sites.block_of(1, 0), 0));
    all.sites.true_ms += 32_000;
    all.error_ms = -32_000;
    for leader in 1..=4 {
        all.sites.true_ms += 2_000;
        let block = all.own_block(leader);
        assert_eq!(all.sites.clock.has_missed_stall(&block), leader < 4, "updates wait");
        assert!(all.propose(block, 0));
    }
}

impl Witnessing {
    /// All five have seen the last block.
    fn new() -> Self {
        let mut all = Self { sites: Sites::new(), ..Self::default() };
        assert!(all.turn(1, 0));
        all
    }

    /// An honest site's turn, beside so many `hostile` votes. Tells whether updates are executed.
    fn turn(&mut self, leader: Site, hostile: usize) -> bool {
        self.sites.true_ms += 300;
        let block = self.own_block(leader);
        let sign_more = !self.sites.clock.has_missed_stall(&block);
        self.propose(Block { sign_more, ..block }, hostile) && sign_more
    }

    /// What a liar makes of its `own` block, in one of four ways.
    fn falsify(&mut self, own: Block, lie: u64, draw: &mut impl FnMut(u64) -> u64) -> Block {
        let (at, sites) = (usize::from(own.leader), &mut self.sites);
        match if lie == 3 { draw(3) } else { lie } {
            0 => sites.boot_ids[at] += 1,
            1 => sites.booted_ms[at] = sites.true_ms,
            _ => sites.booted_ms[at] -= draw(5 * HOUR_MS as u64),
        }
        let mut witness = own.witness.filter(|_| draw(2) == 0);
        if let Some(ClockEvidence { date_ms, steady_ms, latest, .. }) = &mut witness {
            for ms in [date_ms, steady_ms, &mut latest.date_ms] {
                *ms += draw(5 * HOUR_MS as u64);
            }
        }
        Block { witness, ..sites.block_of(own.leader, self.error_ms) }
    }

    /// Its replica starts at once, and sees the log's clock.
    fn reboot(&mut self, site: Site) {
        let at = usize::from(site);
        self.sites.booted_ms[at] = self.sites.true_ms;
        self.sites.boot_ids[at] += 1;
        self.witnessed[at] = Default::default();
        self.own_block(site);
    }

    /// Whether all five execute valid updates after three rounds, while sites 6 and 7 are silent.
    fn goes_on(&mut self) -> bool {
        (1..=5).cycle().take(15).for_each(|site| _ = self.turn(site, 0));
        (1..=5).all(|site| self.turn(site, 0))
            && self.sites.clock.presumed_ms() <= self.sites.true_ms + MAX_JITTER_MS
    }
}

/// After a power cut, which sites 6 and 7 deny, the log stands still for an hour and the clocks are
/// stepped back by as much. Site 1 is rebooted ten minutes before the end of that, and leads first.
#[test]
fn a_site_that_is_rebooted_in_a_stall_does_not_refute_the_part_that_it_has_missed() {
    let mut all = Witnessing::new();
    all.sites.cut_power(2 * HOUR_MS as u64, 5);
    (1..=5).for_each(|site| all.reboot(site));
    assert!(all.turn(2, 0));
    all.sites.true_ms += 3_000_000;
    all.reboot(1);
    all.sites.true_ms += 600_000;
    all.error_ms = -HOUR_MS;
    all.sites.booted_ms[6..].iter_mut().for_each(|ms| *ms += 3 * HOUR_MS as u64);
    let mut executed = 0;
    for leader in (1..=7).cycle().take(28) {
        let lie = Block { sign_more: true, ..all.sites.block_of(leader, all.error_ms) };
        if if leader <= 5 { all.turn(leader, 2) } else { all.propose(lie, 2) } {
            let latest_ms = all.sites.clock.reckoning.latest_ms() + HOUR_MS as u64 / 32;
            assert!(latest_ms > all.sites.true_ms, "what has expired takes effect");
            executed += 1;
        }
    }
    assert!(executed > 21, "updates wait");
}

/// Site 1 is rebooted in the middle of a stall, and the clocks are stepped back by about the part
/// that it has missed. Site 6's uptime has kept a power cut just before out of all readings.
#[test]
fn nor_does_it_if_the_clocks_are_stepped_back_by_about_that_part() {
    for step_ms in (1_800_000..1_950_000).step_by(5_000) {
        let mut all = Witnessing::new();
        all.sites.cut_power(2 * HOUR_MS as u64, 5);
        (1..=5).for_each(|site| all.reboot(site));
        all.sites.booted_ms[6] -= 3 * HOUR_MS as u64;
        assert!(all.propose(all.sites.block_of(6, 0), 2));
        (1..=5).for_each(|site| _ = all.turn(site, 2));
        all.sites.boot_ids[6..].fill(1);
        (6..=7).for_each(|site| assert!(all.propose(all.sites.block_of(site, 0), 2)));
        all.sites.true_ms += 1_800_000;
        all.reboot(1);
        all.sites.true_ms += 1_800_000;
        all.error_ms = -step_ms;
        all.sites.booted_ms[6..].iter_mut().for_each(|ms| *ms += HOUR_MS as u64);
        let mut executed = 0;
        for leader in [2, 1, 3, 4, 6, 7, 1, 5].into_iter().cycle().take(32) {
            let lie = Block { sign_more: true, ..all.sites.block_of(leader, all.error_ms) };
            if if leader <= 5 { all.turn(leader, 2) } else { all.propose(lie, 2) } {
                let latest_ms = all.sites.clock.reckoning.latest_ms() + HOUR_MS as u64 / 16;
                assert!(latest_ms > all.sites.true_ms, "what has expired takes effect");
                executed += 1;
            }
        }
        assert!(executed > 24, "updates wait, after a step of {step_ms} ms");
    }
}

/// A power cut is not yet believed when a step forward ends in a stall, and sites 1 and 2 give
/// their witnesses of it up. Site 4 is rebooted in the next stall, which a step back hides.
#[test]
fn a_site_that_has_given_up_its_witness_of_one_stall_still_witnesses_the_next() {
    let mut all = Witnessing::new();
    all.sites.cut_power(HOUR_MS as u64, 7);
    (1..=5).for_each(|site| all.reboot(site));
    assert!(all.turn(1, 2) && all.turn(2, 2));
    all.error_ms = HOUR_MS;
    assert!(all.turn(4, 2));
    all.sites.true_ms += 600_000;
    all.error_ms = 0;
    (1..=2).for_each(|site| _ = all.turn(site, 2));
    all.sites.true_ms += 3 * HOUR_MS as u64;
    all.error_ms = -3 * HOUR_MS;
    all.reboot(4);
    let mut executed = 0;
    for leader in [4, 1, 2, 3, 5].into_iter().cycle().take(20) {
        if all.turn(leader, 2) {
            let latest_ms = all.sites.clock.reckoning.latest_ms() + HOUR_MS as u64 / 8;
            assert!(latest_ms > all.sites.true_ms, "what has expired takes effect");
            executed += 1;
        }
    }
    assert!(executed > 10, "updates wait");
}

/// The log stands still for an hour, in which sites 1 and 2 are rebooted and the clocks are stepped
/// forward by as much. Sites 6 and 7 bear that out. Site 5 has a handover before it leads.
fn is_step_of_a_stalls_length_believed() -> bool {
    let mut sites = Sites::new();
    sites.cut_power(HOUR_MS as u64, 2);
    sites.booted_ms[6..].iter_mut().for_each(|ms| *ms -= HOUR_MS as u64);
    [6, 7, 4].into_iter().for_each(|site| sites.lead(site, HOUR_MS));
    sites.clock.forget_uptime(5, Level::NEWEST);
    [5, 6, 7, 1, 2, 3].into_iter().for_each(|site| sites.lead(site, HOUR_MS));
    sites.run(1, 0);
    sites.is_ahead()
}

#[test]
fn a_site_that_is_replaced_after_a_stall_bears_out_no_step_of_its_length() {
    assert!(!is_step_of_a_stalls_length_believed(), "valid updates wait for an order");
}

/// Some sites see the first block of a step forward at once. The others see it only after a stall,
/// in which the clocks are set right.
#[test]
fn updates_go_on_beside_two_faults_however_few_have_seen_a_step_that_ends_in_a_stall() {
    for (witnesses, stall_ms) in (1..=5).flat_map(|it| [(it, 600_000), (it, 7_200_000)]) {
        let mut all = Witnessing::new();
        all.sites.lead(1, HOUR_MS);
        (1..=witnesses).for_each(|site| drop(all.own_block(site)));
        all.sites.true_ms += stall_ms;
        assert!(all.goes_on(), "updates wait, if {witnesses} saw it {stall_ms} ms ago");
    }
}

/// Three or more have seen it, and one of those was rebooted during the step.
#[test]
fn sites_that_know_a_step_for_what_it_was_help_a_rebooted_one_to_give_it_up() {
    for (witnesses, hostile) in (3..=5).flat_map(|it| [(it, 0), (it, 2)]) {
        let mut all = Witnessing::new();
        all.sites.lead(1, HOUR_MS);
        all.reboot(witnesses);
        (1..=witnesses).for_each(|site| drop(all.own_block(site)));
        all.sites.true_ms += 600_000;
        (1..=5).for_each(|site| _ = all.turn(site, hostile));
        assert!(all.goes_on(), "updates wait, if {witnesses} saw it");
    }
}

/// Site 1 sees just the same if that block had the true date after a power cut, the clocks were
/// stepped back in the stall, and two of the four that deny it lie.
#[test]
#[should_panic(expected = "updates wait for a reboot")]
fn known_bug_233_a_rebooted_site_that_alone_has_seen_a_step_end_in_a_stall_withholds_its_vote() {
    let mut all = Witnessing::new();
    all.sites.lead(2, HOUR_MS);
    all.reboot(1);
    all.sites.true_ms += 600_000;
    assert!(all.goes_on(), "updates wait for a reboot");
}

/// Two sites have shown a stall when the clocks are stepped back. Sites 6 and 7 let the steady time
/// take some of it in by leaps that are too short to be left out, and then bear out any date.
#[test]
fn a_step_back_just_after_a_stall_lets_no_leader_count_some_of_it_twice() {
    let mut sites = Sites::new();
    sites.true_ms += HOUR_MS as u64;
    (1..=2).for_each(|site| sites.lead(site, 0));
    for (site, shown_ms) in [(6, 25_000), (7, 50_000)] {
        sites.booted_ms[usize::from(site)] += HOUR_MS as u64 - shown_ms;
        sites.lead(site, -600_000);
    }
    sites.boot_ids[6..].fill(1);
    [6, 7, 3, 4, 5].into_iter().for_each(|site| sites.lead(site, -600_000));
    sites.run(1, 0);
    let ahead_ms = sites.clock.reckoning.date_ms.saturating_sub(sites.true_ms);
    assert!(ahead_ms <= MAX_JITTER_MS, "the reckoned date is ahead by {ahead_ms} ms");
}

/// Steps both ways, stalls, power cuts, restarts and handovers follow each other within a few blocks,
/// and some stalls and cuts end a step of their own length. Sites 6 and 7 say what they like. Only
/// what remains of bug 100 is spared: if the clocks are behind, three honest sites have seen the date.
#[test]
fn no_mix_of_steps_stalls_restarts_and_power_cuts_revives_anything() {
    for seed in 0..100_000 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut draw = |below: u64| rng.next_u64() % below;
        let mut all = Witnessing { sites: Sites::unfounded(), ..Witnessing::default() };
        for leader in (1..=7).chain(1..=7) {
            assert!(all.propose(all.sites.block_of(leader, 0), 0));
        }
        let (lie, in_turn, mut leader) = (draw(5), draw(2) == 0, 7);
        let (mut slack_ms, mut has_just_executed) = (2 * MAX_JITTER_MS, true);
        // By site: it has seen the true date in this boot, and it has seen all that happened.
        let (mut has_seen, mut has_seen_all) = ([true; 6], [true; 6]);
        let (count, mut least_step_ms) =
            (|it: [bool; 6]| it[1..].iter().filter(|it| **it).count(), None);
        for fault in 0..=6 {
            let size_ms = match u64::try_from(all.error_ms) {
                Ok(step_ms @ 1..) if draw(2) == 0 => step_ms,
                _ => 60_000 + [draw(200_000), draw(2 * HOUR_MS as u64)][draw(2) as usize],
            };
            let mut turns = [0, draw(5), draw(20)][draw(3) as usize];
            let (kind, site) = (draw(9), 1 + draw(5) as usize);
            match kind {
                _ if fault == 6 => (all.error_ms, all.down, turns) = (0, vec![], 42),
                0..=3 => {
                    let rebooted = [5, site, 0, 0][kind as usize];
                    all.sites.cut_power(size_ms, rebooted);
                    for at in 1..=rebooted {
                        (all.witnessed[at], has_seen[at], has_seen_all[at]) = Default::default();
                    }
                    all.error_ms -= [0, all.error_ms, size_ms as i64][draw(3) as usize];
                    slack_ms += size_ms / 20;
                }
                4 if has_just_executed && !all.down.contains(&(site as Site)) => {
                    all.sites.clock.forget_uptime(site as Site, Level::NEWEST);
                    (all.witnessed[site], has_seen_all[site]) = Default::default();
                    all.own_block(site as Site);
                }
                4 | 5 => {
                    all.down = Vec::from_iter((0..draw(3)).map(|_| 1 + draw(5) as Site));
                    all.down.iter().for_each(|site| has_seen_all[usize::from(*site)] = false);
                }
                _ => all.error_ms = size_ms as i64 * (draw(3) as i64 - 1),
            }
            if count(has_seen) < 3 {
                all.error_ms = all.error_ms.max(0);
            }
            if let Ok(step_ms @ 1..) = u64::try_from(all.error_ms) {
                least_step_ms = Some(step_ms.min(least_step_ms.unwrap_or(step_ms)));
            }
            // Bugs 26 and 27: too few may have seen a step forward for what it was.
            let may_need_order =
                least_step_ms.is_some_and(|ms| ms < slack_ms || count(has_seen_all) < 3);
            has_just_executed = false;

            for turn in 0..turns {
                all.sites.true_ms += 300;
                leader = if in_turn || fault == 6 { leader % 7 } else { draw(7) as Site } + 1;
                if all.down.contains(&leader) {
                    continue;
                }
                let mut block = all.own_block(leader);
                block.sign_more = !all.sites.clock.has_missed_stall(&block);
                if leader >= 6 && lie < 4 {
                    block = all.falsify(block, lie, &mut draw);
                    block.sign_more = draw(2) == 0;
                }
                let hostile_votes = if fault == 6 && !may_need_order { 0 } else { 2 };
                let is_idle = block.is_idle();
                let is_final = all.propose(block, hostile_votes);
                has_just_executed = is_final && !is_idle;
                if has_just_executed || (is_final && all.error_ms >= 0) {
                    all.up().into_iter().for_each(|site| has_seen[usize::from(site)] = true);
                }
                let Sites { clock, true_ms, .. } = all.sites;
                let is_late = clock.reckoning.latest_ms() + slack_ms < true_ms;
                assert!(
                    !(has_just_executed && is_late),
                    "seed {seed}: what has expired takes effect"
                );
                if fault == 6 && turn >= 35 && leader <= 5 && !may_need_order {
                    let is_ahead = clock.presumed_ms() > true_ms + slack_ms;
                    assert!(has_just_executed && !is_ahead, "seed {seed}: updates wait");
                }
            }
        }
    }
}

/// Six stops have each needed a confirmation, and two dates that were ahead were taken back.
#[test]
fn no_date_that_the_log_has_had_is_forgotten_when_there_are_too_many_spans() {
    let mut sites = Sites::new();
    let (now_s, mut earlier) = (unix_time(sites.true_ms), Spans::default());
    for first_s in (1..=6).map(|k| now_s - k * 1_000_000).chain([now_s + 9_000, now_s + 15_000]) {
        earlier = earlier.with(first_s, first_s + 10);
    }
    sites.clock.earlier_dates = earlier;
    sites.clock.given_ms = sites.true_ms;
    let has_had = |sites: &Sites| sites.clock.dates_had().touch(now_s + 12_000, now_s + 12_000);
    assert!(has_had(&sites), "the narrowest gap is closed");
    sites.run(2, 0);
    assert!(has_had(&sites), "a new key takes what was refused");
}

#[test]
fn two_leaders_cannot_have_a_power_cut_counted_again_that_one_site_ran_through() {
    let mut sites = Sites::new();
    sites.true_ms += 2 * HOUR_MS as u64;
    sites.booted_ms[2..].fill(sites.true_ms);
    sites.run(170, 0);
    sites.booted_ms[6..].iter_mut().for_each(|ms| *ms -= 2 * HOUR_MS as u64);
    sites.run(1, 0);
    assert!(sites.reckons_right(), "valid updates wait for an order");
}

#[test]
fn two_leaders_cannot_have_the_ends_of_outages_counted_twice() {
    let mut sites = Sites::new();
    for _ in 0..10 {
        sites.true_ms += 600_000;
        sites.lead(1, 0);
        sites.lead(2, 0);
        // Site 6 shows the third highest uptime, just so short that the date seems not to jump.
        let ahead_ms = sites.clock.reckoning.date_ms.saturating_sub(sites.true_ms - 600_000);
        sites.booted_ms[6] += ahead_ms + 19_000;
        sites.lead(6, 0);
        (1..=7).for_each(|site| sites.lead(site, 0));
    }
    sites.run(24, 0);
    assert!(!sites.is_ahead(), "valid updates wait for an order");
}

#[test]
fn two_leaders_gain_no_time_by_going_back_and_forth_at_the_founding() {
    let mut sites = Sites::unfounded();
    for (leader, error_ms) in [(6, 10_000), (7, -10_000)].repeat(10) {
        sites.lead(leader, error_ms);
    }
    sites.run(1, 0);
    assert!(!sites.is_ahead());
}

/// Leaders come in any order, between stalls, reboots and handovers. Sites 6 and 7 lie.
#[test]
fn while_the_clocks_are_right_nothing_puts_the_reckoned_date_ahead() {
    for seed in 0..200 {
        let (mut sites, mut rng) = (Sites::unfounded(), ChaCha8Rng::seed_from_u64(seed));
        let mut draw = |below: u64| rng.next_u64() % below;
        for _ in 0..5_000 {
            let longest_ms = if draw(100) == 0 { 600_000 } else { 4_000 };
            sites.true_ms += draw(longest_ms);
            let (leader, mut error_ms) = (draw(7) as Site + 1, 0);
            let booted_ms = &mut sites.booted_ms[usize::from(leader)];
            if leader >= 6 {
                *booted_ms = (*booted_ms + draw(60_000) - 30_000).min(sites.true_ms);
                error_ms = [-10_000, 10_000][draw(2) as usize];
            }
            match draw(50) {
                0 => *booted_ms = sites.true_ms,
                1 => sites.clock.forget_uptime(leader, Level::NEWEST),
                _ => {}
            }
            sites.lead(leader, error_ms);
            assert!(!sites.is_ahead(), "with seed {seed}");
        }
    }
}

/// Such a step cannot be told from clocks that were set right, and its end not from a step back.
#[test]
#[should_panic(expected = "valid updates wait for an order")]
fn known_bug_26_after_a_step_forward_that_lasted_a_week_updates_wait_for_an_order() {
    let mut sites = Sites::new();
    sites.run(170, HOUR_MS);
    sites.run(1, 0);
    assert!(sites.reckons_right(), "valid updates wait for an order");
}

/// If each stall had the step measured anew, one could date that block back and the other the next ahead.
#[test]
fn two_leaders_gain_no_time_from_stalls_during_a_step() {
    let mut sites = Sites::new();
    for _ in 0..30 {
        sites.true_ms += 60_000;
        [1, 2].into_iter().for_each(|site| sites.lead(site, HOUR_MS));
        sites.lead(6, HOUR_MS - 10_000);
        for leader in (1..=7).cycle().take(2_100) {
            sites.true_ms += 2_000;
            sites.lead(leader, HOUR_MS + if leader >= 6 { 10_000 } else { 0 });
        }
    }
    sites.run(24, 0);
    assert!(!sites.is_ahead(), "valid updates wait for an order");
}

#[test]
fn steps_that_add_up_over_weeks_spoil_no_signature() {
    let settings = Settings { signature_lifetime_s: 300, ..Settings::default() };
    for way in [1, -1] {
        let mut sites = Sites::new();
        for error_ms in [20, 40, 60].map(|hours| way * hours * HOUR_MS) {
            sites.run(330, error_ms);
            let validity = sites.clock.validity(sites.last.time_ms, &settings);
            let true_s = (sites.true_ms / 1000) as u32;
            assert!((validity.inception..validity.expiration).contains(&true_s), "{error_ms}");
        }
    }
}
