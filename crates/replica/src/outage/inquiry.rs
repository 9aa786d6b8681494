//! What follows from the words of the sites.

use super::{Change, Doubts};
use crate::{Policy, Timing, served};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::{Cluster, Site, Version};
use septet_server::{Fences, Outage};
use septet_zone::Fact;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// Where a site stands.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    /// Of its newest sealed version.
    pub height: u64,
    /// Of the same.
    pub serial: u32,
    /// The consensus epoch whose roster it takes to be in force.
    pub epoch: u64,
}

impl Position {
    pub(super) fn of(sealed: &Version, epoch: u64) -> Self {
        Self { height: sealed.height(), serial: sealed.seal().claim.serial, epoch }
    }

    /// Whether the doubts of a site at `other` list all that it knows and this one lacks. Versions
    /// with one serial have the same zone.
    fn can_use(&self, other: &Self) -> bool {
        (other.height <= self.height || other.serial == self.serial) && other.epoch <= self.epoch
    }
}

/// What the incarnation in force at a site has last said.
#[derive(Clone)]
pub enum Word {
    /// It can vouch for its answers.
    Vouches,
    /// It pledges until then, on the holder's clock.
    Pledges(Duration, Arc<Doubts>),
    /// It does neither.
    Abstains,
    /// It has not answered.
    Nothing,
}

impl Word {
    /// From one question to the next.
    pub fn pause(&self, timing: &Timing) -> Duration {
        match self {
            Self::Pledges(..) | Self::Abstains => timing.renewal,
            Self::Vouches | Self::Nothing => 2 * timing.renewal,
        }
    }
}

/// What a [`Tally`] comes to.
pub enum Finding {
    /// Some answers have yet to come.
    Pending,
    /// More than f sites can vouch, and resolvers had better ask those.
    OthersVouch,
    /// This site cannot tell whether the others are down, or out of its reach.
    TooFewPledges,
    /// More than f sites have pledged until then, with these doubts.
    Outage(Duration, Vec<Arc<Doubts>>),
}

/// The words of all sites, this one among them.
pub struct Tally {
    timing: Timing,
    sites: usize,
    faults: usize,
    begun_at: Duration,
    words: BTreeMap<Site, (Duration, Word)>,
}

impl Tally {
    /// For a site that begins to ask `now`.
    pub fn new(timing: Timing, sites: usize, now: Duration) -> Self {
        Self { timing, sites, faults: (sites - 1) / 3, begun_at: now, words: BTreeMap::new() }
    }

    /// Takes a site's word in place of its last.
    pub fn hear(&mut self, site: Site, word: Word, now: Duration) {
        self.words.insert(site, (now, word));
    }

    fn recent(&self, now: Duration) -> impl Iterator<Item = &Word> {
        let silence = self.timing.silence;
        self.words.values().filter(move |(at, _)| now < *at + silence).map(|(_, word)| word)
    }

    fn vouching(&self, now: Duration) -> usize {
        self.recent(now).filter(|word| matches!(word, Word::Vouches)).count()
    }

    /// Whether there is no outage, whatever the other sites may say.
    pub fn do_others_vouch(&self, now: Duration) -> bool {
        self.vouching(now) > self.faults
    }

    /// For a site at `own`.
    pub fn find(&self, own: Position, now: Duration) -> Finding {
        // Rule: hostile sites gain nothing by answering first. A call and a question take two round trips.
        let is_early = now < self.begun_at + self.timing.longest_lease() + 2 * self.timing.delay;
        let unheard = if is_early { self.sites.saturating_sub(self.words.len()) } else { 0 };
        if self.do_others_vouch(now) {
            return Finding::OthersVouch;
        }
        if self.vouching(now) + unheard > self.faults {
            return Finding::Pending;
        }
        let pledges = self.recent(now).filter_map(|word| match word {
            Word::Pledges(until, doubts) if own.can_use(&doubts.position) => Some((*until, doubts)),
            _ => None,
        });
        let pledges: Vec<_> = pledges.collect();
        let mut ends: Vec<_> = pledges.iter().map(|pledge| pledge.0).collect();
        ends.sort_unstable();
        let Some(end) = ends.into_iter().nth_back(self.faults) else {
            return if is_early { Finding::Pending } else { Finding::TooFewPledges };
        };
        // Every further pledge can only clear doubts, so those that end a little sooner count too.
        let until = end.min(now + self.timing.renewal);
        let lasting = pledges.into_iter().filter(|pledge| pledge.0 >= until);
        Finding::Outage(until, lasting.map(|pledge| pledge.1.clone()).collect())
    }

