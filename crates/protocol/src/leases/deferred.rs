//! The versions whose NSEC3 records this replica has yet to fence.
//!
//! An answer carries NSEC3 records that its neighbours in the hash chain change. If each such change
//! were fenced at once, one registrar could keep everybody's denials waiting. So for a
//! [contended](super::Fence::is_contended) version that fence is deferred until the version is
//! published, when it holds nothing up. Queries go from the old record straight to the new one, and
//! the version's acknowledgments wait one delay more, for the release of that second fence.
//!
//! When to defer bears on nothing that is safe. Nor does it lengthen the longest wait for a release,
//! because no grant without that fence outlasts the longest lease from the first fence.

use std::{collections::VecDeque, time::Duration};

/// The oldest comes first. There are no more than are fenced within one lease.
#[derive(Default)]
pub struct Deferred(VecDeque<Version>);

struct Version {
    height: u64,
    /// The height of the fence before it. One that was fetched may stand for several versions.
    after: u64,
    /// When its other records were fenced.
    fenced_at: Duration,
}

impl Deferred {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, after: u64, height: u64, fenced_at: Duration) {
        self.0.push_back(Version { height, after, fenced_at });
    }

    /// Fences the NSEC3 records of all versions up to `height`.
    pub fn fence(&mut self, height: u64) {
        self.0.retain(|version| version.height > height);
    }

    /// The greatest height up to which nothing is deferred, if `newest` is fenced.
    pub fn fenced(&self, newest: u64) -> u64 {
        self.0.front().map_or(newest, |first| first.after)
    }

    /// The same, if all that has been deferred for as long as `patience` were fenced now.
    pub fn due(&self, newest: u64, patience: Duration, now: Duration) -> u64 {
        let first = self.0.iter().find(|version| now < version.fenced_at + patience);
        first.map_or(newest, |first| first.after)
    }
}
