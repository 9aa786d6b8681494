//! The version that queries see.

use std::sync::Arc;

use arc_swap::{ArcSwapOption, Guard};
use septet_zone::Snapshot;

/// The snapshot being served. Clones share it. Until one is published, queries get SERVFAIL.
#[derive(Clone, Default)]
pub struct Exposed(Arc<ArcSwapOption<Snapshot>>);

impl Exposed {
    /// Every query that arrives after this call is answered from `snapshot`, or a later one.
    pub fn publish(&self, snapshot: Arc<Snapshot>) {
        self.0.store(Some(snapshot));
    }

    /// The snapshot published last.
    pub fn current(&self) -> Option<Arc<Snapshot>> {
        self.0.load_full()
    }

    /// The same, without touching a counter that other threads share. Load it after a batch of
    /// queries has arrived, and drop it before waiting for the next.
    pub(crate) fn load(&self) -> Guard<Option<Arc<Snapshot>>> {
        self.0.load()
    }
}
