//! Leader reputation: times every leader, and works out whom this replica accuses, as in Prime and Aardvark.
//!
//! A view costs the time for which it kept updates waiting, and at least all that it took beyond its
//! leader's own wait for updates. There is a penalty if it produced no block or left waiting updates
//! out. If it costs much more than the median leader's and its leader's distance explain, the excess
//! is that leader's debt, which decays slowly. So one stall is not held against a site, and yet a
//! leader cannot be slow now and then for long enough to show in a p99.
//!
//! Stalls of a busy machine or network fall on any leader's turn. So what most leaders waste is forgiven all.

use crate::{Timing, wire::Round};
use septet_ledger::{Gravity, Site};
use std::{collections::BTreeMap, time::Duration};

/// A leader may waste one part in this many of the time.
const FORGIVENESS: f64 = 400.0;
/// A debt is at most this much over the limit. That decays in 30 s, so a leader that is no longer slow
/// does not stand accused when its first term ends.
const MAX_EXCESS_MS: f64 = 30_000.0 / FORGIVENESS;
/// A leader may also waste this many times what the median leader does, whose time lies among the honest ones'.
const COMMON_WASTE: f64 = 3.0;
/// A view may cost this much more than the median leader's. An honest leader's takes two delays, and
/// three if the leader before it kept its block from some.
const TOLERANCE: f64 = 1.5;
const TOLERANCE_MS: f64 = 15.0;
/// The weight of the latest turn in a leader's averages.
const WEIGHT: f64 = 0.25;

/// What this replica saw of a proposal.
#[derive(Clone, Copy, Default)]
pub struct Review {
    /// Since when its leader has had an update to propose, as far as this replica can be sure.
    pub had_work_since_ms: Option<u64>,
    /// It has room for an update that its leader must have had, and lacks it.
    pub censors: bool,
}

pub struct Reputation {
    pub timing: Timing,
    me: Site,
    faults: usize,
    /// The last turn to end, and when.
    ended: (Round, u64),
    records: BTreeMap<Site, Record>,
}

#[derive(Default)]
struct Record {
    cost_ms: f64,
    /// In the turns in which it wasted any.
    wasted_ms: f64,
    /// Since this replica started.
    all_wasted_ms: f64,
    /// Below zero it is a credit, since stalls do not fall evenly.
    debt_ms: f64,
}

impl Record {
    fn waste(&mut self, wasted_ms: f64, limit_ms: f64) {
        let weight = if self.debt_ms > 0.0 { WEIGHT } else { 1.0 };
        self.wasted_ms += weight * (wasted_ms - self.wasted_ms);
        self.all_wasted_ms += wasted_ms;
        self.debt_ms = (self.debt_ms + wasted_ms).min(limit_ms + MAX_EXCESS_MS);
    }
}

impl Reputation {
    pub fn new(timing: Timing, me: Site, faults: usize) -> Self {
        let (ended, records) = Default::default();
        Self { timing, me, faults, ended, records }
    }

    /// `block` is the review of the block that was notarized, if one was. `wait` is how long the
    /// leader was allowed to wait for updates.
    pub fn turn_ended(
        &mut self,
        turn: Round,
        leader: Site,
        block: Option<Review>,
        wait: Duration,
        now_ms: u64,
    ) {
        if turn <= self.ended.0 {
            return;
        }
        let (before, began_ms) = std::mem::replace(&mut self.ended, (turn, now_ms));
        let elapsed_ms = now_ms.saturating_sub(began_ms);
        for record in self.records.values_mut().filter(|record| record.debt_ms > 0.0) {
            record.debt_ms = (record.debt_ms - elapsed_ms as f64 / FORGIVENESS).max(0.0);
        }
        // Only the end of the view before tells when a view began.
        if turn.1 == 1 || before != (turn.0, turn.1 - 1) {
            return;
        }
        let beyond_waiting_ms = elapsed_ms.saturating_sub(wait.as_millis() as u64);
        let cost_ms = match block.filter(|it| !it.censors).map(|it| it.had_work_since_ms) {
            None => elapsed_ms + self.longest_view_ms() as u64,
            Some(Some(since_ms)) => {
                now_ms.saturating_sub(since_ms.max(began_ms)).max(beyond_waiting_ms)
            }
            Some(None) => beyond_waiting_ms,
        };
        self.charge(leader, cost_ms as f64);
        let had_work_ms = block.and_then(|it| Some(now_ms.saturating_sub(it.had_work_since_ms?)));
        let debt_ms = self.records[&leader].debt_ms;
        tracing::trace!(leader, elapsed_ms, had_work_ms, cost_ms, debt_ms, "a turn is charged");
    }

    fn charge(&mut self, leader: Site, cost_ms: f64) {
        let median_ms = self.median(|record| record.cost_ms);
        let near_cost_ms = cost_ms - self.distance_ms(leader);
        let is_slow = |median_ms: &f64| near_cost_ms > *median_ms * TOLERANCE + TOLERANCE_MS;
        let wasted_ms = median_ms.filter(is_slow).map_or(0.0, |median_ms| near_cost_ms - median_ms);

        let (wasted_ms, limit_ms) = (wasted_ms.min(self.longest_view_ms()), self.limit_ms());
        let before_ms = self.median(|record| record.all_wasted_ms);
        let record = self.records.entry(leader).or_insert(Record { cost_ms, ..Record::default() });
        record.cost_ms += WEIGHT * (cost_ms - record.cost_ms);
        if wasted_ms > 0.0 {
            record.waste(wasted_ms, limit_ms);
        }
        let common = before_ms.zip(self.median(|record| record.all_wasted_ms));
        let common_ms = common.map_or(0.0, |(before_ms, now_ms)| (now_ms - before_ms).max(0.0));
        for record in self.records.values_mut() {
            record.debt_ms = (record.debt_ms - COMMON_WASTE * common_ms).max(-limit_ms);
        }
    }

