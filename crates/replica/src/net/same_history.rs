//! Completes a link only once its peer has shown that it holds this replica's history.
//!
//! A cluster that is rolled back goes on with the same keys, so the certificates and lease requests of
//! the lost history are genuine in the new one. One such certificate would stop the log for good.
//!
//! Rule: a replica that may have been restored neither reads from nor writes to a peer in force until
//! that has [answered its mark](crate::vote_gate::fitness) with no seal of another history. Of two
//! processes with different histories, at least one was started or restored after they last agreed.
//! A site from before the fork agrees with both, and `consensus/horizon.rs` keeps it from joining them.

use super::Net;
use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::{Clock, Sink, Stream};
use commonware_stream::Upgrader;
use rand_core::CryptoRng;
use septet_protocol::Identity;
use std::sync::Arc;

/// Makes links as `U` does. The wait counts against the time limit of a handshake.
#[derive(Clone)]
pub struct SameHistory<U>(pub U, pub Arc<Net>);

/// A candidate is not waited for. It may be on a new machine, which is asked for no mark.
async fn wait_for(net: &Net, peer: &PublicKey) {
    let identity = Identity::try_from(&peer[..]).expect("an Ed25519 key has 32 bytes");
    let roster = net.chain.head.with(|head| head.affairs.roster.clone());
    if let Some(card) = roster.sites.iter().find(|card| card.member.identity == identity) {
        net.peers.until_same_history(card.id).await;
    }
}

impl<U: Upgrader<PublicKey = PublicKey>> Upgrader for SameHistory<U> {
    const MAX_SIZE: u32 = U::MAX_SIZE;

    type PublicKey = PublicKey;
    type Error = U::Error;
    type Sender<I: Stream, O: Sink> = U::Sender<I, O>;
    type Receiver<I: Stream, O: Sink> = U::Receiver<I, O>;

    fn public_key(&self) -> PublicKey {
        self.0.public_key()
    }

    async fn dial<C: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        ctx: C,
        namespace: &[u8],
        max_bytes: u32,
        peer: PublicKey,
        stream: I,
        sink: O,
    ) -> Result<(Self::Sender<I, O>, Self::Receiver<I, O>), U::Error> {
        let link = self.0.dial(ctx, namespace, max_bytes, peer.clone(), stream, sink).await?;
        wait_for(&self.1, &peer).await;
        Ok(link)
    }

    async fn listen<C: Clock + CryptoRng, I: Stream, O: Sink, B, F>(
        self,
        ctx: C,
        namespace: &[u8],
        max_bytes: u32,
        bouncer: B,
        stream: I,
        sink: O,
    ) -> Result<(PublicKey, Self::Sender<I, O>, Self::Receiver<I, O>), U::Error>
    where
        B: FnOnce(PublicKey) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        let link = self.0.listen(ctx, namespace, max_bytes, bouncer, stream, sink).await?;
        wait_for(&self.1, &link.0).await;
        Ok(link)
    }
}
