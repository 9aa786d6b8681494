//! Has both ends of a link say which [`Protocol`] they speak.
//!
//! That is each end's first message. Neither end waits for the other's, which would cost a round trip.
//! A link to another release is closed before anything else is read from it, and nobody is blamed.

use super::layer::Layer;
use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::IoBufs;
use commonware_stream::{Receiver, Sender};
use septet_ledger::{OtherRelease, Protocol};

/// For a site that speaks this protocol.
#[derive(Clone)]
pub struct SameProtocol(pub Protocol);

pub struct Reader<R> {
    inner: R,
    /// This site's protocol, until the peer has named its own.
    ours: Option<Protocol>,
}

#[derive(Debug, thiserror::Error)]
pub enum Error<E> {
    #[error(transparent)]
    Link(E),
    #[error("the peer has not said which protocol it speaks")]
    Malformed(#[from] std::array::TryFromSliceError),
    #[error(transparent)]
    OtherRelease(#[from] OtherRelease),
}

impl<R: Receiver> Receiver for Reader<R> {
    type Error = Error<R::Error>;

    async fn recv(&mut self) -> Result<IoBufs, Self::Error> {
        if let Some(ours) = self.ours {
            let first = self.inner.recv().await.map_err(Error::Link)?;
            ours.expect_of(first.coalesce().as_ref().try_into()?)?;
            self.ours = None;
        }
        self.inner.recv().await.map_err(Error::Link)
    }
}

impl Layer for SameProtocol {
    type Reader<R: Receiver> = Reader<R>;

    async fn open<S: Sender, R: Receiver>(
        self,
        _: &PublicKey,
        sender: &mut S,
        inner: R,
    ) -> Reader<R> {
        // If the connection has failed, so does its next use.
        let _ = sender.send(self.0.to_bytes().to_vec()).await;
        Reader { inner, ours: Some(self.0) }
    }
}