    /// Among 2f + 1 the median is an honest leader's, or lies between two of them.
    fn median(&self, figure: fn(&Record) -> f64) -> Option<f64> {
        let mut figures = Vec::from_iter(self.records.values().map(figure));
        figures.sort_by(f64::total_cmp);
        figures.get(figures.len() / 2).copied().filter(|_| figures.len() > 2 * self.faults)
    }

    /// By how much the table of delays allows this leader's views to be longer than the nearest's.
    fn distance_ms(&self, leader: Site) -> f64 {
        let timeout = |leader| self.timing.view_timeout(self.me, leader);
        let others = self.records.keys().filter(|site| **site != self.me);
        let nearest = others.map(|site| timeout(*site)).min().unwrap_or(Duration::MAX);
        timeout(leader).saturating_sub(nearest).as_millis() as f64
    }

    /// More than one turn can waste, so that a single stall accuses nobody.
    fn limit_ms(&self) -> f64 {
        2.0 * self.longest_view_ms()
    }

    fn longest_view_ms(&self) -> f64 {
        self.timing.longest_view(self.timing.idle).as_millis() as f64
    }

    pub fn accusations(&self) -> BTreeMap<Site, Gravity> {
        let accused = self.records.iter().filter(|(_, record)| record.debt_ms > self.limit_ms());
        accused.map(|(site, record)| (*site, record.wasted_ms.log2() as Gravity)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACE: Duration = Duration::from_millis(25);

    /// Whom a voter accuses after `turns` in which `turn_of` a leader and a lap gives the length,
    /// whether there was a block, and whether it censored.
    fn accused(turns: u64, turn_of: impl Fn(Site, u64) -> (u64, bool, bool)) -> Vec<Site> {
        let mut reputation = Reputation::new(Timing::new(&Default::default()), 1, 2);
        let mut now_ms = 0;
        for view in 1..=turns {
            let leader = (view % 7 + 1) as Site;
            let (length_ms, has_block, censors) = turn_of(leader, view / 7);
            let review = Review { had_work_since_ms: Some(0), censors };
            now_ms += length_ms;
            reputation.turn_ended((0, view), leader, has_block.then_some(review), PACE, now_ms);
        }
        reputation.accusations().into_keys().collect()
    }

    #[test]
    fn each_way_to_waste_turns_is_accused() {
        let (honest, slow) = ((55, true, false), (240, true, false));
        for hostile in [slow, (400, false, false), (25, false, false), (55, true, true)] {
            assert_eq!(accused(140, |site, _| if site > 5 { hostile } else { honest }), [6, 7]);
        }
        let now_and_then = |site, lap| if site == 3 && lap % 10 == 0 { slow } else { honest };
        assert_eq!(accused(707, now_and_then), [3]);
    }

    /// One turn in five is stalled, by up to 200 ms.
    #[test]
    fn stalls_that_fall_on_all_leaders_accuse_none_and_hide_no_slow_one() {
        for seed in 0..8 {
            let stall_ms = |site: Site, lap: u64| {
                let dice = *blake3::hash(&[seed, site, lap as u8]).as_bytes();
                if dice[0] < 51 { u64::from(dice[1]) * 200 / 255 } else { 0 }
            };
            let honest = |site, lap| (55 + stall_ms(site, lap), true, false);
            for laps in (10..=250).step_by(10) {
                assert_eq!(accused(7 * laps, honest), [0; 0], "seed {seed}");
            }
            let slow = |site, lap| if site > 5 { (240, true, false) } else { honest(site, lap) };
            assert!((1..=20).any(|laps| accused(7 * laps, slow) == [6, 7]), "seed {seed}");
        }
    }

    #[test]
    fn the_time_before_the_first_view_is_charged_to_nobody() {
        let mut reputation = Reputation::new(Timing::new(&Default::default()), 1, 2);
        reputation.turn_ended((0, 1), 1, Some(Review::default()), PACE, 86_400_000);
        assert!(reputation.records.is_empty(), "a leader is charged");
    }

    /// Bug 1777. Only every third view has an update to order.
    #[test]
    fn a_light_load_hides_no_slow_leader() {
        let mut reputation = Reputation::new(Timing::new(&Default::default()), 1, 2);
        let mut now_ms = 0;
        for view in 1..=84 {
            let leader = (view % 7 + 1) as Site;
            now_ms += if leader > 5 { 140 } else { 75 };
            let had_work_since_ms = (view % 3 == 0).then_some(now_ms - 60);
            let review = Review { had_work_since_ms, censors: false };
            reputation.turn_ended((0, view), leader, Some(review), PACE, now_ms);
        }
        assert_eq!(Vec::from_iter(reputation.accusations().into_keys()), [6, 7]);
    }

    #[test]
    fn one_stall_or_a_slow_network_accuses_nobody() {
        let stall = |site, lap| (if (site, lap) == (3, 5) { 700 } else { 55 }, true, false);
        assert!(accused(42, stall).is_empty());
        assert!(accused(700, |site, _| (200 + 10 * u64::from(site), true, false)).is_empty());
    }
}
