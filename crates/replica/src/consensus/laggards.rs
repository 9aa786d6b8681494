//! Finds the leaders that are alive but too far behind to propose in time, as with a slow disk.
//!
//! A site that leaves a view sends everyone the certificate that let it. So a sound peer has this
//! replica's certificate one delay later, and its own for that view, or a later one, is back here
//! after another. No third site can prevent that, and a peer can lie only about itself.

use crate::votes::Scheme;
use commonware_codec::Decode;
use commonware_consensus::{Viewable, simplex::types::Certificate};
use commonware_cryptography::{certificate::Verifier, ed25519::PublicKey, sha256::Digest};
use commonware_p2p::{Message, Receiver};
use commonware_utils::sync::Mutex;
use septet_protocol::Identity;
use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    num::NonZeroUsize,
    ops::Range,
    sync::Arc,
    time::Duration,
};

/// Views can be much shorter than the longest round trip.
const REMEMBERED_VIEWS: usize = 64;

/// How far this replica and its peers have got in one epoch.
#[derive(Default)]
pub struct Laggards {
    /// The last views that this replica has left, and when on its uptime.
    left: VecDeque<(u64, Duration)>,
    /// The latest view for which each peer has sent a certificate.
    certified: BTreeMap<Identity, u64>,
}

impl Laggards {
    pub fn view_ended(&mut self, view: u64, now: Duration) {
        self.left.truncate(REMEMBERED_VIEWS - 1);
        self.left.push_front((view, now));
    }

    pub fn note_certificate(&mut self, peer: Identity, view: u64) {
        let latest = self.certified.entry(peer).or_default();
        *latest = view.max(*latest);
    }

    pub fn certified(&self, peer: &Identity) -> u64 {
        self.certified.get(peer).copied().unwrap_or(0)
    }

    /// Whether `peer` has yet to leave a view that this replica left at a time within `when`.
    pub fn is_behind(&self, peer: &Identity, when: Range<Duration>) -> bool {
        let certified = self.certified(peer);
        self.left.iter().any(|(view, at)| *view > certified && when.contains(at))
    }
}

/// The engine's channel for certificates, which shows each one to the [`Laggards`] first.
pub struct Certificates<R> {
    pub inner: R,
    pub scheme: Scheme,
    pub laggards: Arc<Mutex<Laggards>>,
}

impl<R: Receiver<PublicKey = PublicKey>> Receiver for Certificates<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        let (peer, bytes) = self.inner.recv().await?;
        let limits = self.scheme.certificate_codec_config();
        let certificate = Certificate::<Scheme, Digest>::decode_cfg(bytes.clone(), &limits);
        if let (Ok(certificate), Ok(identity)) = (certificate, peer[..].try_into()) {
            self.laggards.lock().note_certificate(identity, certificate.view().get());
        }
        Ok((peer, bytes))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.inner.capacity()
    }
}

impl<R: fmt::Debug> fmt::Debug for Certificates<R> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.fmt(f)
    }
}