    /// What a site at `position` must refuse, and whether it may show its serial.
    pub fn weigh(
        &self,
        position: Position,
        pledged: &[Arc<Doubts>],
        own: Option<&Arc<Doubts>>,
    ) -> (Vec<Fact>, bool) {
        let (facts, is_sure) = position.doubted(pledged, pledged.len().min(self.faults + 1));
        // Rule: whatever the others say, no site denies what it may have acknowledged.
        let own = own.map_or(&[][..], std::slice::from_ref);
        let (own_facts, is_own_sure) = position.doubted(own, own.len());
        ([facts, own_facts].concat(), is_sure && is_own_sure)
    }
}

impl Position {
    /// The facts that fewer than `needed` of these leave in no doubt, and whether as many agree that
    /// the serial is the newest. Such a serial is fenced by one of any quorum, so none lower follows it.
    fn doubted(&self, doubts: &[Arc<Doubts>], needed: usize) -> (Vec<Fact>, bool) {
        let (mut doubters, mut sure) = (BTreeMap::<Fact, usize>::new(), 0);
        for Doubts { position, changes } in doubts.iter().map(Arc::as_ref) {
            let newer = || changes.iter().filter(|change| change.height > self.height);
            let facts: BTreeSet<_> = newer().flat_map(|change| &change.facts).collect();
            facts.into_iter().for_each(|fact| *doubters.entry(*fact).or_default() += 1);
            let keeps_serial = |change: &Change| change.serial == self.serial;
            sure += usize::from(position.serial == self.serial && newer().all(keeps_serial));
        }
        doubters.retain(|_, count| doubts.len() - *count < needed);
        (doubters.into_keys().collect(), sure >= needed)
    }
}

/// What a view needs to know of an outage.
#[derive(Clone)]
pub struct Conclusion {
    /// See [`septet_server::View::outage`].
    pub outage: Option<Outage>,
    /// See [`septet_server::View::awaits_pledges`].
    pub awaits_pledges: bool,
}

/// That of a site that has yet to ask.
impl Default for Conclusion {
    fn default() -> Self {
        Self { outage: None, awaits_pledges: true }
    }
}

/// A [`Tally`], and what may be served because of it.
pub struct Inquiry {
    cluster: Arc<Cluster>,
    policy: Policy,
    pub(super) tally: Tally,
    /// The last outage, with the doubts from which it was worked out. They seldom change.
    last: Option<(Vec<Arc<Doubts>>, Outage)>,
}

impl Inquiry {
    /// For a site that begins to ask `now`.
    pub fn new(cluster: Arc<Cluster>, policy: Policy, now: Duration) -> Self {
        let timing = Timing::new(&cluster.genesis.settings);
        Self {
            tally: Tally::new(timing, cluster.genesis.sites.len(), now),
            cluster,
            policy,
            last: None,
        }
    }

    /// See [`Tally::hear`].
    pub fn hear(&mut self, site: Site, word: Word, now: Duration) {
        self.tally.hear(site, word, now);
    }

    /// What may be served of `sealed`, by a site that has doubts of its `own` about that version.
    pub fn conclude(
        &mut self,
        sealed: &Version,
        epoch: u64,
        own: Option<&Arc<Doubts>>,
        now: Duration,
    ) -> Conclusion {
        let position = Position::of(sealed, epoch);
        let (until, pledged) = match self.tally.find(position, now) {
            Finding::Pending => return Conclusion::default(),
            Finding::Outage(until, pledged) => (until, pledged),
            Finding::TooFewPledges if self.policy.serve_stale => (Duration::MAX, Vec::new()),
            Finding::TooFewPledges | Finding::OthersVouch => {
                return Conclusion { outage: None, awaits_pledges: false };
            }
        };
        let all: Vec<_> = pledged.iter().chain(own).cloned().collect();
        self.last.take_if(|(doubts, outage)| {
            outage.version.height() != position.height
                || !doubts.iter().map(Arc::as_ptr).eq(all.iter().map(Arc::as_ptr))
        });
        if self.last.is_none()
            && let Some(version) = served(&self.cluster, sealed)
        {
            let (facts, is_serial_sure) = self.tally.weigh(position, &pledged, own);
            let doubts = Fences::of(&facts);
            self.last = Some((all, Outage { until, version, doubts, is_serial_sure }));
        }
        let outage = self.last.as_ref().map(|(_, outage)| Outage { until, ..outage.clone() });
        Conclusion { awaits_pledges: outage.is_some(), outage }
    }
}
