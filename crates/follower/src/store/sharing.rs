//! Starts the two halves of a cold recovery's work on segments: the candidate's [`Arrivals`], and
//! their adoption by the replica that it replaces.

use super::{Next, Store, pace::Pace, segments::Arrivals};
use crate::{
    node::Node,
    runtime::{Reader, Runtime},
    sync::Spool,
};
use septet_ledger::Version;
use std::sync::Arc;

/// How often a replica looks for its successor's segments while it finds none.
const OFFER_INTERVAL_MS: u64 = 2_000;

impl<E: Runtime> Store<E> {
    /// What keeps a large zone while it is fetched, if the site can write segments.
    pub fn arrivals(&self, node: &Node, is_cold: bool) -> Option<Arc<dyn Spool>> {
        let segments = self.segments.clone().filter(|it| it.files.can_write())?;
        let sizes = (self.limits.min_segmented_bytes, self.limits.zone_segment_bytes);
        let whose = (node.cluster.clone(), node.incarnation);
        Some(Arc::new(Arrivals::new(segments, whose, self.room.clone(), sizes, !is_cold)))
    }

    /// The successor waits for this, so it goes before any round of its own.
    pub(super) fn adopt_if_offered(&mut self, node: &Node, stored: Reader<Option<Arc<Version>>>) {
        let segments = stored.get().and_then(|it| self.segments_for(&it).cloned());
        let is_adopting = self.has_adopted && self.imaging.is_some();
        let is_due = node.uptime_ms() >= self.next_offer_ms && !is_adopting;
        let Some(segments) = segments.filter(|_| is_due) else { return };
        let names = segments.offered_to(node.incarnation);
        self.has_adopted = !names.is_empty();
        if names.is_empty() {
            self.next_offer_ms = node.uptime_ms() + OFFER_INTERVAL_MS;
        } else if let Some((_, pace)) = &self.imaging {
            pace.stop();
        } else {
            let (cluster, pace) = (node.cluster.clone(), Pace::hurried());
            let (stop, otherwise) = (pace.clone(), self.next);
            let adopt = move |_| async move {
                let adopted = segments.adopt(&cluster, &stored, &names, &stop)?;
                tracing::debug!(adopted, offered = names.len(), "adopted its successor's segments");
                Ok(if adopted > 0 { Next::Image } else { otherwise })
            };
            self.imaging = Some((self.ctx.child("adoption").dedicated().spawn(adopt), pace));
            self.next_offer_ms = node.uptime_ms() + OFFER_INTERVAL_MS / 2;
        }
    }
}
