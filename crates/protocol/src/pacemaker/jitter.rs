//! Measures for how long the links stall now and then, as when TCP sends a lost packet again.
//!
//! A chair's blocks keep every link busy, so on a lossy network some link is always stalled. The back-off
//! would learn that only after several honest chairs had lost their places.
//!
//! **Rule:** neither hostile sites nor one stall of an honest site can lengthen a deadline. So it counts only
//! what f + 1 links to this replica show again and again, or f + 1 beside the leader's have shown once.
//!
//! When loss begins, the first deadline comes before that. So heartbeats say which of their senders' links have
//! stalled, and it also counts what the leader and any f other sites cannot all have caused.
//!
//! **Rule:** stalls count only while they go on. Pauses, short cuts and slow routes stall links too, but then end. Between
//! continents one such stall, taken thrice, would use up an update's 2 s.

use crate::{Timing, leases::RecentStalls};
use septet_ledger::Site;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

const REMEMBERED_FOR: Duration = Duration::from_secs(10);
/// Loss that matters to a deadline stalls several links of the cluster in this time.
const RECENT_FOR: Duration = Duration::from_millis(1_500);
/// A link counts with the length that so many of its stalls have reached.
const REPEATED: usize = 2;
const UNIT: Duration = Duration::from_millis(8);

#[derive(Default)]
pub struct Jitter {
    links: BTreeMap<Site, Link>,
    /// How long a stall lasts.
    pub stall: Duration,
    /// The same, as far as the links to this replica still show it.
    pub present_stall: Duration,
}

#[derive(Default)]
struct Link {
    /// What its far end has last said of its own links.
    report: RecentStalls,
    heard_at: Duration,
    /// When each ended, and its length.
    stalls: VecDeque<(Duration, Duration)>,
}

impl Jitter {
    /// A heartbeat has come from `site`. A sound link brings one for each renewal of leases.
    pub fn note(&mut self, site: Site, timing: &Timing, faults: usize, now: Duration) {
        let link = self.links.entry(site).or_insert(Link { heard_at: now, ..Link::default() });
        let gap = now.saturating_sub(std::mem::replace(&mut link.heard_at, now));
        let is_stall = is_stall(gap, timing);
        link.stalls.extend(is_stall.then_some((now, gap)));
        if is_stall || !self.stall.is_zero() {
            let repeated = self.links.values_mut().map(|link| {
                link.stalls.retain(|(at, _)| now < *at + REMEMBERED_FOR);
                nth_greatest(link.stalls.iter().map(|(_, length)| *length), REPEATED)
            });
            self.stall = nth_greatest(repeated, faults + 1);
            let recent = self.links.values().map(|link| link.longest(timing, now)).max();
            self.present_stall = self.stall.min(recent.unwrap_or_default());
        }
    }

    /// `site` has been silent until now because it was restarted.
    pub fn excuse_gap(&mut self, site: Site, now: Duration) {
        self.links.get_mut(&site).into_iter().for_each(|link| link.heard_at = now);
    }

    /// `site` says that its links have had these stalls.
    pub fn note_report(&mut self, site: Site, stalls: RecentStalls) {
        self.links.get_mut(&site).into_iter().for_each(|link| link.report = stalls);
    }

    /// Those of the links to this replica.
    pub fn report(&self, timing: &Timing, now: Duration) -> RecentStalls {
        let of = |index| self.links.get(&(index as Site + 1)).map(|it| it.longest(timing, now));
        let units = |stall: Duration| (stall.as_millis() / UNIT.as_millis()).try_into();
        RecentStalls(std::array::from_fn(|index| {
            units(of(index).unwrap_or_default()).unwrap_or(u8::MAX)
        }))
    }

    /// The stall that a deadline of `leader` allows for at site `me`.
    pub fn allowance(
        &self,
        timing: &Timing,
        faults: usize,
        [me, leader]: [Site; 2],
        now: Duration,
    ) -> Duration {
        let others = self.links.iter().filter(|(site, _)| **site != leader);
        let own = nth_greatest(others.map(|(_, link)| link.longest(timing, now)), faults + 1);
        let heard = self.links.iter().filter(|(_, link)| now < link.heard_at + RECENT_FOR);
        let reports = heard.map(|(site, link)| (*site, link.report));
        let reports = reports.chain([(me, self.report(timing, now))]);
        let stalled = stalled_links(reports, leader);
        let longest = stalled.iter().map(|(_, stall)| UNIT * (u32::from(*stall) + 1)).max();
        own.max(widespread(&stalled, faults)).max(self.stall.min(longest.unwrap_or_default()))
    }
}

impl Link {
    /// Of the recent ones. A stall counts even before it ends.
    fn longest(&self, timing: &Timing, now: Duration) -> Duration {
        let ended = self.stalls.iter().filter(|(at, _)| now < *at + RECENT_FOR);
        let present = Some(now.saturating_sub(self.heard_at)).filter(|it| is_stall(*it, timing));
        ended.map(|it| it.1).chain(present).max().unwrap_or_default()
    }
}

/// The links that do not end at `leader`, and have stalled. Each has a bit for each of its ends, and its stall in units.
fn stalled_links(
    reports: impl Iterator<Item = (Site, RecentStalls)>,
    leader: Site,
) -> Vec<(u32, u8)> {
    let bit = |site: Site| 1_u32 << (site - 1);
    let links = reports.flat_map(|(to, report)| {
        (1..).zip(report.0).map(move |(from, stall)| (bit(from) | bit(to), stall))
    });
    links.filter(|(ends, it)| *it > 0 && ends & bit(leader) == 0).collect()
}

/// The longest stall that is left, whichever f sites' links are disregarded.
fn widespread(stalled: &[(u32, u8)], faults: usize) -> Duration {
    if stalled.len() <= faults {
        return Duration::ZERO;
    }
    let left_by = |sites: u32| stalled.iter().filter(|it| it.0 & sites == 0).map(|it| it.1).max();
    let choices = (0..1_u32 << (3 * faults + 1)).filter(|it| it.count_ones() as usize == faults);
    UNIT * choices.map(left_by).min().flatten().unwrap_or(0).into()
}

/// More than a lost packet explains is an outage or a slowness, which the back-off is for.
fn is_stall(gap: Duration, timing: &Timing) -> bool {
    (timing.renewal + timing.slack / 2..timing.renewal + timing.overrun_once_on_time())
        .contains(&gap)
}

fn nth_greatest(times: impl Iterator<Item = Duration>, n: usize) -> Duration {
    let mut times = Vec::from_iter(times);
    times.sort_unstable_by_key(|it| Reverse(*it));
    times.get(n - 1).copied().unwrap_or_default()
}
