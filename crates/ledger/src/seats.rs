//! Who leads each term of an epoch, chosen from the table of delays (`journal/stable-leader.md`).
//!
//! Terms alternate between a *chair*, which leads for as long as it meets its deadlines, and a
//! *deputy*, which has one view. The seats are fixed for an epoch, so no two replicas differ on a leader.
//!
//! **Rule:** any f + 1 terms in a row have different leaders, since each site has one seat.
//!
//! A chair whose term has ended is *benched*: for a minute or more, a new epoch seats it last. That keeps
//! the usual wait short under a lasting attack. The worst wait does not depend on it.
//!
//! **Rule:** once a better placed site than the chair is off the bench and is heard, the epoch ends. So a
//! false timeout costs the cluster its best chair for about a minute.

use crate::{Block, Cluster, Delays, Site, Terms};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{collections::BTreeMap, time::Duration};

/// The first time on the bench. Each further one is twice as long, so that it does not pay to come back slow.
const FIRST_BENCHING_MS: u64 = 60_000;
const MAX_DOUBLINGS: u8 = 6;
/// A site that has been off the bench for this long starts from the first time again.
const PARDON_MS: u64 = 2 * 3_600_000;
/// A chair makes way only after so many blocks, which take from 5 s to a minute. So a cluster
/// whose terms keep failing does not also change epochs.
const SETTLED_VIEWS: u64 = 600;

/// Sites with their times as the leader, the best first.
type Ranked = Vec<(Site, Duration)>;

/// The leaders of an epoch, and the chairs that have failed.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Seats {
    /// Each site once. The terms go through it again and again.
    order: Vec<Site>,
    /// The number of the last block's term, counted from 0.
    term: u64,
    /// Each site's last time on the bench.
    benchings: BTreeMap<Site, Benching>,
    /// Those who are on it now. There are at most f.
    benched: Vec<Site>,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Benching {
    until_ms: u64,
    doublings: u8,
}

impl Seats {
    /// Those of a cluster in which no chair has failed yet.
    pub(crate) fn first(cluster: &Cluster, delays: &Delays) -> Self {
        let order = seat(ranked(cluster.group.sites().count() as Site, None, delays), &[]);
        Self { order, term: 0, benchings: BTreeMap::new(), benched: Vec::new() }
    }

    pub(crate) fn benched(&self) -> &[Site] {
        &self.benched
    }

    pub(crate) fn leader(&self, view: u64) -> Site {
        self.leader_of_term(Terms::STABLE.number(view))
    }

    /// The chair as of the last block, and its deputy. After a deputy's block that is the next chair.
    pub(crate) fn chair_and_deputy(&self) -> [Site; 2] {
        let chaired = self.term + u64::from(!Terms::is_chaired(self.term));
        [chaired, chaired + 1].map(|term| self.leader_of_term(term))
    }

    fn leader_of_term(&self, term: u64) -> Site {
        self.order[(term % self.order.len() as u64) as usize]
    }

    /// The seats after `block`, if they differ. A block's view shows which terms have ended before it.
    /// A site leaves the bench only with a block in which it is `heard`, so a dead one stays there.
    pub(crate) fn after(
        &self,
        faults: usize,
        (block, heard): (&Block, &[Site]),
        steady_ms: u64,
    ) -> Option<Self> {
        let term = Terms::STABLE.number(block.view);
        let is_out = |site: &Site| !self.is_ready(*site, heard, steady_ms);
        if term <= self.term && self.benched.iter().all(is_out) {
            return None;
        }
        let mut next = Self { term: term.max(self.term), ..self.clone() };
        next.benched.retain(is_out);
        let chairs = (self.term..term).filter(|term| Terms::is_chaired(*term));
        // More than f chairs in a row fail only if the fault is not theirs.
        let failed = Vec::from_iter(chairs.take(faults + 1));
        for term in failed.iter().filter(|_| failed.len() <= faults) {
            next.bench(self.leader_of_term(*term), faults, steady_ms);
        }
        Some(next)
    }

    fn is_ready(&self, site: Site, heard: &[Site], steady_ms: u64) -> bool {
        heard.contains(&site) && self.benchings.get(&site).is_none_or(|it| it.until_ms <= steady_ms)
    }

