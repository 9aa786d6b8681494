//! Who may lead: the public half of the defence against slow leaders (DESIGN.md, section 3).
//!
//! Each leader writes into its block how much time it sees every other leader waste. One that
//! f + 1 accuse, and so at least one honest site, is benched: it loses its turns but not its vote.
//! That keeps the usual wait short under a lasting attack. The worst wait does not depend on it.

use crate::{Block, Clock, Cluster, Roster, Site, rotation::Rotation, seating::Seating};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// The first term. Each further one is twice as long, so that it does not pay to come back slow.
const FIRST_TERM_MS: u64 = 60_000;
const MAX_DOUBLINGS: u8 = 6;
/// A site that has led for this long since its last term starts from the first again.
const PARDON_MS: u64 = 2 * 3_600_000;

/// How grave an accusation is: the base-2 logarithm of the milliseconds wasted in a turn.
pub type Gravity = u8;

/// Who is out, and who stands accused.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Schedule {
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

impl Schedule {
    pub(crate) fn at_genesis(cluster: &Cluster) -> Self {
        let (accusations, out, terms) = Default::default();
        let seating = Seating::of(&cluster.genesis.settings.delays, cluster.genesis.first_level());
        let rotation =
            Rotation::new(cluster.group.sites().collect(), &[]).seated(seating.as_ref(), &[]);
        Self { accusations, out, terms, rotation }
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
    pub(crate) fn begin_epoch(
        &mut self,
        block: &Block,
        [old, new]: [&Roster; 2],
        seating: Option<&Seating>,
    ) {
        let pairs = old.sites.iter().zip(&new.sites);
        let replaced = pairs.filter(|(old, new)| old.member.identity != new.member.identity);
        let newcomers = Vec::from_iter(replaced.map(|(_, new)| new.id));
        let out = Vec::from_iter(self.out());
        self.rotation =
            self.rotation.next_epoch(block.view, &out, &newcomers).seated(seating, &out);
    }

    /// The schedule after `block`, if it differs.
    pub(crate) fn after(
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
    pub(crate) fn with_all_leading(&self, view: u64) -> Option<Self> {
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
