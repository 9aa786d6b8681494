//! Tells Simplex who leads each view, as the log's [`septet_ledger::Schedule`] says.
//!
//! Seats are fixed for an epoch. The turns of an epoch that began at an old level can change within it,
//! so a replica that lags may take the wrong site for a leader there. That costs its vote.
//! Simplex is safe whoever proposes, but [may accuse](super::simplex::TolerantBlocker) that site.

use crate::votes::Scheme;
use commonware_consensus::{
    simplex::elector,
    types::{Participant, Round, TermLength, ViewDelta},
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::{ordered::Set, sync::Mutex};
use septet_follower::{Head, runtime::Reader};
use septet_ledger::{Affairs, Schedule, Site, SiteCard, Terms};
use septet_protocol::Peer;
use std::{num::NonZeroU32, sync::Arc, time::Duration};

/// It never fires. Simplex demands that it exceeds [its other timeouts](super::simplex).
const STALL_TIMEOUT: Duration = Duration::from_secs(80 * 365 * 86_400);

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

    /// The newest that is known of this epoch.
    pub fn schedule(&self) -> Arc<Schedule> {
        let newest = self.head.with(|head| {
            (head.progress.epoch == self.epoch).then(|| head.affairs.schedule.clone())
        });
        let mut schedule = self.schedule.lock();
        *schedule = newest.unwrap_or_else(|| schedule.clone());
        schedule.clone()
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
        self.members[usize::from(self.schedule().leader(view)) - 1]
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
        let Terms { length, window } = self.schedule().terms();
        match u32::try_from(length).ok().and_then(NonZeroU32::new).filter(|it| it.get() > 1) {
            Some(length) => elector::Terms::stable(
                TermLength::new(length),
                STALL_TIMEOUT,
                ViewDelta::new(window),
            ),
            None => elector::Terms::rotating(),
        }
    }

    fn elect(&self, round: Round, (): ()) -> Participant {
        self.member(round.view().get()).1
    }
}
