//! Whose turn it is: the log says who leads in an epoch, and in what order.

use super::Scheme;
use crate::Peer;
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
pub struct Leaders(Arc<[(Peer, Participant)]>);

impl Leaders {
    pub fn new(affairs: &Affairs, participants: &Set<PublicKey>) -> Self {
        let leading = affairs.schedule.leaders(&affairs.roster).into_iter();
        let leading = leading.filter_map(|site| affairs.roster.card(site));
        let place = |identity: &[u8; 32]| {
            let place = participants.iter().position(|key| key[..] == identity[..]);
            Participant::new(place.expect("the participants are the roster") as u32)
        };
        Self(
            leading
                .map(|card| {
                    (
                        Peer { site: card.id, identity: card.member.identity },
                        place(&card.member.identity),
                    )
                })
                .collect(),
        )
    }

    pub fn of(&self, round: Round) -> Site {
        self.peer(round).site
    }

    pub fn peer(&self, round: Round) -> Peer {
        self.turn(round).0
    }

    fn turn(&self, round: Round) -> (Peer, Participant) {
        let turn = round.view().get().wrapping_sub(1);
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
