//! The kinds of traffic on a link, and how much of each a peer may send.
//!
//! The links count messages and not bytes, and their queues hold thousands. So a peer that sends
//! more bytes than any honest one would is cut off for a while, before its messages are queued
//! a second time or looked at.

use super::Net;
use crate::net::{
    directory::{Directory, identity_of},
    link_pair::{Aliases, LinkBlocker},
};
use bytes::{Buf, Bytes};
use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{
    Blocker, CheckedSender, LimitedSender, Message, Receiver, Recipients, authenticated::lookup,
    utils::mux,
};
use commonware_runtime::{Clock, IoBuf, IoBufs};
use septet_follower::runtime::Runtime;
use septet_protocol::{Identity, Peer, wire::Lane};
use std::{
    collections::BTreeMap,
    fmt,
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, SystemTime},
};

/// From one peer in one lane. An honest one at full load sends less than a third of it.
const MAX_BYTES_PER_S: u64 = 64 << 20;

/// Messages of a later epoch that one peer may send in one lane of Simplex. Nobody reads them until
/// that epoch begins, and then all are verified before any vote. An honest peer is a few views ahead,
/// or else does not need this replica, which then catches up from a later certificate.
const MAX_EARLY: u32 = 32;

/// Lets each peer have so much a second, and a second's worth at once.
///
/// Rule: each incarnation has its own, so that a hostile one cannot use up its successor's.
pub struct Ration {
    per_s: u64,
    /// When each peer will have paid for all that it has had.
    paid_at: BTreeMap<Identity, SystemTime>,
}

impl Ration {
    pub fn new(per_s: u64) -> Self {
        Self { per_s, paid_at: BTreeMap::new() }
    }

    /// False, and nothing is taken, if `peer` has had its ration.
    pub fn take(&mut self, peer: Peer, amount: usize, now: SystemTime) -> bool {
        const BURST: Duration = Duration::from_secs(1);
        if !self.paid_at.contains_key(&peer.identity) {
            self.paid_at.retain(|_, paid_at| *paid_at > now);
        }
        let paid_at = self.paid_at.entry(peer.identity).or_insert(now);
        *paid_at = (*paid_at).clamp(now, now + BURST * 2);
        let allowed = *paid_at <= now + BURST;
        if allowed {
            *paid_at += Duration::from_nanos(amount as u64 * 1_000_000_000 / self.per_s);
        }
        allowed
    }
}

/// Counts what each peer has sent of later epochs, since this replica's own began.
#[derive(Default)]
struct Early {
    epoch: u64,
    counts: BTreeMap<Identity, u32>,
}

impl Early {
    /// Whether to keep a message of Simplex, while this replica is in `epoch`.
    fn admits(&mut self, from: Identity, message: &IoBuf, epoch: u64) -> bool {
        if mux::parse(message.clone()).is_ok_and(|(its_epoch, _)| its_epoch <= epoch) {
            return true;
        }
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.counts.clear();
        }
        let count = self.counts.entry(from).or_default();
        *count = count.saturating_add(1);
        *count <= MAX_EARLY
    }
}

/// What both ends of a lane know.
#[derive(Clone)]
pub struct Ends {
    pub lane: Lane,
    /// Whether it sends on the bulk connections.
    pub is_bulk: bool,
    pub net: Arc<Net>,
    pub directory: Directory,
    pub aliases: Arc<Aliases>,
}

impl Ends {
    /// The connections on which this lane reaches those peers.
    pub fn connections(&self, to: Recipients<PublicKey>) -> Recipients<PublicKey> {
        let peers = match to {
            Recipients::One(peer) => vec![peer],
            Recipients::Some(peers) => peers,
            Recipients::All => {
                let directory = self.directory.read();
                let others = directory.iter().filter(|(id, _)| **id != self.net.node.identity);
                others.map(|(_, (_, key))| key.clone()).collect()
            }
        };
        Recipients::Some(match self.is_bulk {
            true => peers.iter().filter_map(|peer| self.aliases.of(peer)).collect(),
            false => peers,
        })
    }

    pub fn peer(&self, key: &PublicKey) -> Option<Peer> {
        let identity = identity_of(key);
        let site = self.directory.read().get(&identity)?.0;
        // Its link is about to be closed, but messages may be queued already.
        (!self.net.peers.is_forked_peer(site, &identity)).then_some(Peer { site, identity })
    }
}

/// The sending end of a lane.
pub struct Sending<E: Clock>(pub lookup::Sender<PublicKey, E>, pub Ends);

impl<E: Clock> Clone for Sending<E> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), self.1.clone())
    }
}

