//! The level: which rules a cluster executes by.
//!
//! A release takes updates and orders at one level, the live one. A cluster whose data is older
//! finishes its stored blocks by their [old rules](crate::legacy), and then raises its level by itself.
//!
//! **Rule:** any change of execution after a release belongs to a new level. A block that was
//! acknowledged before an upgrade may be executed again after it.
//!
//! **Rule:** a release stops at a level that it does not know, and erases nothing.

use crate::{Block, Cluster, Notice, Statement};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A set of execution rules.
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
    pub const V10: Self = Self(10);
    /// The live level: the only one at which this release takes updates. New clusters begin at it.
    pub const NEWEST: Self = Self::V10;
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

    /// Whether this release can execute `block`, which a later release may have stored.
    pub fn knows_raise_in(&self, block: &Block) -> Result<(), UnknownLevel> {
        block.raise().map_or(Ok(()), |level| self.knows(level))
    }
}

impl Notice {
    /// Raises the cluster to the live level. No site signs it: the votes for its block decide it.
    pub fn raise() -> Self {
        Self { site: 0, statement: Statement::Raise(Level::NEWEST), signature: [0; 64] }
    }
}

impl Block {
    /// The level to which it raises the cluster.
    pub fn raise(&self) -> Option<Level> {
        let level = |notice: &Notice| match notice.statement {
            Statement::Raise(level) => Some(level),
            _ => None,
        };
        self.notices.iter().filter_map(level).max()
    }
}

impl std::fmt::Display for Level {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.fmt(f)
    }
}
