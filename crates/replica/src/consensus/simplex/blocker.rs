//! Cuts a peer off only when the engine keeps accusing it.
//!
//! Simplex accuses a view's leader whose vote differs from the block that was notarized. Around a
//! change of leaders two honest replicas can disagree on who that is, and the accused is then honest.
//! Its link carries leases and signatures too, so cutting it would count as a third fault. Such
//! mistakes happen once in a view at most. Invalid signatures are worth cutting off only in a flood.

use commonware_actor::Feedback;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{BlockedSubscription, Blocker};
use commonware_utils::sync::Mutex;
use septet_follower::Node;
use std::{collections::BTreeMap, sync::Arc};

/// A site leads fewer views than this in a second, even as a substitute.
const TOLERATED_PER_S: u32 = 32;

#[derive(Clone)]
pub struct TolerantBlocker<B> {
    inner: B,
    node: Arc<Node>,
    /// For each peer: a second of the uptime, and the accusations in it.
    counts: Arc<Mutex<BTreeMap<PublicKey, (u64, u32)>>>,
}

impl<B> TolerantBlocker<B> {
    pub fn new(inner: B, node: Arc<Node>) -> Self {
        Self { inner, node, counts: Arc::default() }
    }
}

impl<B: Blocker<PublicKey = PublicKey>> Blocker for TolerantBlocker<B> {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        let (now_s, mut counts) = (self.node.meter.now().as_secs(), self.counts.lock());
        let (second, count) = counts.entry(peer.clone()).or_default();
        *count = if std::mem::replace(second, now_s) == now_s { *count + 1 } else { 1 };
        if *count > TOLERATED_PER_S { self.inner.block(peer) } else { Feedback::Ok }
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        self.inner.blocked()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::directory::public_key;

    #[derive(Clone, Default)]
    struct Cuts(Arc<Mutex<Vec<PublicKey>>>);

    impl Blocker for Cuts {
        type PublicKey = PublicKey;

        fn block(&mut self, peer: PublicKey) -> Feedback {
            self.0.lock().push(peer);
            Feedback::Ok
        }

        fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
            unreachable!("the test does not subscribe")
        }
    }

    #[test]
    fn only_a_flood_of_accusations_cuts_a_link() {
        let (cuts, replica) = (Cuts::default(), crate::Replica::for_test(0));
        let peers = replica.chain.head.get().affairs.roster.identities();
        let [mistaken, flooding] = [0, 1].map(|index| public_key(&peers[index]));
        let mut blocker = TolerantBlocker::new(cuts.clone(), replica.node.clone());
        for (peer, times) in [(&mistaken, TOLERATED_PER_S), (&flooding, TOLERATED_PER_S + 1)] {
            (0..times).for_each(|_| _ = blocker.block(peer.clone()));
        }
        assert_eq!(*cuts.0.lock(), [flooding]);
    }
}
