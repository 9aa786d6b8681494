//! Whose pledges count, as of one version.
//!
//! A replaced incarnation's pledge is void because one of any f + 1 honest sites has released the
//! handover, and says so in its own pledge. The same goes for the version that opens a move. But a
//! version is released before it is stored, and its blocks and their finalization may be on no disk here.
//!
//! **Rule:** a replica releases a version with a new lineup only once it has noted that on disk, and
//! after a restart it pledges under no earlier one.

use crate::Identity;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::{Affairs, Progress};

/// What [`Doubts`](super::Doubts) say of the incarnations.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Lineup {
    /// The epoch that follows the version, and the version's height.
    pub since: (u64, u64),
    /// The identities that are in force.
    pub roster: Vec<Identity>,
    /// The incarnation whose site an open resharing moves to another machine.
    pub leaving: Option<Identity>,
}

impl Lineup {
    /// That of the version with this progress and these affairs.
    pub fn of(progress: &Progress, affairs: &Affairs) -> Self {
        Self {
            since: (progress.epoch, progress.height),
            roster: affairs.roster.identities(),
            leaving: affairs.moving().map(|[old, _]| old),
        }
    }

    /// Whether both name the same incarnations, whatever their versions.
    pub fn is_same_as(&self, other: &Self) -> bool {
        (&self.roster, self.leaving) == (&other.roster, other.leaving)
    }
}
