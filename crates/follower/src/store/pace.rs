//! Large writes and removals share a disk with votes and versions, which wait behind them. So they
//! are done in small steps, each flushed, and unless somebody waits for them they rest in between.

use commonware_runtime::Clock;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

/// A rest is so many times as long as the step before it, so a busy disk gets longer ones.
const REST_RATIO: u32 = 7;
/// One stall of the disk must not put the work off for seven times as long.
const MAX_REST: Duration = Duration::from_millis(100);

/// Clones share it.
#[derive(Clone)]
pub struct Pace(Arc<AtomicBool>);

impl Pace {
    pub fn restful() -> Self {
        Self(Arc::new(true.into()))
    }

    pub fn hurried() -> Self {
        Self(Arc::new(false.into()))
    }

    pub fn hurry(&self) {
        self.0.store(false, Relaxed);
    }

    pub async fn step<T>(&self, clock: &impl Clock, work: impl Future<Output = T>) -> T {
        let began = clock.current();
        let outcome = work.await;
        if self.0.load(Relaxed) {
            let took = clock.current().duration_since(began).unwrap_or_default();
            clock.sleep(MAX_REST.min(took * REST_RATIO)).await;
        }
        outcome
    }
}
