//! Fences, floors and releases each have two heights, to which the lease rule applies apart.

use borsh::{BorshDeserialize, BorshSerialize};

/// How far something has come. The two are equal unless an NSEC3 record
/// [keeps changing](super::deferred).
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Heights {
    /// For the names' own records, and the serial. A quorum's release of this publishes a version.
    pub records: u64,
    /// For NSEC3 records too. A quorum's release of this lets its updates be acknowledged.
    pub nsec3: u64,
}

impl Heights {
    /// Beyond every version.
    pub const MAX: Self = Self::both(u64::MAX);

    /// The same height for both.
    pub const fn both(height: u64) -> Self {
        Self { records: height, nsec3: height }
    }

    /// The lower of each height.
    pub fn lower(self, other: Self) -> Self {
        Self { records: self.records.min(other.records), nsec3: self.nsec3.min(other.nsec3) }
    }

    /// The higher of each height.
    pub fn higher(self, other: Self) -> Self {
        Self { records: self.records.max(other.records), nsec3: self.nsec3.max(other.nsec3) }
    }

    /// Whether each height is at least that of `other`.
    pub fn reaches(self, other: Self) -> bool {
        self.lower(other) == other
    }

    /// Each height is the `k`th greatest of its kind.
    pub(super) fn kth_greatest(all: impl Iterator<Item = Self> + Clone, k: usize) -> Self {
        Self {
            records: super::kth_greatest(all.clone().map(|it| it.records), k),
            nsec3: super::kth_greatest(all.map(|it| it.nsec3), k),
        }
    }
}
