//! What replicas send over their authenticated links.

use super::Round;
use crate::ids::Run;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use septet_ledger::{Block, Notice, Site, operators::Mandate};
use septet_threshold::Packet;
use septet_zone::trie::Hash;
use std::{collections::BTreeSet, sync::Arc};

/// One kind of traffic. Each has a queue of its own, so that none can crowd out another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Simplex's votes. Each message of Simplex starts with its epoch, as a varint.
    Votes,
    /// Simplex's certificates.
    Certificates,
    /// Simplex's requests for certificates, and their answers.
    Repairs,
    /// [`BlockMessage`].
    Blocks,
    /// [`Gossip`].
    Gossip,
    /// [`SigningMessage`].
    Signing,
    /// [`crate::leases::Message`].
    Leases,
    /// Empty messages, which show that a link's bulk connection is alive, and reports on the sender's connections.
    Heartbeats,
}

impl Lane {
    /// In the order of their numbers.
    pub const ALL: [Self; 8] = {
        use Lane::*;
        [Votes, Certificates, Repairs, Blocks, Gossip, Signing, Leases, Heartbeats]
    };

    /// No honest replica sends a longer message.
    pub const fn max_bytes(self) -> usize {
        match self {
            Self::Votes => 1 << 10,
            Self::Leases => 2 << 10,
            Self::Certificates | Self::Repairs => 8 << 10,
            Self::Blocks => Block::MAX_BYTES + 1024,
            Self::Gossip => Block::MAX_NOTICE_BYTES + 1024,
            Self::Signing => 64 << 10,
            Self::Heartbeats => 1 << 10,
        }
    }

    /// Whether it goes on a link's bulk connection.
    pub const fn is_bulk(self) -> bool {
        matches!(self, Self::Blocks | Self::Gossip | Self::Signing | Self::Heartbeats)
    }
}

/// What goes in the lane for blocks.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum BlockMessage {
    /// From its leader, or because it was wanted.
    Block(Arc<Block>),
    /// Asks for the block with this digest, and for so many of its ancestors.
    Want(Hash, u8),
    /// They go ahead of the block that was wanted, and in one message, as a lane holds a long burst up.
    Ancestors(Vec<Arc<Block>>),
    /// From a leader, ahead of a large block.
    Outline(Arc<Outline>),
}

/// A block whose updates are only named, for a voter that has them already.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    /// That of the whole block.
    pub digest: Hash,
    /// The block without its updates.
    pub rest: Block,
    /// The digest of each update's bytes.
    pub updates: Vec<Hash>,
}

/// What a replica passes on, so that the leader has it.
#[derive(BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Gossip {
    Updates(Vec<Bytes>),
    Notice(Box<Notice>),
    Hello(Run),
    Date(DateReport),
    /// A [`Statement::Uptime`](septet_ledger::Statement::Uptime) of its sender.
    Uptime(Box<Notice>),
    /// Another site's hello, for the leader.
    HelloOf(Site, Run),
    Mandate(Box<Mandate>),
    /// The sender finds fault with the leader of the term that begins in this epoch and view.
    Complaint(Round),
    /// For the chair: updates that have waited too long, and must go before all others.
    Overdue(Vec<Bytes>),
    /// The chair begins its blocks after this epoch and view with these overdue updates, named by their digests.
    Confirmed(Round, Vec<Hash>),
}

/// The date that a site would propose, and those that it would vote for.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct DateReport {
    /// In milliseconds since 1970.
    pub date_ms: u64,
    /// The sites whose reported dates it accepts. It is among them unless it refuses its own.
    pub accepts: BTreeSet<Site>,
    /// It holds an order that takes the log's date back, and waits for its turn to propose that.
    pub holds_order: bool,
}

/// Names a batch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BatchId {
    /// Of its version.
    pub height: u64,
    /// The digest of that version's block. Several may be notarized at one height.
    pub block: Hash,
    /// Counts the version's batches.
    pub part: u32,
}

impl BatchId {
    /// The part that is a version's seal.
    pub const SEAL_PART: u32 = u32::MAX;
}

/// One round of one batch, for one site.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SigningMessage {
    /// Which batch.
    pub batch: BatchId,
    /// The sender's row.
    pub packet: Packet,
    /// The sender is stuck, and wants all that the recipient has to say of this batch.
    pub again: bool,
}
