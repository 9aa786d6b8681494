//! The handshake of a link: the one part of the links that needs the date.

use crate::clock::{Clocked, Date};
use commonware_cryptography::{
    ed25519::{PrivateKey, PublicKey},
    transcript::Transcript,
};
use commonware_runtime::{Clock, Sink, Stream};
use commonware_stream::sake::{Error, Sake, Version};
use rand_core::CryptoRng;
use septet_ledger::MAX_CLOCK_SKEW_MS;
use std::time::Duration;

/// Each end signs the date, and refuses one that is far from its own.
#[derive(Clone)]
pub struct Handshake(Sake<PrivateKey>, Date);

impl Handshake {
    pub fn new(signer: PrivateKey, date: Date) -> Self {
        let skew = Duration::from_millis(MAX_CLOCK_SKEW_MS);
        let (synchrony_bound, max_handshake_age) = (skew, 2 * skew);
        Self(Sake { signer, synchrony_bound, max_handshake_age, version: Version::V1 }, date)
    }
}

impl commonware_stream::Handshake for Handshake {
    type PublicKey = PublicKey;
    type Error = Error;

    fn public_key(&self) -> PublicKey {
        self.0.public_key()
    }

    async fn dial<E: Clock + CryptoRng, I: Stream, O: Sink>(
        self,
        ctx: E,
        namespace: &[u8],
        peer: PublicKey,
        stream: &mut I,
        sink: &mut O,
    ) -> Result<Transcript, Error> {
        self.0.dial(Clocked::dated(ctx, self.1), namespace, peer, stream, sink).await
    }

    async fn listen<E: Clock + CryptoRng, I: Stream, O: Sink, B, F>(
        self,
        ctx: E,
        namespace: &[u8],
        bouncer: B,
        stream: &mut I,
        sink: &mut O,
    ) -> Result<(PublicKey, Transcript), Error>
    where
        B: FnOnce(PublicKey) -> F + Send,
        F: Future<Output = bool> + Send,
    {
        self.0.listen(Clocked::dated(ctx, self.1), namespace, bouncer, stream, sink).await
    }
}
