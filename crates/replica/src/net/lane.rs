//! The ends of a lane, in the form in which Simplex takes them.

use super::{
    directory::{Directory, identity_of},
    inbox::Inbox,
    outgoing::{Departure, Urgency},
};
use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{
    BlockedSubscription, Blocker, CheckedSender, LimitedSender, Message, Receiver, Recipients,
    utils::mux,
};
use commonware_runtime::{IoBuf, IoBufs};
use commonware_utils::NZUsize;
use septet_protocol::{Identity, timetable::Errand, wire::Lane};
use std::{
    collections::BTreeMap, convert::Infallible, fmt, num::NonZeroUsize, sync::Arc, time::SystemTime,
};

/// So many messages of one lane may wait for an engine.
const CAPACITY: NonZeroUsize = NZUsize!(8192);

/// Messages of a later epoch that one peer may send in one lane of Simplex. Nobody reads them until
/// that epoch begins, and then all are verified before any vote. An honest peer is a few views ahead,
/// or else does not need this replica, which then catches up from a later certificate.
const MAX_EARLY: u32 = 32;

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

#[derive(Clone)]
pub struct Sending {
    pub(super) directory: Arc<Directory>,
    pub(super) lane: Lane,
}

impl LimitedSender for Sending {
    type PublicKey = PublicKey;
    type Checked<'a> = Addressed<'a>;

    fn check(&mut self, to: Recipients<PublicKey>) -> Result<Addressed<'_>, SystemTime> {
        let keys = match to {
            Recipients::One(key) => Some(vec![key]),
            Recipients::Some(keys) => Some(keys),
            Recipients::All => None,
        };
        Ok(Addressed(self, keys))
    }
}

/// To those peers, or to all.
pub struct Addressed<'a>(&'a Sending, Option<Vec<PublicKey>>);

impl CheckedSender for Addressed<'_> {
    type PublicKey = PublicKey;

    /// The engine asks only whether a request to one peer has left.
    fn recipients(&self) -> Vec<PublicKey> {
        self.1.clone().unwrap_or_default()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
        let (Self(Sending { directory, lane }, keys), message) = (self, message.into());
        if *lane == Lane::Votes {
            directory.net.hooks.vote(&message);
        }
        let message = message.coalesce();
        let departure = departure_of(*lane, &message, keys.is_none());
        let message = (*lane, Bytes::from(message));
        let to = keys.iter().flatten().map(|key| Some(identity_of(key)));
        let to = to.chain(keys.is_none().then_some(None));
        directory.send(departure, to.map(|to| (to, message.clone())));
        Unreliable::new(Feedback::Ok)
    }
}

/// What is not `for_all` is a repetition or an answer, and so late already.
fn departure_of(lane: Lane, message: &IoBuf, for_all: bool) -> Departure {
    // Simplex begins each vote and certificate with its kind.
    const NOTARIZE: Option<u8> = Some(0);
    const FINALIZE: Option<u8> = Some(2);
    let body = mux::parse(message.clone()).ok().filter(|_| for_all);
    match (lane, body.and_then(|(_, it)| it.as_ref().first().copied())) {
        (Lane::Votes, NOTARIZE) => Urgency::Now.or_in_time_for(Errand::Notarize),
        (Lane::Votes, FINALIZE) => Urgency::Now.or_in_time_for(Errand::Finalize),
        // A peer needs a certificate only if it has missed a vote. It goes with what follows from it.
        (Lane::Certificates, NOTARIZE) => Urgency::Soon.or_in_time_for(Errand::Finalize),
        (Lane::Certificates, FINALIZE) => Urgency::Soon.or_in_time_for(Errand::Share),
        (Lane::Certificates, _) => Urgency::Soon.into(),
        _ => Urgency::Now.into(),
    }
}

pub struct Receiving {
    inbox: Inbox<()>,
    directory: Arc<Directory>,
    early: Early,
}

impl Receiving {
    pub(super) fn new(inbox: Inbox<()>, directory: Arc<Directory>) -> Self {
        Self { inbox, directory, early: Early::default() }
    }
}

impl Receiver for Receiving {
    type Error = Infallible;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, Infallible> {
        loop {
            let (peer, bytes) = self.inbox.recv_bytes().await;
            let (message, head) = (IoBuf::from(bytes), &self.directory.net.chain.head);
            if let Some(link) = self.directory.get(&peer.identity)
                && self.early.admits(peer.identity, &message, head.with(|it| it.progress.epoch))
            {
                return Ok((link.key.clone(), message));
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        CAPACITY
    }
}

impl fmt::Debug for Receiving {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a lane")
    }
}

/// [Cuts off](Directory::cut_off) the peers that Simplex accuses.
#[derive(Clone)]
pub struct LinkBlocker(pub(super) Arc<Directory>);

impl Blocker for LinkBlocker {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        self.0.cut_off(&identity_of(&peer));
        Feedback::Ok
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        self.0.subscribe_to_cut_off()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
