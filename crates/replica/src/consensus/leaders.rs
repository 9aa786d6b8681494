//! Tells Simplex who leads each view, as the log's [`septet_ledger::Schedule`] says.
//!
//! The log usually gives two laps' notice of a change, so all replicas that keep up make it in the same
//! view. One that lags takes the wrong site for the leader of some views. That costs its vote in
//! them. Simplex is safe whoever proposes, but [may accuse](super::simplex::TolerantBlocker) that site.

use crate::votes::Scheme;
use commonware_consensus::{
    simplex::elector,
    types::{Participant, Round},
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::{ordered::Set, sync::Mutex};
use septet_follower::{Head, runtime::Reader};
use septet_ledger::{Affairs, Schedule, Site, SiteCard};
use septet_protocol::Peer;
use std::sync::Arc;

/// The leaders of one epoch.
#[derive(Clone)]
pub struct Leaders {
    head: Reader<Head>,
    epoch: u64,
    /// The newest of this epoch that was seen. The engine runs on after the log has left the epoch.
    schedule: Arc<Mutex<Arc<Schedule>>>,
    /// The voters in the order of their sites, each with its place among Simplex's participants.
    members: Arc<[(Peer, Participant)]>,
}

impl Leaders {
    pub fn new(
        head: &Reader<Head>,
        epoch: u64,
        affairs: &Affairs,
        participants: &Set<PublicKey>,
    ) -> Self {
        let member = |card: &SiteCard| {
            let peer = Peer { site: card.id, identity: card.member.identity };
            let place = participants.iter().position(|key| key[..] == peer.identity[..]);
            (peer, Participant::new(place.expect("the participants are the roster") as u32))
        };
        let members = affairs.roster.sites.iter().map(member).collect();
        Self {
            head: head.clone(),
            epoch,
            schedule: Arc::new(Mutex::new(affairs.schedule.clone())),
            members,
        }
    }

    /// The leader of `view`.
    pub fn of(&self, view: u64) -> Peer {
        self.member(view).0
    }

    /// All who vote in this epoch.
    pub fn members(&self) -> &[(Peer, Participant)] {
        &self.members
    }

    /// The site that has this place among Simplex's participants.
    pub fn site_at(&self, place: Participant) -> Option<Site> {
        self.members.iter().find(|member| member.1 == place).map(|member| member.0.site)
    }

    fn member(&self, view: u64) -> (Peer, Participant) {
        let newest = self.head.with(|head| {
            (head.progress.epoch == self.epoch).then(|| head.affairs.schedule.clone())
        });
        let mut schedule = self.schedule.lock();
        *schedule = newest.unwrap_or_else(|| schedule.clone());
        let site = schedule.leader(view);
        self.members[usize::from(site) - 1]
    }
}

impl elector::Config<Scheme> for Leaders {
    type Elector = Self;

    fn build(self, _: &Set<PublicKey>) -> Self {
        self
    }
}

impl elector::Elector<Scheme> for Leaders {
    type Mode = elector::Scheduled;

    fn terms(&self) -> elector::Terms {
        elector::Terms::rotating()
    }

    fn elect(&self, round: Round, (): ()) -> Participant {
        self.member(round.view().get()).1
    }
}
