//! Versions that are published, and acknowledged, before they are sealed and stored.
//!
//! That takes two delays and a flush off every update. It is safe because the version follows from a
//! finalized block, which a quorum has on disk until a stored version covers it. After any crash
//! the sites execute that block again, and sign the same records.
//!
//! **Rule:** only a version of the published version's epoch goes ahead of its seal. So whoever
//! acknowledges it is of its key period, and nobody erases a share that its seal still needs.

use crate::served_unsealed;
use septet_ledger::{Cluster, Signed};
use septet_server::Served;
use std::{collections::VecDeque, sync::Arc};

/// More that wait for their release are passed over: a later version covers them.
const MAX_WAITING: usize = 128;

#[derive(Default)]
pub struct UnsealedVersions {
    waiting: VecDeque<Signed>,
    /// The epoch of the newest sealed version that is published.
    epoch: Option<u64>,
}

impl UnsealedVersions {
    pub fn offer(&mut self, version: Signed) {
        self.waiting.truncate(MAX_WAITING - 1);
        self.waiting.push_back(version);
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// A sealed version has been published.
    pub fn supersede(&mut self, height: u64, epoch: u64) {
        self.waiting.retain(|version| version.claim.height > height);
        self.epoch = Some(epoch);
    }

    /// Takes the newest version that may be published, now that a quorum has released `height`.
    pub fn take(&mut self, cluster: &Cluster, height: u64) -> Option<(Signed, Arc<Served>)> {
        let is_due = |version: &mut Signed| {
            version.claim.height <= height && Some(version.state.progress.epoch) == self.epoch
        };
        let version = std::iter::from_fn(|| self.waiting.pop_front_if(is_due)).last()?;
        served_unsealed(cluster, &version).map(|served| (version, served))
    }
}
