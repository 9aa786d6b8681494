//! A connection between a mirror and one incarnation of its replica.
//!
//! Both ends name their cluster and protocol. The replica adds its identity and a sealed roster, since
//! a mirror cannot know them beforehand. Then comes the handshake of the links between sites, in which
//! each proves its key, and all that follows is encrypted.

use anyhow::{Context as _, Result};
use borsh::BorshDeserialize;
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{
    ChaCha20Poly1305,
    ed25519::{PrivateKey, PublicKey},
};
use commonware_runtime::{Sink, Stream};
use commonware_stream::{SakeCups, Upgrader, cups, sake};
use ed25519_dalek::SigningKey;
use septet_follower::{
    runtime::{Runtime, within},
    sync,
};
use septet_ledger::{Cluster, Greeting, RosterProof};
use septet_protocol::Identity;
use std::{net::SocketAddr, time::Duration};

/// The fences of a view are the only thing that is not sent in pieces.
const MAX_MESSAGE_BYTES: u32 = 64 << 20;
const MAX_INTRODUCTION_BYTES: usize = 64 << 10;
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(3);

pub type Sender<O> = cups::Sender<ChaCha20Poly1305, O>;
pub type Receiver<I> = cups::Receiver<ChaCha20Poly1305, I>;

/// Where `incarnation` listens for mirrors, if `first` is the first of its site's two ports for that.
pub fn feed_address(first: SocketAddr, incarnation: u64) -> SocketAddr {
    (first.ip(), first.port().saturating_add((incarnation % 2) as u16)).into()
}

/// Makes links under one key.
#[derive(Clone)]
pub struct Handshake(SakeCups<PrivateKey, ChaCha20Poly1305>);

impl Handshake {
    /// Its timestamps are not checked, so that a wrong date cuts no mirror off.
    pub fn new(key: &SigningKey) -> Self {
        let signer = PrivateKey::decode(Copying(&key.as_bytes()[..])).expect("it has 32 bytes");
        let (any, version) = (Duration::from_millis(u64::MAX), sake::Version::V1);
        let sake = sake::Sake { signer, synchrony_bound: any, max_handshake_age: any, version };
        Self(cups::Cups::new(sake, cups::Version::V1))
    }

    /// The mirror's part. The other end has proved its identity, but the roster is unchecked.
    pub async fn call<O: Sink, I: Stream>(
        &self,
        ctx: &impl Runtime,
        cluster: &Cluster,
        (mut sink, mut stream): (O, I),
    ) -> Result<(Identity, RosterProof, Sender<O>, Receiver<I>)> {
        let exchange = async {
            let name = greet(cluster, &mut sink, &mut stream).await?;
            let (identity, roster): (Identity, _) =
                sync::receive(&mut stream, MAX_INTRODUCTION_BYTES).await?;
            let (ctx, peer) = (ctx.child("handshake"), PublicKey::decode(Copying(&identity[..]))?);
            let link = self.0.clone().dial(ctx, &name, MAX_MESSAGE_BYTES, peer, stream, sink).await;
            let (sender, receiver) = link.context("it may not admit this mirror's key")?;
            Ok((identity, roster, sender, receiver))
        };
        within(ctx, HANDSHAKE_LIMIT, exchange).await
    }

    /// The replica's part. Gives the mirror's key, which it `admits`.
    pub async fn answer<O: Sink, I: Stream>(
        &self,
        ctx: &impl Runtime,
        cluster: &Cluster,
        roster: RosterProof,
        admits: impl FnOnce(&[u8]) -> bool + Send,
        (mut sink, mut stream): (O, I),
    ) -> Result<(PublicKey, Sender<O>, Receiver<I>)> {
        let exchange = async {
            let name = greet(cluster, &mut sink, &mut stream).await?;
            let identity = Identity::try_from(self.0.public_key().as_ref())?;
            sync::send(&mut sink, &(identity, roster)).await?;
            let (ctx, admits) =
                (ctx.child("handshake"), |key: PublicKey| std::future::ready(admits(&key)));
            Ok(self.0.clone().listen(ctx, &name, MAX_MESSAGE_BYTES, admits, stream, sink).await?)
        };
        within(ctx, HANDSHAKE_LIMIT, exchange).await
    }
}

/// Gives the name to which the handshake is bound.
async fn greet(
    cluster: &Cluster,
    sink: &mut impl Sink,
    stream: &mut impl Stream,
) -> Result<Vec<u8>> {
    sync::send(sink, &cluster.greeting()).await?;
    let theirs = sync::receive::<Greeting>(stream, size_of::<Greeting>()).await;
    cluster.welcome(&theirs.context("it is not ready, or does not admit this address")?)?;
    Ok([&b"septet 1 mirror"[..], &cluster.id].concat())
}

pub async fn receive<T: BorshDeserialize>(receiver: &mut Receiver<impl Stream>) -> Result<T> {
    let message = commonware_stream::Receiver::recv(receiver).await?;
    Ok(borsh::from_slice(message.coalesce().as_ref())?)
}

/// Sends encoded messages, in one write.
pub async fn send(sender: &mut Sender<impl Sink>, messages: Vec<bytes::Bytes>) -> Result<()> {
    Ok(commonware_stream::Sender::send_many(sender, messages).await?)
}
