//! Moves a replica into the segments that its cold successor has fetched, so that the two share them.
//!
//! Rule: no entry changes by this. The replica checks each segment as it would its own, and keeps all
//! in which its version differs. Its old segments go only after its next image, as after any round.

use super::{layout::changed_bytes, sealed::Segments};
use crate::{runtime::Reader, store::pace::Pace};
use septet_ledger::{Cluster, Version};
use std::sync::Arc;

/// A segment is left alone if more than one part in so many of it differs from the replica's version.
const MAX_CHANGED_RATIO: usize = 8;
/// So many are compared with one version.
const BATCH: usize = 32;

impl Segments {
    /// Those that later incarnations have, and that this process has never looked at.
    pub(in crate::store) fn offered_to(&self, incarnation: u64) -> Vec<u64> {
        let mut names = self.files.names_of(incarnation + 1..=u64::MAX);
        names.retain(|name| !self.has_seen(*name));
        names.into_iter().collect()
    }

    /// Returns how many of `names` have taken the place of its own.
    pub(in crate::store) fn adopt(
        &self,
        cluster: &Cluster,
        stored: &Reader<Option<Arc<Version>>>,
        names: &[u64],
        pace: &Pace,
    ) -> anyhow::Result<usize> {
        let mut adopted = 0;
        for names in names.chunks(BATCH).take_while(|_| !pace.is_stopped()) {
            let Some(version) = stored.get() else { break };
            let zone = &version.state().zone;
            let sound = self.discover(cluster, &version.key(), names.iter().copied(), |_| true)?;
            if sound.is_empty() {
                break;
            }
            for segment in sound {
                let (theirs, own) = (segment.entries(), zone.only(segment.prefix()));
                let most = own.size_bytes() as usize / MAX_CHANGED_RATIO;
                if theirs.salt() == own.salt() && changed_bytes(theirs, &own) <= most {
                    zone.add_segment(segment);
                    adopted += 1;
                }
            }
        }
        Ok(adopted)
    }
}
