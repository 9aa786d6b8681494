//! Lets a [`Layer`] act on each link once its handshake has ended, whichever end has dialled.

use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::{Clock, Sink, Stream};
use commonware_stream::{Receiver, Sender, Upgrader};
use rand_core::CryptoRng;

pub trait Layer: Clone + Send + Sync + 'static {
    type Reader<R: Receiver>: Receiver;

    /// Gives the link's reading end. A wait counts against the time limit of the handshake.
    fn open<S: Sender, R: Receiver>(
        self,
        peer: &PublicKey,
        sender: &mut S,
        receiver: R,
    ) -> impl Future<Output = Self::Reader<R>> + Send;
}

/// Makes links as `U` does, and has `L` open them.
#[derive(Clone)]
pub struct Layered<U, L>(pub U, pub L);

impl<U: Upgrader<PublicKey = PublicKey>, L: Layer> Upgrader for Layered<U, L> {
    const MAX_SIZE: u32 = U::MAX_SIZE;

    type PublicKey = PublicKey;
    type Error = U::Error;
    type Sender<I: Stream, O: Sink> = U::Sender<I, O>;
    type Receiver<I: Stream, O: Sink> = L::Reader<U::Receiver<I, O>>;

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
        let (mut sender, receiver) =
            self.0.dial(ctx, namespace, max_bytes, peer.clone(), stream, sink).await?;
        let reader = self.1.open(&peer, &mut sender, receiver).await;
        Ok((sender, reader))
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
        let (peer, mut sender, receiver) =
            self.0.listen(ctx, namespace, max_bytes, bouncer, stream, sink).await?;
        let reader = self.1.open(&peer, &mut sender, receiver).await;
        Ok((peer, sender, reader))
    }
}
