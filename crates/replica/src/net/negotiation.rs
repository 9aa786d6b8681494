//! Has both ends of a link say which [`Protocols`] they speak.
//!
//! That is each end's first message, so it is authenticated, and nobody on the path can force an
//! older protocol on them. Neither end waits for the other's, which would cost a round trip. A link
//! without a common protocol is closed before anything else is read from it, and nobody is blamed.

use super::layer::Layer;
use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::IoBufs;
use commonware_stream::{Receiver, Sender};
use septet_ledger::{OtherRelease, Protocols};

/// For a site that speaks these protocols.
#[derive(Clone)]
pub struct Negotiating(pub Protocols);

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

impl Layer for Negotiating {
    type Reader<R: Receiver> = Reader<R>;

    async fn open<S: Sender, R: Receiver>(
        self,
        _: &PublicKey,
        sender: &mut S,
        inner: R,
    ) -> Reader<R> {
        // If the connection has failed, so does its next use.
        let _ = sender.send(borsh::to_vec(&self.0).expect("a vector takes any input")).await;
        Reader { inner, offered: Some(self.0) }
    }
}
