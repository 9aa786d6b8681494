//! The level: which rules a cluster executes by.
//!
//! A cluster keeps its genesis file for ever, and its sites change releases one at a time. So no
//! release changes execution by itself. It adds a level, and the operators raise the cluster to
//! that level once every site knows it. Execution asks `progress.level >= Level::V7`.
//!
//! **Rule:** at each level, every release executes exactly as the release that brought it did. A
//! block that was acknowledged before an upgrade may be executed again after it.
//!
//! **Rule:** a release stops at a level that it does not know, and erases nothing.

use crate::{
    Block, Cluster, Roster,
    operators::{Action, Mandate},
};
use borsh::{
    BorshDeserialize, BorshSerialize,
    io::{self, Read, Write},
};
use serde::{Deserialize, Serialize};

/// A set of execution rules. Each level permits all orders of the lower ones.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(transparent)]
pub struct Level(pub u32);

impl Level {
    /// That of this release.
    pub const V9: Self = Self(9);
    /// The live level: the only one at which this release takes updates. New clusters begin at it.
    pub const NEWEST: Self = Self::V9;

    /// Writes the end of a [`Progress`](crate::Progress), which has no level at level 6.
    ///
    /// Commit 9c93cd50 stops at the extra bytes. It would overlook an entry with a key of its own.
    pub(crate) fn write_last(&self, writer: &mut impl Write) -> io::Result<()> {
        if *self == Self::V6 { Ok(()) } else { BorshSerialize::serialize(self, writer) }
    }

    /// Reads what [`Self::write_last`] wrote. Whatever a later level has put behind it is skipped,
    /// so that every release can read the level of any state.
    pub(crate) fn read_last(reader: &mut impl Read) -> io::Result<Self> {
        let mut rest = Vec::new();
        match reader.read_to_end(&mut rest)? {
            0 => Ok(Self::V6),
            _ => BorshDeserialize::deserialize(&mut &rest[..]),
        }
    }
}

/// The cluster has gone on to rules that this release does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the cluster is at level {0}, which this release does not know: install a newer one")]
pub struct UnknownLevel(pub Level);

impl Cluster {
    /// Whether this release can read a state at `level`, and execute the block after it.
    pub fn knows(&self, level: Level) -> Result<(), UnknownLevel> {
        (level <= self.max_level).then_some(()).ok_or(UnknownLevel(level))
    }

    /// Whether `block` has an order, approved by the operators in `roster`, for a level that this
    /// release does not know. A replica does not execute it, and so stores nothing that it cannot read.
    pub fn is_outgrown_by(&self, block: &Block, roster: &Roster) -> bool {
        self.unknown_raises(block).any(|mandate| mandate.check_approvals(self, roster).is_ok())
    }

    /// The orders in `block` for a level that this release does not know, whoever has approved them.
    pub fn unknown_raises<'a>(&self, block: &'a Block) -> impl Iterator<Item = &'a Mandate> {
        block.mandates.iter().filter(|mandate| {
            matches!(mandate.proposal.action, Action::RaiseLevel { level, .. } if level > self.max_level)
        })
    }
}

/// What a state or a report without a level means.
impl Default for Level {
    fn default() -> Self {
        Self::V6
    }
}

impl std::fmt::Display for Level {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.fmt(f)
    }
}
