//! A block as the stages pass it on.

use super::{Fingerprint, notice_fingerprint};
use septet_ledger::{
    Block,
    update::{Request, acknowledgment},
};
use septet_zone::trie::Hash;
use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

/// A block, with what is worked out from it once.
pub struct Held {
    pub block: Arc<Block>,
    pub digest: Hash,
    pub bytes: usize,
    /// Of its updates, in order.
    pub fingerprints: Vec<Fingerprint>,
    /// Of its notices.
    pub notices: Vec<Fingerprint>,
    /// When this replica first kept it, and when it knew it to be finalized.
    pub kept_at: OnceLock<Duration>,
    pub finalized_at: OnceLock<Duration>,
    pub(super) summary: OnceLock<Summary>,
}

/// What is kept from reading a block's updates.
pub(super) struct Summary {
    /// See [`Mempool::cost_us`](crate::mempool::Mempool::cost_us).
    pub cost_us: u32,
    /// Whether one [may be made twice](Request::may_be_made_twice).
    pub has_stock: bool,
}

impl Summary {
    pub fn of<'a>(block: &Block, updates: impl Iterator<Item = &'a Request> + Clone) -> Self {
        let costs_us = updates.clone().map(Request::cost_us);
        let cost_us = costs_us.fold(block.batch_cost_us(), u32::saturating_add);
        Self { cost_us, has_stock: updates.into_iter().any(Request::may_be_made_twice) }
    }
}

impl Held {
    pub fn new(block: Arc<Block>) -> Arc<Self> {
        let fingerprints = acknowledgment::digests(block.updates.iter());
        Self::with_fingerprints(block, fingerprints)
    }

    /// Its epoch and view.
    pub fn round(&self) -> septet_protocol::wire::Round {
        (self.block.epoch, self.block.view)
    }

    /// For a caller that has found the updates by their `fingerprints`.
    pub fn with_fingerprints(block: Arc<Block>, fingerprints: Vec<Fingerprint>) -> Arc<Self> {
        let notices = block.notices.iter().map(notice_fingerprint).collect();
        let (digest, (kept_at, finalized_at, summary)) = (block.digest(), Default::default());
        let bytes = borsh::object_length(&block).unwrap_or(Block::MAX_BYTES);
        Arc::new(Self {
            digest,
            bytes,
            fingerprints,
            notices,
            kept_at,
            finalized_at,
            summary,
            block,
        })
    }
}
