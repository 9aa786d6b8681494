//! Who may lead at levels 6 to 9, where the sites take turns of one view each.
//!
//! Each leader writes into its block how much time it sees every other leader waste. One that
//! f + 1 accuse, and so at least one honest site, is benched: it loses its turns but not its vote.

mod rotation;
mod seating;

use super::blocks::keeps_bench_in_stall;
use crate::{Affairs, Block, Clock, Cluster, Ledger, Roster, Schedule, Site};
use borsh::{BorshDeserialize, BorshSerialize};
use rotation::Rotation;
use seating::Seating;
use std::{collections::BTreeMap, sync::Arc};

/// The first term. Each further one is twice as long, so that it does not pay to come back slow.
const FIRST_TERM_MS: u64 = 60_000;
const MAX_DOUBLINGS: u8 = 6;
/// A site that has led for this long since its last term starts from the first again.
const PARDON_MS: u64 = 2 * 3_600_000;

/// How grave an accusation is: the base-2 logarithm of the milliseconds wasted in a turn.
type Gravity = u8;

/// Who is out, and who stands accused.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Turns {
    /// What each site said when it last led: by accuser, then by accused.
    accusations: BTreeMap<Site, BTreeMap<Site, Gravity>>,
    /// Those who are out now. There are at most f.
    out: BTreeMap<Site, Gravity>,
    /// Each site's last term.
    terms: BTreeMap<Site, Term>,
    /// The leaders of this epoch. It follows `out` after a notice.
    rotation: Rotation,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Term {
    until_ms: u64,
    doublings: u8,
}

/// Also in a block that is put off. A benched site may vote for no other until it has led.
pub(crate) fn end_bench_in_stall(Ledger { affairs, progress, .. }: &mut Ledger, block: &Block) {
    if let Schedule::Turns(turns) = &*affairs.schedule
        && progress.clock.reckoning.awaits_uptimes(block.time_ms)
        && !keeps_bench_in_stall(progress.level)
        && let Some(turns) = turns.with_all_leading(block.view)
    {
        affairs.schedule = Arc::new(Schedule::Turns(turns));
    }
}

/// Takes in the accusations of `block`, and orders the turns anew if it has ended the epoch of `before`.
pub(crate) fn advance(ledger: &mut Ledger, block: &Block, before: &Affairs) {
    let Ledger { cluster, affairs, progress, .. } = ledger;
    let Schedule::Turns(turns) = &*affairs.schedule else { return };
    let seating = Seating::of(&affairs.settings(cluster).delays, progress.level);
    let mut next = turns.after(cluster, block, &progress.clock, seating.as_ref());
    next.take_if(|_| !progress.renewal.whole);
    if progress.epoch > block.epoch {
        let next = next.get_or_insert_with(|| turns.clone());
        next.begin_epoch(block, [&*before.roster, &*affairs.roster], seating.as_ref());
    }
    if let Some(next) = next {
        affairs.schedule = Arc::new(Schedule::Turns(next));
    }
}

impl Turns {
    /// None unless the cluster begins at an old level.
    pub(crate) fn at_genesis(cluster: &Cluster) -> Option<Self> {
        let (accusations, out, terms) = Default::default();
        let seating = Seating::of(&cluster.genesis.settings.delays, cluster.genesis.first_level());
        let rotation =
            Rotation::new(cluster.group.sites().collect(), &[]).seated(seating.as_ref(), &[]);
        cluster.genesis.first_level().is_old().then_some(Self { accusations, out, terms, rotation })
    }

    /// The sites that have lost their turns.
    pub fn out(&self) -> impl Iterator<Item = Site> + '_ {
        self.out.keys().copied()
    }

    /// The leader of a view of this epoch.
    pub fn leader(&self, view: u64) -> Site {
        self.rotation.leader(view)
    }

    /// Orders the turns of the epoch that follows `block`.
    fn begin_epoch(&mut self, block: &Block, [old, new]: [&Roster; 2], seating: Option<&Seating>) {
        let pairs = old.sites.iter().zip(&new.sites);
        let replaced = pairs.filter(|(old, new)| old.member.identity != new.member.identity);
        let newcomers = Vec::from_iter(replaced.map(|(_, new)| new.id));
        let out = Vec::from_iter(self.out());
        self.rotation =
            self.rotation.next_epoch(block.view, &out, &newcomers).seated(seating, &out);
    }

    /// The schedule after `block`, if it differs.
    fn after(
        &self,
        cluster: &Cluster,
        block: &Block,
        clock: &Clock,
        seating: Option<&Seating>,
    ) -> Option<Self> {
        let (mut next, steady_ms) = (self.clone(), clock.steady_ms);
        let is_leading =
            |site: &Site| cluster.group.contains(*site) && !self.out.contains_key(site);
        let said = block.accusations.iter();
        let said = said.filter(|(site, _)| is_leading(site) && is_leading(&block.leader));
        next.accusations
            .insert(block.leader, said.map(|(site, gravity)| (*site, *gravity)).collect());
        next.accusations.retain(|_, accused| !accused.is_empty());
        next.out.retain(|site, _| self.terms[site].until_ms > steady_ms);

        for site in cluster.group.sites().filter(is_leading) {
            let mut gravities: Vec<_> =
                next.accusations.values().filter_map(|a| a.get(&site).copied()).collect();
            gravities.sort_unstable();
            if let Some(gravity) = gravities.into_iter().nth_back(cluster.faults()) {
                next.put_out(site, gravity, cluster.faults(), steady_ms);
            }
        }
        if !next.out().eq(self.out()) {
            // One that is out cannot take back what it said.
            next.accusations.clear();
        }
        // Only a leader can show its uptime, and those who are out may be the honest ones that can
        // refute a step of the clocks. So they lead while updates wait for that.
        let all_lead = clock.reckoning.awaits_uptimes(block.time_ms);
        let resting =
            seating.and_then(Seating::resting).filter(|_| !clock.reckoning.is_inquiring());
        next.rotation.bench(&Vec::from_iter(next.out().filter(|_| !all_lead)), resting, block.view);
        (next != *self).then_some(next)
    }

    /// The schedule in which all sites lead soon after the block of `view`, if it differs. That lasts
    /// until [`Self::after`] finds no more need for it.
    fn with_all_leading(&self, view: u64) -> Option<Self> {
        let mut next = self.clone();
        next.rotation.let_all_lead(view);
        (next != *self).then_some(next)
    }

    /// With f out already, a graver case takes the place of the lightest. Otherwise two sites
    /// that are merely far away would shield two hostile ones.
    fn put_out(&mut self, site: Site, gravity: Gravity, places: usize, time_ms: u64) {
        if self.out.len() == places {
            match self.out.iter().min_by_key(|(_, gravity)| **gravity) {
                Some((&lightest, &less)) if less < gravity => self.out.remove(&lightest),
                _ => return,
            };
        }
        let last = self.terms.get(&site).filter(|last| last.until_ms + PARDON_MS > time_ms);
        let doublings = last.map_or(0, |last| (last.doublings + 1).min(MAX_DOUBLINGS));
        self.terms
            .insert(site, Term { until_ms: time_ms + (FIRST_TERM_MS << doublings), doublings });
        self.out.insert(site, gravity);
    }
}
