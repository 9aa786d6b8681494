//! Tells Simplex who leads each view, as the log's [`septet_ledger::Schedule`] says.
//!
//! The log gives two laps' notice of a change, so all replicas that keep up make it in the same
//! view. One that lags takes the wrong site for the leader of some views. That costs its vote in
//! them, and is no danger: Simplex is safe whoever proposes.

use super::Scheme;
use crate::{Peer, shared::Shared};
use commonware_consensus::{
    simplex::elector,
    types::{Participant, Round},
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::ordered::Set;
use septet_ledger::{Affairs, Schedule, SiteCard};
use std::sync::Arc;

/// The leaders of one epoch.
#[derive(Clone)]
pub struct Leaders {
    shared: Arc<Shared>,
    epoch: u64,
    /// Stands in for the log's once the log has left the epoch.
    first_schedule: Arc<Schedule>,
    /// The voters in the order of their sites, each with its place among Simplex's participants.
    members: Arc<[(Peer, Participant)]>,
}

impl Leaders {
    pub fn new(
        shared: &Arc<Shared>,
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
        Self { shared: shared.clone(), epoch, first_schedule: affairs.schedule.clone(), members }
    }

    /// The leader of `view`.
    pub fn of(&self, view: u64) -> Peer {
        self.member(view).0
    }

    /// All who vote in this epoch.
    pub fn members(&self) -> &[(Peer, Participant)] {
        &self.members
    }

    fn member(&self, view: u64) -> (Peer, Participant) {
        let site = self.shared.head.with(|head| match head.progress.epoch == self.epoch {
            true => head.affairs.schedule.leader(view),
            false => self.first_schedule.leader(view),
        });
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