impl<E: Runtime> LimitedSender for Sending<E> {
    type PublicKey = PublicKey;
    type Checked<'a> = Checked<'a, <lookup::Sender<PublicKey, E> as LimitedSender>::Checked<'a>>;

    fn check(&mut self, to: Recipients<PublicKey>) -> Result<Self::Checked<'_>, SystemTime> {
        Ok(Checked(self.0.check(self.1.connections(to))?, &self.1))
    }
}

pub struct Checked<'a, C>(C, &'a Ends);

impl<C: CheckedSender<PublicKey = PublicKey>> CheckedSender for Checked<'_, C> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.0.recipients().iter().map(|key| self.1.aliases.peer(key)).collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let (ends, mut message): (_, IoBufs) = (self.1, message.into());
        if ends.lane == Lane::Votes {
            ends.net.hooks.vote(&message);
        }
        if !ends.net.hooks.diverts() {
            // Gossip can wait: a block or a version may hold up queries, and gossip only an update.
            return self.0.send(message, priority && ends.lane != Lane::Gossip);
        }
        let message: Bytes = message.copy_to_bytes(message.remaining());
        for to in self.recipients().iter().filter_map(|key| ends.peer(key)) {
            ends.net.hooks.divert(ends.lane, to, message.clone());
        }
        Unreliable::new(Feedback::Ok)
    }
}

/// The receiving end of a lane.
pub struct Receiving {
    receiver: lookup::Receiver<PublicKey>,
    pub ends: Ends,
    blocker: LinkBlocker,
    now: Box<dyn Fn() -> SystemTime + Send + Sync>,
    bytes: Ration,
    early: Early,
}

impl Receiving {
    pub fn new(
        clock: impl Clock,
        receiver: lookup::Receiver<PublicKey>,
        ends: Ends,
        blocker: LinkBlocker,
    ) -> Self {
        let now = Box::new(move || clock.current());
        Self {
            receiver,
            ends,
            blocker,
            now,
            bytes: Ration::new(MAX_BYTES_PER_S),
            early: Early::default(),
        }
    }

    fn has_room_for(&mut self, from: Identity, message: &IoBuf) -> bool {
        let epoch = || self.ends.net.chain.head.with(|head| head.progress.epoch);
        !matches!(self.ends.lane, Lane::Votes | Lane::Certificates | Lane::Repairs)
            || self.early.admits(from, message, epoch())
    }
}

impl Receiver for Receiving {
    type Error = <lookup::Receiver<PublicKey> as Receiver>::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, Self::Error> {
        loop {
            let (key, message) = self.receiver.recv().await?;
            let key = self.ends.aliases.peer(&key);
            let Some(peer @ Peer { site, identity }) = self.ends.peer(&key) else { continue };
            if message.len() > self.ends.lane.max_bytes() {
                self.ends.net.peers.blame(site, "an oversized message");
            } else if self.bytes.take(peer, message.len(), (self.now)()) {
                self.ends.net.node.meter.peer_bytes.inc_by(message.len() as u64);
                if !self.has_room_for(identity, &message) {
                    continue;
                }
                return Ok((key, message));
            } else {
                self.ends.net.peers.suspect(site, "a flood");
            }
            self.blocker.block(key);
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.receiver.capacity()
    }
}

impl fmt::Debug for Receiving {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.ends.lane.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_that_uses_up_its_ration_leaves_its_successor_a_whole_one() {
        let (mut ration, now) = (Ration::new(1_000), SystemTime::UNIX_EPOCH);
        let mut taken = |key| {
            let peer = Peer { site: 1, identity: [key; 32] };
            (0..100).filter(|_| ration.take(peer, 100, now)).count()
        };
        assert_eq!([taken(1), taken(2), taken(1)], [11, 11, 0]);
    }

    #[test]
    fn a_peer_can_leave_only_a_few_messages_for_the_next_epoch_and_displaces_nobodys() {
        let mut early = Early::default();
        let mut kept = |peer, its_epoch: u8, epoch| {
            let message = IoBuf::from(vec![its_epoch, 0]);
            (0..1_000).filter(|_| early.admits([peer; 32], &message, epoch)).count() as u32
        };
        assert_eq!([kept(1, 4, 3), kept(1, 5, 3), kept(2, 4, 3)], [MAX_EARLY, 0, MAX_EARLY]);
        assert_eq!([kept(1, 2, 3), kept(1, 3, 3)], [1_000, 1_000]);
        assert_eq!([kept(1, 4, 4), kept(1, 5, 4)], [1_000, MAX_EARLY]);
    }
}
