//! Whose turn it is, and how much of it is left.
//!
//! The log says who leads in an epoch, and in what order. One that has missed a heartbeat is not
//! waited for, so dead leaders cost less than one timeout, however many follow each other. No other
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
use commonware_runtime::Clock;
use commonware_utils::{ordered::Set, sync::Mutex};
use septet_ledger::{Affairs, Site, SiteCard};
use std::{convert::Infallible, sync::Arc};

const LOOKS_PER_HEARTBEAT: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Awaited,
    /// Its leader has proposed, or has been given up.
    Over,
}

/// The leaders of one epoch.
#[derive(Clone)]
pub struct Leaders {
    /// Each with its place among Simplex's participants.
    turns: Arc<[(Peer, Participant)]>,
    /// The latest view that has begun.
    latest: Arc<Mutex<(u64, Turn)>>,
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
        Self { turns, latest: Arc::new(Mutex::new((0, Turn::Over))), shared, patience, leap }
    }

    pub fn of(&self, round: Round) -> Site {
        self.turn(round.view().get()).0.site
    }

    /// The engine has just left `round`, and set its timeouts for the next.
    pub fn began_after(&self, round: Round) {
        self.began(round.view().get() + 1);
    }

    /// The leader of `round` has named a block, and is not needed any more.
    pub fn has_proposed(&self, round: Round) {
        let mut latest = self.latest.lock();
        *latest = (round.view().get(), Turn::Over).max(*latest);
    }

    /// Looks out for a leader that falls silent in its turn.
    pub async fn watch(&self, clock: &impl Clock) -> Infallible {
        loop {
            clock.sleep(self.shared.timing.heartbeat / LOOKS_PER_HEARTBEAT).await;
            self.look();
        }
    }

    fn began(&self, view: u64) {
        let mut latest = self.latest.lock();
        *latest = (view, Turn::Awaited).max(*latest);
        drop(latest);
        self.look();
    }

    fn look(&self) {
        let mut latest = self.latest.lock();
        let Peer { site, identity } = self.turn(latest.0).0;
        if latest.1 == Turn::Awaited
            && identity != self.shared.identity
            && self.patience.is_gone(self.shared.budgets.silence(&identity))
        {
            tracing::debug!(site, "a silent leader's turn is cut short");
            latest.1 = Turn::Over;
            self.leap.update(|leapt| *leapt += self.shared.timing.leader);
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
        // The engine sets the next leader's timeouts a flush before it reports so. A leap in
        // between would let a leader that times its silence burn the turn after its own.
        let mut latest = self.latest.lock();
        if round.view().get() > latest.0 {
            latest.1 = Turn::Over;
        }
        self.turn(round.view().get()).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::links::public_key;
    use commonware_consensus::types::{Epoch, View};
    use std::time::Duration;

    /// How far the clock leaps for a first leader that falls silent after `before`.
    fn leap_after(before: impl FnOnce(&Leaders)) -> Duration {
        let shared = Shared::for_test();
        let affairs = Affairs::at_genesis(&shared.cluster);
        let members = Set::from_iter_dedup(affairs.roster.identities().iter().map(public_key));
        let (patience, leap) = (Arc::new(Patience::new(7, shared.timing)), Leap::default());
        let leaders = Leaders::new(&affairs, &members, &shared, &patience, &leap);
        elect(&leaders, 1);
        before(&leaders);
        for view in 2..=6 {
            shared.budgets.charge(leaders.turn(view).0, 1, Duration::from_secs(1));
        }
        leaders.look();
        leap.get()
    }

    fn elect(leaders: &Leaders, view: u64) {
        elector::Elector::elect(leaders, Round::new(Epoch::new(0), View::new(view)), ());
    }

    #[test]
    fn a_leaders_silence_uses_up_no_timeout_of_the_next() {
        assert!(!leap_after(|_| {}).is_zero());
        assert!(leap_after(|leaders| elect(leaders, 2)).is_zero());
    }
}
