//! What a pledge lists: all that may have been saved since its giver's newest seal.

use crate::Identity;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::Version;
use septet_zone::{Fact, Revision};

/// Ordering stops 256 blocks ahead of the seals. A replica with far more is catching up.
pub const MAX_BLOCKS: usize = 512;

/// All that one site knows of, beyond a sealed version.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Doubts {
    /// That version, and the epoch after the last block that the site has executed.
    pub position: Position,
    /// The identities that are in force in that epoch.
    pub roster: Vec<Identity>,
    /// The incarnation whose site an open resharing moves to another machine.
    pub leaving: Option<Identity>,
    /// Its disk is known to have gone back, so it may have voted for blocks that it does not list.
    pub has_lost_votes: bool,
    /// Something besides its disk shows that the disk has not gone back, and it has not [been away](super::Presence).
    pub is_disk_confirmed: bool,
    /// The versions that may follow it.
    pub changes: Vec<Change>,
}

/// A version that may be final.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Change {
    /// Its height.
    pub height: u64,
    /// Its revision.
    pub revision: Revision,
    /// What it changes.
    pub facts: Vec<Fact>,
}

/// Where a site stands.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    /// Of its newest sealed version.
    pub height: u64,
    /// Of the same.
    pub revision: Revision,
    /// The consensus epoch whose roster it takes to be in force.
    pub epoch: u64,
}

impl Position {
    /// That of a site with this version.
    pub fn of(sealed: &Version, epoch: u64) -> Self {
        Self { height: sealed.height(), revision: sealed.seal().claim.revision(), epoch }
    }
}