    /// Whether the chair that has proposed `block` is to make way for a better placed site.
    pub(crate) fn is_change_due(
        &self,
        (block, heard): (&Block, &[Site]),
        delays: &Delays,
        steady_ms: u64,
    ) -> bool {
        let leader = self.leader(block.view);
        let best = || {
            let mut ranked = ranked(self.order.len() as Site, Some(leader), delays).into_iter();
            ranked.find(|(site, _)| *site == leader || !self.benched.contains(site))
        };
        block.view >= Terms::STABLE.start(block.view) + SETTLED_VIEWS
            && heard.iter().any(|site| *site != leader)
            && best().is_some_and(|(it, _)| it != leader && self.is_ready(it, heard, steady_ms))
    }

    /// With f on the bench already, the one with the least time left comes off. So sites that have
    /// failed once do not displace those that keep failing.
    fn bench(&mut self, site: Site, places: usize, steady_ms: u64) {
        let last = self.benchings.get(&site).filter(|last| last.until_ms + PARDON_MS > steady_ms);
        let doublings = last.map_or(0, |last| (last.doublings + 1).min(MAX_DOUBLINGS));
        let until_ms = steady_ms + (FIRST_BENCHING_MS << doublings);
        self.benchings.insert(site, Benching { until_ms, doublings });
        self.benched.retain(|it| *it != site);
        self.benched.insert(0, site);
        self.benched.sort_by_key(|site| std::cmp::Reverse(self.benchings[site].until_ms));
        self.benched.truncate(places);
        self.benched.sort_unstable();
    }

    /// The seats of the epoch that follows `block`.
    ///
    /// Its leader may have kept updates waiting. So it comes late, unless it is a chair that keeps its seat.
    pub(crate) fn next_epoch(&self, block: &Block, delays: &Delays) -> Self {
        let last = self.leader(block.view);
        let (ranked, mut late) =
            (ranked(self.order.len() as Site, Some(last), delays), self.benched.clone());
        let best = ranked.iter().map(|(site, _)| site).find(|site| !late.contains(site));
        if best != Some(&last) || !Terms::STABLE.has_chair(block.view) {
            late.push(last);
        }
        Self { order: seat(ranked, &late), term: 0, ..self.clone() }
    }

    /// Whether any site is better placed than the one that has proposed `block`.
    pub(crate) fn has_better_than_leader_of(&self, block: &Block, delays: &Delays) -> bool {
        let leader = self.leader(block.view);
        ranked(self.order.len() as Site, Some(leader), delays)[0].0 != leader
    }
}

/// The best sites are the chairs, and the remotest their deputies: if a remote deputy is hostile too,
/// the other sites are close together, and give it up soonest.
fn seat(ranked: Ranked, late: &[Site]) -> Vec<Site> {
    let (late, mut left): (Ranked, Ranked) =
        ranked.into_iter().partition(|it| late.contains(&it.0));
    let mut order = Vec::new();
    while let Some(&(_, worst)) = left.last() {
        let remotest = left.partition_point(|(_, time)| *time < worst);
        order.push(left.remove(if Terms::is_chaired(order.len() as u64) { 0 } else { remotest }).0);
    }
    order.into_iter().chain(late.into_iter().map(|(site, _)| site)).collect()
}

/// So many `sites`, by the time in which each as the leader saves an update, summed over clients beside all
/// of them. Among equals `first` comes first, and then the highest number. This is part of execution, so the arithmetic is exact.
fn ranked(sites: Site, first: Option<Site>, delays: &Delays) -> Ranked {
    let acknowledgments = usize::from((sites - 1) / 3 + 1);
    let mut ranked = Vec::from_iter((1..=sites).rev().map(|leader| {
        let saved = delays.heard_from(acknowledgments, &delays.finalized_after(leader, sites));
        let handed_in = (1..=sites).map(|from| delays.one_way(from, leader));
        (leader, handed_in.chain(saved).sum())
    }));
    ranked.sort_by_key(|&(site, time)| (time, Some(site) != first));
    ranked
}
