//! Which names may have changed since the files' data was read.
//!
//! Rule: a name is changed only if a seal proves that the files are newer than its last change. A
//! file that does not say how old it is may be older than all changes, those before a restore too.

use super::plan::Obstacle;
use anyhow::{Result, ensure};
use septet_ledger::history::LastChanges;
use septet_zone::{
    Claim, Name, Owner,
    frame::{Frame, Version},
    stamp::Stamp,
};

/// What one file says of its age.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Age {
    Unknown,
    /// An export of a release that named no version. It may be of an earlier cluster.
    OldExport,
    Stamped(Stamp),
    Exported(Version),
}

impl Age {
    pub fn of(frame: &Frame) -> Self {
        match (frame.stamp(), frame.version()) {
            (Some(stamp), version) if version.is_none_or(|it| stamp.time_ms <= it.time_ms) => {
                Self::Stamped(stamp)
            }
            (_, None) if frame.is_export() => Self::OldExport,
            (_, version) => version.map_or(Self::Unknown, Self::Exported),
        }
    }

    fn cluster(&self) -> Option<[u8; 8]> {
        match self {
            Self::Unknown | Self::OldExport => None,
            Self::Stamped(Stamp { cluster, .. }) | Self::Exported(Version { cluster, .. }) => {
                Some(*cluster)
            }
        }
    }

    /// Whether the file is an export of just this version.
    pub fn is_of(&self, claim: &Claim) -> bool {
        matches!(self, Self::Exported(it) if (it.height, it.root) == (claim.height, claim.root))
    }
}

/// The cluster's changes, and the ages of all files.
pub(super) struct Later {
    changes: LastChanges,
    ages: Vec<Age>,
}

impl Later {
    pub fn new(changes: LastChanges, ages: &[Age]) -> Result<Self> {
        let own = changes.stamp().cluster;
        ensure!(
            ages.iter().filter_map(Age::cluster).all(|it| it == own),
            "a file has the stamp of another cluster, or is its export, so nothing shows what was \
             saved since. Write it again after a new `septet stamp`, or add --undo-later-changes"
        );
        Ok(Self { changes, ages: ages.into() })
    }

    /// How many changes it knows of.
    pub fn count(&self) -> u64 {
        self.changes.stamp().changes
    }

    /// Why `name` must be left alone, if it must.
    pub fn obstacle(&self, name: &Name) -> Option<Obstacle> {
        self.judge(|count, time_ms| self.changes.has_changed(name, count, time_ms))
    }

    /// The same for a name that is to be created, and that the registrars `may_own`.
    pub fn obstacle_to_creation(
        &self,
        name: &Name,
        may_own: impl Fn(Owner) -> bool,
    ) -> Option<Obstacle> {
        self.judge(|count, time_ms| {
            self.changes.was_deleted_while_free(name, &may_own, count, time_ms)
        })
    }

    fn judge(&self, has_changed: impl Fn(Option<u64>, u64) -> Option<bool>) -> Option<Obstacle> {
        self.ages.iter().find_map(|age| {
            let (count, time_ms) = match age {
                Age::OldExport => return Some(Obstacle::NoStamp),
                Age::Unknown if self.changes.has_earlier_life => return Some(Obstacle::NoStamp),
                Age::Unknown => (None, 0),
                Age::Stamped(stamp) => (Some(stamp.changes), stamp.time_ms),
                Age::Exported(version) => (None, version.time_ms),
            };
            match has_changed(count, time_ms) {
                Some(false) => None,
                _ if *age == Age::Unknown => Some(Obstacle::NoStamp),
                Some(true) => Some(Obstacle::ChangedLater),
                None => Some(Obstacle::Forgotten),
            }
        })
    }
}
