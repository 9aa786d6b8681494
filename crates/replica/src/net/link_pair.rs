//! Gives each link two TCP connections, so that leases and votes never wait behind blocks.
//!
//! On a long path that loses packets, one connection may carry less than the load needs, and all
//! that is written to it then waits for seconds. The *control* connection carries only the small
//! messages of [some lanes](septet_protocol::wire::Lane::is_bulk), and the *bulk* connection the others.
//!
//! Both go to the same port, and the caller's first byte says which it is. The network keeps one
//! connection for each key, so it knows a peer's bulk connection under an alias. An alias never
//! leaves this replica, and is derived from a secret, so nobody can take it for an identity.

use commonware_actor::Feedback;
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{
    Signer as _,
    ed25519::{PrivateKey, PublicKey},
};
use commonware_p2p::{BlockedSubscription, Blocker, authenticated::lookup};
use commonware_runtime::{self as runtime, Clock, Sink, Stream};
use commonware_stream::Upgrader;
use commonware_utils::sync::RwLock;
use rand_core::CryptoRng;
use std::{collections::BTreeMap, sync::Arc};

/// Never 0 or 1: a program that names no protocol takes those, and would count a newer message as a lie.
const CONTROL: u8 = 2;
const BULK: u8 = 3;

/// The keys under which the network knows the peers' bulk connections.
pub struct Aliases {
    secret: [u8; 32],
    /// By the peer's own key.
    known: RwLock<BTreeMap<PublicKey, PublicKey>>,
}

impl Aliases {
    pub fn new(rng: &mut impl CryptoRng) -> Arc<Self> {
        let mut secret = [0; 32];
        rng.fill_bytes(&mut secret);
        Arc::new(Self { secret, known: RwLock::default() })
    }

    /// Gives each of `peers` its alias, which is always the same, and forgets all others.
    pub fn assign(&self, peers: impl Iterator<Item = PublicKey>) {
        let derive = |peer: &PublicKey| {
            let seed = blake3::keyed_hash(&self.secret, peer);
            let key = PrivateKey::decode(Copying(&seed.as_bytes()[..]));
            key.expect("any 32 bytes are a private key").public_key()
        };
        *self.known.write() = peers.map(|peer| (peer.clone(), derive(&peer))).collect();
    }

    pub fn of(&self, peer: &PublicKey) -> Option<PublicKey> {
        self.known.read().get(peer).cloned()
    }

    /// The peer whose connection the network knows as `key`.
    pub fn peer(&self, key: &PublicKey) -> PublicKey {
        let known = self.known.read();
        known.iter().find(|(_, alias)| *alias == key).map_or(key, |(peer, _)| peer).clone()
    }
}

/// Cuts a peer off for a while. A peer can send any lane on either connection, so both must go.
#[derive(Clone)]
pub struct LinkBlocker(pub lookup::Oracle<PublicKey>, pub Arc<Aliases>);

impl Blocker for LinkBlocker {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        if let Some(bulk) = self.1.of(&peer) {
            self.0.block(bulk);
        }
        self.0.block(peer)
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        self.0.blocked()
    }
}

/// Makes either connection of a link as `U` does.
#[derive(Clone)]
pub struct Paired<U>(pub U, pub Arc<Aliases>);

#[derive(Debug, thiserror::Error)]
pub enum Error<E> {
    #[error(transparent)]
    Handshake(E),
    #[error("the connection ended before its first byte")]
    Closed(#[from] runtime::Error),
    #[error("the connection is of no known kind, or of no known peer")]
    Unknown,
}

/// The handshake covers the first byte, so that nobody on the path can change it.
fn namespace_of(namespace: &[u8], kind: u8) -> Vec<u8> {
    [namespace, &[kind]].concat()
}

impl<U: Upgrader<PublicKey = PublicKey>> Upgrader for Paired<U> {
    const MAX_SIZE: u32 = U::MAX_SIZE;

    type PublicKey = PublicKey;
    type Error = Error<U::Error>;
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
        key: PublicKey,
        stream: I,
        mut sink: O,
    ) -> Result<(Self::Sender<I, O>, Self::Receiver<I, O>), Self::Error> {
        let peer = self.1.peer(&key);
        let kind = if peer == key { CONTROL } else { BULK };
        sink.send(vec![kind]).await?;
        let namespace = namespace_of(namespace, kind);
        self.0.dial(ctx, &namespace, max_bytes, peer, stream, sink).await.map_err(Error::Handshake)
    }

    async fn listen<C: Clock + CryptoRng, I: Stream, O: Sink, B, F>(
        self,
        ctx: C,
        namespace: &[u8],
        max_bytes: u32,
        bouncer: B,
        mut stream: I,
        sink: O,
    ) -> Result<(PublicKey, Self::Sender<I, O>, Self::Receiver<I, O>), Self::Error>
    where
        B: FnOnce(PublicKey) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        let Self(inner, aliases) = self;
        let kind = stream.recv(1).await?.coalesce().as_ref()[0];
        let key_of = |peer: PublicKey| match kind {
            CONTROL => Some(peer),
            BULK => aliases.of(&peer),
            _ => None,
        };
        let bouncer = |peer| {
            let verdict = key_of(peer).map(bouncer);
            async move { futures::future::OptionFuture::from(verdict).await == Some(true) }
        };
        let namespace = namespace_of(namespace, kind);
        let link = inner.listen(ctx, &namespace, max_bytes, bouncer, stream, sink).await;
        let (peer, sender, receiver) = link.map_err(Error::Handshake)?;
        Ok((key_of(peer).ok_or(Error::Unknown)?, sender, receiver))
    }
}
