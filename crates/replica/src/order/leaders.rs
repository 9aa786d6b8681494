//! Whose turn it is: the sites in order, without those that the log has put out.

use super::Scheme;
use commonware_consensus::{
    simplex::elector,
    types::{Participant, Round},
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::ordered::Set;
use septet_ledger::{Affairs, Site};
use std::sync::Arc;

/// The leaders of one epoch, each with its place among Simplex's participants.
#[derive(Clone)]
pub struct Leaders(Arc<[(Site, Participant)]>);

impl Leaders {
    pub fn new(affairs: &Affairs, participants: &Set<PublicKey>) -> Self {
        let leading = affairs
            .roster
            .sites
            .iter()
            .filter(|card| affairs.schedule.out().all(|out| out != card.id));
        let place = |identity: &[u8; 32]| {
            let place = participants.iter().position(|key| key[..] == identity[..]);
            Participant::new(place.expect("the participants are the roster") as u32)
        };
        Self(leading.map(|card| (card.id, place(&card.member.identity))).collect())
    }

    pub fn of(&self, round: Round) -> Site {
        self.turn(round).0
    }

    fn turn(&self, round: Round) -> (Site, Participant) {
        let turn = round.view().get().wrapping_add(round.epoch().get());
        self.0[(turn % self.0.len() as u64) as usize]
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
        self.turn(round).1
    }
}
