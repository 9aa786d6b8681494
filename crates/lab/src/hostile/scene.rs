//! What every behaviour has to work with.

use super::{Plan, StolenKey, letter::encode, lock};
use borsh::BorshSerialize;
use bytes::Bytes;
use septet_ledger::{Block, BlockLimits, Capacity, Notice, Site, Statement};
use septet_protocol::{
    Peer,
    wire::{Gossip, Lane},
};
use septet_replica::Inside;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Deref,
    sync::{Arc, Mutex},
    time::{Duration, UNIX_EPOCH},
};

/// The replica from within, and who its accomplices are.
pub struct Scene {
    inside: Arc<Inside>,
    gang: BTreeSet<Site>,
    registrar: Option<Arc<StolenKey>>,
    deeds: Mutex<BTreeMap<&'static str, u64>>,
}

impl Deref for Scene {
    type Target = Inside;

    fn deref(&self) -> &Inside {
        &self.inside
    }
}

impl Scene {
    pub fn new(inside: Arc<Inside>, plan: &Plan, registrar: Option<Arc<StolenKey>>) -> Self {
        Self { inside, gang: plan.gang(), registrar, deeds: Mutex::default() }
    }

    /// Leaves word in the log that an attack has taken place.
    pub fn did(&self, deed: &'static str) {
        let mut deeds = lock(&self.deeds);
        let times = deeds.entry(deed).or_default();
        *times += 1;
        if times.is_power_of_two() {
            tracing::info!(times = *times, "attack: {deed}");
        }
    }

    pub fn is_hostile(&self, site: Site) -> bool {
        self.gang.contains(&site)
    }

    /// The registrar's key, if the gang has one.
    pub fn registrar(&self) -> Option<&StolenKey> {
        self.registrar.as_deref()
    }

    /// How much voters let a block hold.
    pub fn capacity(&self) -> Capacity {
        self.head().1.capacity(self.cluster())
    }

    /// Adds `updates` to `block` for as long as voters would accept it. Gives how many it added.
    pub fn add_legally(&self, block: &mut Block, updates: impl Iterator<Item = Bytes>) -> usize {
        let mut limits = BlockLimits::at(block.time_ms).within(self.capacity());
        let before = block.updates.len();
        let mut fits = |update: &Bytes| limits.add_bytes(update, &self.cluster().origin).is_ok();
        block.updates.retain(&mut fits);
        block.updates.extend(updates.take_while(fits));
        block.updates.len().saturating_sub(before)
    }

    /// The replicas in force, by site.
    pub fn members(&self) -> Vec<Peer> {
        let roster = self.head().1.roster;
        let cards = roster.sites.iter();
        cards.map(|card| Peer { site: card.id, identity: card.member.identity }).collect()
    }

    /// The honest replicas in force, by site.
    pub fn victims(&self) -> Vec<Peer> {
        self.members().into_iter().filter(|peer| !self.is_hostile(peer.site)).collect()
    }

    /// One of the leader of the last finalized view, if that is honest.
    pub fn complaint(&self) -> Option<Gossip> {
        let ((progress, affairs), view) = (self.head(), self.finalized_view().max(1));
        let term = (progress.epoch, affairs.terms().start(view));
        (!self.is_hostile(affairs.schedule.leader(view))).then_some(Gossip::Complaint(term))
    }

    /// How few honest sites make a quorum with the gang.
    pub fn honest_needed(&self) -> usize {
        self.cluster().quorum().saturating_sub(self.gang.len())
    }

    /// Whether `site` is one of as few honest sites as make a quorum with the gang.
    pub fn is_favoured(&self, site: Site) -> bool {
        let needed = self.honest_needed();
        self.is_hostile(site) || self.victims().iter().take(needed).any(|peer| peer.site == site)
    }

    pub fn tell_victims(&self, lane: Lane, message: &impl BorshSerialize) {
        let bytes = encode(message);
        self.victims().into_iter().for_each(|victim| self.send(lane, victim, bytes.clone()));
    }

    /// Signed with this replica's identity, in the name of `site`.
    pub fn notice(&self, site: Site, statement: Statement) -> Notice {
        Notice::sign(&self.cluster().id, site, statement, self.key())
    }

    pub fn unix_time(&self) -> Duration {
        self.now().duration_since(UNIX_EPOCH).unwrap_or_default()
    }
}
