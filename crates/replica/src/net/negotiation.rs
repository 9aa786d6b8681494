//! Has both ends of a link say which [`Protocols`] they speak.
//!
//! That is each end's first message, so it is authenticated, and nobody on the path can force an
//! older protocol on them. Neither end waits for the other's, which would cost a round trip. A link
//! without a common protocol is closed before anything else is read from it, and nobody is blamed.

use commonware_runtime::{Clock, IoBufs, Sink, Stream};
use commonware_stream::{Receiver, Sender, Upgrader};
use rand_core::CryptoRng;
use septet_ledger::{OtherRelease, Protocols};

/// Makes links as `U` does, for a site that speaks these protocols.
#[derive(Clone)]
pub struct Negotiating<U>(pub U, pub Protocols);

pub struct Reader<R> {
    inner: R,
    /// This site's protocols, until the peer has named its own.
    offered: Option<Protocols>,
}

#[derive(Debug, thiserror::Error)]
pub enum Error<E> {
    #[error(transparent)]
    Link(E),
    #[error("the peer has not said which protocols it speaks")]
    Malformed(#[from] std::io::Error),
    #[error(transparent)]
    OtherRelease(#[from] OtherRelease),
}

impl<R: Receiver> Receiver for Reader<R> {
    type Error = Error<R::Error>;

    async fn recv(&mut self) -> Result<IoBufs, Self::Error> {
        if let Some(ours) = self.offered {
            let first = self.inner.recv().await.map_err(Error::Link)?;
            ours.agree(borsh::from_slice(first.coalesce().as_ref())?)?;
            self.offered = None;
        }
        self.inner.recv().await.map_err(Error::Link)
    }
}

async fn offer<R>(ours: Protocols, sender: &mut impl Sender, inner: R) -> Reader<R> {
    // If the connection has failed, so does its next use.
    let _ = sender.send(borsh::to_vec(&ours).expect("a vector takes any input")).await;
    Reader { inner, offered: Some(ours) }
}

impl<U: Upgrader<PublicKey: Send>> Upgrader for Negotiating<U> {
    const MAX_SIZE: u32 = U::MAX_SIZE;

    type PublicKey = U::PublicKey;
    type Error = U::Error;
    type Sender<I: Stream, O: Sink> = U::Sender<I, O>;
    type Receiver<I: Stream, O: Sink> = Reader<U::Receiver<I, O>>;

    fn public_key(&self) -> U::PublicKey {
        self.0.public_key()
    }

    async fn dial<C: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        ctx: C,
        namespace: &[u8],
        max_bytes: u32,
        peer: U::PublicKey,
        stream: I,
        sink: O,
    ) -> Result<(Self::Sender<I, O>, Self::Receiver<I, O>), U::Error> {
        let mut link = self.0.dial(ctx, namespace, max_bytes, peer, stream, sink).await?;
        let reader = offer(self.1, &mut link.0, link.1).await;
        Ok((link.0, reader))
    }

    async fn listen<C: Clock + CryptoRng, I: Stream, O: Sink, B, F>(
        self,
        ctx: C,
        namespace: &[u8],
        max_bytes: u32,
        bouncer: B,
        stream: I,
        sink: O,
    ) -> Result<(U::PublicKey, Self::Sender<I, O>, Self::Receiver<I, O>), U::Error>
    where
        B: FnOnce(U::PublicKey) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        let link = self.0.listen(ctx, namespace, max_bytes, bouncer, stream, sink);
        let (peer, mut sender, receiver) = link.await?;
        let reader = offer(self.1, &mut sender, receiver).await;
        Ok((peer, sender, reader))
    }
}
