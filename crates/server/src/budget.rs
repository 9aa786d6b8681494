//! A bound on the memory that waiting messages take.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Clones share it.
#[derive(Clone)]
pub struct Budget {
    bytes: Arc<Semaphore>,
    all_bytes: usize,
    overhead_bytes: usize,
}

/// Goes back to the budget when it is dropped.
pub type Portion = OwnedSemaphorePermit;

impl Budget {
    /// Each message costs `overhead_bytes` besides its own, which bounds their number too.
    pub fn new(bytes: usize, overhead_bytes: usize) -> Budget {
        let all_bytes = bytes.min(Semaphore::MAX_PERMITS);
        Budget { bytes: Arc::new(Semaphore::new(all_bytes)), all_bytes, overhead_bytes }
    }

    pub fn is_in_use(&self) -> bool {
        self.bytes.available_permits() < self.all_bytes
    }

    /// For `count` messages that have so many `bytes` in all.
    pub fn take(&self, bytes: usize, count: usize) -> Option<Portion> {
        self.bytes.clone().try_acquire_many_owned((bytes + count * self.overhead_bytes) as u32).ok()
    }
}
