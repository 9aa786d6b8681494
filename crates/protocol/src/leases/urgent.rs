//! Asks and grants between two renewals, for a holder whose queries wait for each grant.
//!
//! Such a grant has no length. It promises nothing, so no rate of asks can hold up a release.

use super::{Leases, Message};
use crate::{Identity, Peer};
use std::time::Duration;

/// A holder asks at most this often. A query waits half of that on average.
pub const URGENT_ASK_PERIOD: Duration = Duration::from_millis(8);
/// A grantor allows for asks that close up on the way. It leaves the others to its next renewal.
const GRANT_GAP: Duration = Duration::from_millis(2);

impl Leases {
    /// Asks the `linked` peers for grants that cover the queries that have arrived by `now`.
    pub fn ask_at_once(&mut self, linked: impl IntoIterator<Item = Identity>, now: Duration) {
        if !self.is_asking || self.is_cut_off() {
            return;
        }
        let ask = Message { ask: Some(now.as_micros() as u64), is_urgent: true, ..self.status() };
        let peers = linked.into_iter().filter(|peer| *peer != self.me.identity);
        self.outbox.extend(peers.map(|peer| (Some(peer), ask.clone())));
        self.receive(self.me, ask, now);
    }

    pub(super) fn grant_at_once(&mut self, to: Peer, now: Duration) {
        let (floor, status, may_grant) = (self.fenced(), self.status(), self.may_grant(now));
        let peer = self.peers.get_mut(&to.identity);
        let Some(peer) = peer.filter(|it| may_grant && it.urgent_at <= now) else { return };
        peer.urgent_at = now + GRANT_GAP;
        let grant = peer.given.grant(floor, &self.early, Duration::ZERO, now);
        let message = Message { grant, ..status };
        match to.identity == self.me.identity {
            true => self.receive(to, message, now),
            false => self.outbox.push((Some(to.identity), message)),
        }
    }
}
