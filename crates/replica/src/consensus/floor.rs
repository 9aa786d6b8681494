//! Keeps a replica that starts from voting in a view that a peer knows to be decided.
//!
//! Rule: an engine starts from the newest genuine finalization that any peer has shown. A disk can
//! go back by too little for a [mark](crate::fitness) to show it. If a quorum's disks have, they then
//! go on from the blocks that they have forgotten, and cannot finalize others in their place.

use super::{Scheme, StoredVotes};
use crate::Runtime;
use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use commonware_consensus::{
    Epochable, Viewable,
    simplex::{
        Floor,
        types::{self, Artifact},
    },
};
use commonware_cryptography::sha256::Digest;
use commonware_parallel::Sequential;
use commonware_utils::sync::Mutex;
use rand_core::CryptoRng;
use septet_ledger::Progress;
use std::{cmp::Reverse, collections::BTreeMap};

type Finalization = types::Finalization<Scheme, Digest>;

/// The block that ends an epoch may have no seal yet when the next epoch has begun.
const EPOCHS: usize = 2;

/// What a replica and its peers tell each other of how far the log has got.
#[derive(Default)]
pub struct Finalizations {
    /// The newest that it knows, in each of the last epochs.
    own: Mutex<BTreeMap<u64, Finalization>>,
    /// They can be verified only by the roster of their epoch, which it may not have yet.
    shown: Mutex<Vec<Finalization>>,
}

impl Finalizations {
    /// Notes one that its engine has verified.
    pub fn note(&self, new: Finalization) {
        let (mut own, epoch) = (self.own.lock(), new.epoch().get());
        if own.get(&epoch).is_none_or(|old| old.view() < new.view()) {
            own.insert(epoch, new);
        }
        if own.len() > EPOCHS {
            own.pop_first();
        }
    }

    /// Notes those of its earlier runs, the last of which was in about `epoch`.
    pub async fn read(&self, ctx: &impl Runtime, epoch: u64) {
        for epoch in epoch.saturating_sub(1)..=epoch.saturating_add(1) {
            let ctx = ctx.child("recall").with_attribute("epoch", epoch);
            // A journal that cannot be read is reported when it is opened for voting.
            let Ok(votes) = StoredVotes::read(&ctx, epoch).await else { continue };
            for entry in votes.replay(ctx).await.unwrap_or_default() {
                if let Artifact::Finalization(finalization) = entry {
                    self.note(finalization);
                }
            }
        }
    }

    /// Its own, for a peer.
    pub fn show(&self) -> Vec<Bytes> {
        self.own.lock().values().map(Encode::encode).collect()
    }

    /// Keeps what a peer has shown, in a cluster of so many `sites`.
    pub fn hear(&self, theirs: Vec<Bytes>, sites: usize) {
        let decode = |bytes| Finalization::decode_cfg(bytes, &sites).ok();
        self.shown.lock().extend(theirs.into_iter().take(EPOCHS).filter_map(decode));
    }

    /// Where the engine for the epoch of `progress` starts, unless its own journal is further.
    pub fn floor(
        &self,
        rng: &mut impl CryptoRng,
        progress: &Progress,
        scheme: &Scheme,
    ) -> Floor<Scheme, Digest> {
        let mut shown = self.shown.lock().clone();
        shown.retain(|it| it.epoch().get() == progress.epoch && !it.view().is_zero());
        shown.sort_by_key(|it| Reverse(it.view()));
        let genuine = shown.into_iter().find(|it| it.verify(rng, scheme, &Sequential));
        genuine.map_or(Floor::Genesis(Digest(progress.anchor)), Floor::Finalized)
    }
}
