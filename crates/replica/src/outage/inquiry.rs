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
        !self.lacks_the_zone_of(other) && other.epoch <= self.epoch
    }

    fn lacks_the_zone_of(&self, other: &Self) -> bool {
        other.height > self.height && other.serial != self.serial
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
    /// More than f sites can vouch or are ahead of this one, and resolvers had better ask those.
    OthersKnowBetter,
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
    /// See [`Self::note_executed`].
    executed: u64,
    words: BTreeMap<Site, (Duration, Word)>,
}

impl Tally {
    /// For a site that begins to ask `now`.
    pub fn new(timing: Timing, sites: usize, now: Duration) -> Self {
        let faults = (sites - 1) / 3;
        Self { timing, sites, faults, begun_at: now, executed: 0, words: BTreeMap::new() }
    }

    /// The site's own doubts cover all that is final up to `height`.
    pub fn note_executed(&mut self, height: u64) {
        self.executed = height;
    }

    /// Takes a site's word in place of its last.
    pub fn hear(&mut self, site: Site, word: Word, now: Duration) {
        self.words.insert(site, (now, word));
    }

    fn recent(&self, now: Duration) -> impl Iterator<Item = &Word> {
        let silence = self.timing.silence;
        self.words.values().filter(move |(at, _)| now < *at + silence).map(|(_, word)| word)
    }

    /// Whether there is no outage, whatever the other sites may say.
    pub fn do_others_vouch(&self, now: Duration) -> bool {
        self.recent(now).filter(|word| matches!(word, Word::Vouches)).count() > self.faults
    }

    /// How many sites may know of any change that one at `own` lacks, and the doubts of the other
    /// pledges, whether it can rely on those or not.
    fn objections(&self, own: Position, now: Duration) -> (usize, Vec<Arc<Doubts>>) {
        let (mut to_all, mut to_some) = (0, Vec::new());
        let is_ahead = |it: &Position| own.lacks_the_zone_of(it) && it.height > self.executed;
        for word in self.recent(now) {
            match word {
                Word::Vouches => to_all += 1,
                Word::Pledges(_, doubts) if is_ahead(&doubts.position) => to_all += 1,
                Word::Pledges(_, doubts) => to_some.push(doubts.clone()),
                Word::Abstains | Word::Nothing => {}
            }
        }
        (to_all, to_some)
    }

    /// For a site at `own`.
    pub fn find(&self, own: Position, now: Duration) -> Finding {
        // Rule: hostile sites gain nothing by answering first. A call and a question take two round trips.
        let is_early = now < self.begun_at + self.timing.longest_lease() + 2 * self.timing.delay;
        if self.objections(own, now).0 > self.faults {
            return Finding::OthersKnowBetter;
        }
        if is_early && self.words.len() < self.sites {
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
        now: Duration,
    ) -> (Vec<Fact>, bool) {
        let (mut facts, mut is_sure) = (Vec::new(), true);
        // Rule: whatever the others say, no site denies what it may have acknowledged.
        for doubts in [pledged, own.map_or(&[], std::slice::from_ref)] {
            let needed = doubts.len().min(self.faults + 1);
            facts.extend(position.doubted(doubts, needed));
            // A serial that f + 1 have sealed is fenced by one of any quorum, so none lower follows it.
            let agree = |it: &&Arc<Doubts>| {
                it.position.serial == position.serial && !position.may_be_passed(it)
            };
            is_sure &= doubts.iter().filter(agree).count() >= needed;
        }
        // Rule: f liars and a site that lags are f + 1 pledges, but do not outvote f + 1 that object.
        let (to_all, to_some) = self.objections(position, now);
        let tolerated = self.faults.saturating_sub(to_all);
        facts.extend(position.doubted(&to_some, to_some.len().saturating_sub(tolerated)));
        is_sure &= to_some.iter().filter(|it| position.may_be_passed(it)).count() <= tolerated;
        (facts, is_sure)
    }
}

impl Position {
    fn newer<'a>(&self, doubts: &'a Doubts) -> impl Iterator<Item = &'a Change> {
        doubts.changes.iter().filter(|change| change.height > self.height)
    }

    /// Whether another serial may follow its own.
    fn may_be_passed(&self, doubts: &Doubts) -> bool {
        self.newer(doubts).any(|change| change.serial != self.serial)
    }

    /// The facts that fewer than `needed` of these leave in no doubt.
    fn doubted(&self, doubts: &[Arc<Doubts>], needed: usize) -> Vec<Fact> {
        // Each is in one of the `needed` shortest lists. So a liar's long one is only skimmed.
        let mut lists: Vec<_> = doubts.iter().collect();
        lists.sort_by_cached_key(|it| self.newer(it).map(|it| it.facts.len()).sum::<usize>());
        let mut doubters = BTreeMap::<Fact, usize>::new();
        for (rank, list) in lists.into_iter().enumerate() {
            let facts = self.newer(list).flat_map(|change| &change.facts);
            let facts: BTreeSet<_> =
                facts.filter(|fact| rank < needed || doubters.contains_key(fact)).collect();
            facts.into_iter().for_each(|fact| *doubters.entry(*fact).or_default() += 1);
        }
        doubters.retain(|_, count| doubts.len() - *count < needed);
        doubters.into_keys().collect()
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
    /// The last outage, with what it was worked out from, which seldom changes.
    last: Option<(Vec<Arc<Doubts>>, [usize; 3], Outage)>,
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
            Finding::TooFewPledges | Finding::OthersKnowBetter => {
                return Conclusion { outage: None, awaits_pledges: false };
            }
        };
        let (to_all, to_some) = self.tally.objections(position, now);
        let all: Vec<_> = pledged.iter().chain(own).chain(&to_some).cloned().collect();
        let counts = [pledged.len(), to_all, to_some.len()];
        self.last.take_if(|(doubts, old_counts, outage)| {
            (outage.version.height(), *old_counts) != (position.height, counts)
                || !doubts.iter().map(Arc::as_ptr).eq(all.iter().map(Arc::as_ptr))
        });
        if self.last.is_none()
            && let Some(version) = served(&self.cluster, sealed)
        {
            let (facts, is_serial_sure) = self.tally.weigh(position, &pledged, own, now);
            let doubts = Fences::of(&facts);
            self.last = Some((all, counts, Outage { until, version, doubts, is_serial_sure }));
        }
        let outage = self.last.as_ref().map(|(.., outage)| Outage { until, ..outage.clone() });
        Conclusion { awaits_pledges: outage.is_some(), outage }
    }
}
