//! What the replicas agree on.

use crate::{Gravity, Notice, Site, operators::Mandate};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use septet_zone::trie::Hash;
use std::{collections::BTreeMap, sync::Arc};

/// One entry of the log. Its contents are claims: execution checks each of them.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Block {
    /// The consensus epoch in which it was proposed.
    pub epoch: u64,
    /// The view of that epoch.
    pub view: u64,
    /// One more than its parent's.
    pub height: u64,
    /// The digest of the block before it, or of the genesis file.
    pub parent: Hash,
    /// Its date: close to the wall clocks of those who voted for it, and so perhaps before its
    /// parent's.
    pub time_ms: u64,
    /// Its leader's uptime, on that leader's word.
    pub uptime_ms: u64,
    /// Who proposed it.
    pub leader: Site,
    /// The leader has room for another batch of the first signing, or of an urgent renewal.
    pub sign_more: bool,
    /// The other leaders that its leader has seen waste time.
    pub accusations: BTreeMap<Site, Gravity>,
    /// Random numbers from replicas that have just started, or that cannot tell a seal's age by
    /// their date. One that finds its own here knows that the block was proposed since.
    pub hellos: Vec<[u8; 16]>,
    /// What sites have to say.
    pub notices: Vec<Notice>,
    /// What registrars have to say.
    pub updates: Vec<Bytes>,
    /// What operators have to say. It takes effect before the updates.
    pub mandates: Vec<Mandate>,
}

impl Block {
    /// The most updates in a block. One honest leader clears what two hostile ones left.
    pub const MAX_UPDATES: usize = 4096;
    /// The most notices in a block.
    pub const MAX_NOTICES: usize = 128;
    /// The most mandates in a block.
    pub const MAX_MANDATES: usize = 4;
    /// The longest encoding of a block.
    pub const MAX_BYTES: usize = 2 << 20;

    /// What votes name.
    pub fn digest(&self) -> Hash {
        crate::digest("septet 1 block", self)
    }

    /// Whether it keeps to the limits on the work that a block may cause.
    pub fn is_within_limits(&self) -> bool {
        self.updates.len() <= Self::MAX_UPDATES
            && self.mandates.len() <= Self::MAX_MANDATES
            && self.notices.len() <= Self::MAX_NOTICES
            && borsh::object_length(self).is_ok_and(|bytes| bytes <= Self::MAX_BYTES)
    }
}

/// A block that consensus has made final. Nothing else is executed, and so nothing else is signed.
#[derive(Clone, Debug)]
pub struct Finalized {
    pub(crate) block: Arc<Block>,
    pub(crate) digest: Hash,
}

impl Finalized {
    /// The caller holds a finalization of `block` or of one of its descendants.
    pub fn by_consensus(block: Arc<Block>, digest: Hash) -> Self {
        Self { block, digest }
    }

    /// The block.
    pub fn block(&self) -> &Block {
        &self.block
    }
}
