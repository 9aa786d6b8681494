//! Whose turn it is, and how much of it is left.
//!
//! The log says who leads in an epoch, and in what order. A leader's timeout runs from when it fell
//! silent, if that was before its turn, so dead ones in a row cost one timeout together. No other
//! site can make a leader silent, and so none can split the voters over an honest one's turn.

use super::{
    Scheme,
    patience::{Leap, Patience},
};
use crate::{Peer, shared::Shared};
use commonware_consensus::{
    simplex::elector,
    types::{Participant, Round},
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::ordered::Set;
use septet_ledger::{Affairs, Site, SiteCard};
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

/// The leaders of one epoch.
#[derive(Clone)]
pub struct Leaders {
    /// Each with its place among Simplex's participants.
    turns: Arc<[(Peer, Participant)]>,
    /// The latest view that has begun.
    view: Arc<AtomicU64>,
    shared: Arc<Shared>,
    patience: Arc<Patience>,
    leap: Leap,
}

impl Leaders {
    pub fn new(
        affairs: &Affairs,
        participants: &Set<PublicKey>,
        shared: &Arc<Shared>,
        patience: &Arc<Patience>,
        leap: &Leap,
    ) -> Self {
        let turn = |card: &SiteCard| {
            let peer = Peer { site: card.id, identity: card.member.identity };
            let place = participants.iter().position(|key| key[..] == peer.identity[..]);
            (peer, Participant::new(place.expect("the participants are the roster") as u32))
        };
        let leading = affairs.schedule.leaders(&affairs.roster).into_iter();
        let turns = leading.filter_map(|site| affairs.roster.card(site)).map(turn).collect();
        let (shared, patience, leap) = (shared.clone(), patience.clone(), leap.clone());
        Self { turns, view: Arc::default(), shared, patience, leap }
    }

    pub fn of(&self, round: Round) -> Site {
        self.turn(round.view().get()).0.site
    }

    /// The engine has just left `round`, and set its timeouts for the next.
    pub fn began_after(&self, round: Round) {
        self.began(round.view().get() + 1);
    }

    fn began(&self, view: u64) {
        let Peer { site, identity } = self.turn(view).0;
        if self.view.fetch_max(view, Relaxed) < view && identity != self.shared.identity {
            let used = self.patience.used_up_by(self.shared.budgets.silence(&identity));
            if !used.is_zero() {
                tracing::debug!(site, "a silent leader's turn is cut short");
                self.leap.add(used);
            }
        }
    }

    fn turn(&self, view: u64) -> (Peer, Participant) {
        self.turns[(view.wrapping_sub(1) % self.turns.len() as u64) as usize]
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
        // No report tells of the first view. Later leaders are asked for before theirs begin.
        if round.view().get() == 1 {
            self.began(1);
        }
        self.turn(round.view().get()).1
    }
}
