//! How far a replica's disk has come. The replica tells its warden, which keeps that as the site's
//! *witness*, and shows it to the replica's next run (journal/witness.md).

use crate::{Cluster, SealedPauses};
use borsh::{BorshDeserialize, BorshSerialize};

/// A genuine one has under half of this.
const MAX_BYTES: usize = 2 << 10;
/// A witness that is behind the disk by more than both of these has not been kept up to date.
const MAX_LAG_MS: u64 = 3_000;
const MAX_LAG_BLOCKS: u64 = 16;

/// What is known of whether a replica's disk has gone back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DiskState {
    /// Nothing is.
    #[default]
    Unconfirmed,
    /// It has not, or the replica has caught up with a quorum since.
    Confirmed,
    /// It lacks something that the site's witness remembers.
    Old,
}

/// How far an incarnation's vote journals reach. It rises with each flush, also within one view.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct JournalPlace {
    /// Each has a journal of its own.
    pub epoch: u64,
    /// The number of that journal's last file with a record.
    pub file: u64,
    /// How many records that file has.
    pub records: u32,
    /// Of those records, since a restored machine can write as many others. Releases before 0.4.0 left it 0.
    pub digest: u32,
}

impl JournalPlace {
    /// Whether `other` is as far, by other records.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.digest != 0 && self != other && *self == Self { digest: self.digest, ..*other }
    }
}

/// Rule: it names only what has been flushed, so no crash or power cut leaves a disk below it.
///
/// Witnesses store this encoding.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Watermark {
    /// The public key of the incarnation. It says nothing about any other.
    pub identity: [u8; 32],
    /// The latest epoch and view in the vote journal, or zeros before the first vote.
    pub round: (u64, u64),
    /// The seal of the newest stored version.
    pub stored: SealedPauses,
    /// Only a confirmed watermark confirms a disk, or two restarts would confirm any.
    pub disk: DiskState,
    /// Where the last vote is.
    pub last_vote: JournalPlace,
}

impl Watermark {
    /// Reads one, unless it is malformed or too long.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        borsh::from_slice(bytes).ok().filter(|_| bytes.len() <= MAX_BYTES)
    }

    /// Whether the incarnation has ever voted.
    pub fn has_votes(&self) -> bool {
        self.round != (0, 0)
    }

    /// The height of its version, if the zone key that `cluster` has pinned has sealed that.
    pub fn proven_height(&self, cluster: &Cluster) -> Option<u64> {
        let is_genuine = self.stored.seal.verify(&cluster.origin, cluster.pinned_key()?);
        is_genuine.then(|| self.stored.height())
    }

    /// Whether it vouches for a disk of the incarnation with this `identity`, whose newest version is
    /// `stored`. The caller has found that the disk lacks none of its votes and versions.
    pub fn confirms(&self, identity: &[u8; 32], stored: &SealedPauses) -> bool {
        let (noted, own) = (self.stored.seal.claim, stored.seal.claim);
        let has_lagged = own.time_ms.abs_diff(noted.time_ms) > MAX_LAG_MS
            && own.height.saturating_sub(noted.height) > MAX_LAG_BLOCKS;
        self.disk == DiskState::Confirmed
            && self.identity == *identity
            && self.stored.agrees_with(stored)
            && !has_lagged
    }

    /// Whether a disk lacks one of its votes. That has a version of this `epoch`, and needs no votes
    /// from before it. Its vote journals reach `round` and `place`.
    pub fn has_votes_beyond(&self, epoch: u64, round: (u64, u64), place: JournalPlace) -> bool {
        (self.round.0 >= epoch && self.round > round)
            || (self.last_vote.epoch >= epoch
                && (self.last_vote > place || self.last_vote.conflicts_with(&place)))
    }
}
