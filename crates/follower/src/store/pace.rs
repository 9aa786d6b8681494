//! Large writes and removals share a disk with votes and versions, which wait behind them. So they
//! are done in small steps, each flushed, and unless somebody waits for them they rest in between.

use commonware_runtime::Clock;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    time::Duration,
};

/// A rest is so many times as long as the step before it, so a busy disk gets longer ones.
const REST_RATIO: u32 = 7;
/// One stall of the disk must not put the work off for seven times as long.
const MAX_REST: Duration = Duration::from_millis(100);

/// Clones share it.
#[derive(Clone)]
pub struct Pace(Arc<AtomicU8>);

const RESTFUL: u8 = 0;
const HURRIED: u8 = 1;
const STOPPED: u8 = 2;

impl Pace {
    pub fn restful() -> Self {
        Self(Arc::new(RESTFUL.into()))
    }

    pub fn hurried() -> Self {
        Self(Arc::new(HURRIED.into()))
    }

    pub fn hurry(&self) {
        self.0.fetch_max(HURRIED, Relaxed);
    }

    /// As [`Self::hurry`], and work that can be left undone ends.
    pub fn stop(&self) {
        self.0.store(STOPPED, Relaxed);
    }

    pub fn is_stopped(&self) -> bool {
        self.0.load(Relaxed) == STOPPED
    }

    pub async fn step<T>(&self, clock: &impl Clock, work: impl Future<Output = T>) -> T {
        let began = clock.current();
        let outcome = work.await;
        let took = clock.current().duration_since(began).unwrap_or_default();
        self.rest(clock, MAX_REST.min(took * REST_RATIO)).await;
        outcome
    }

    pub async fn rest(&self, clock: &impl Clock, length: Duration) {
        if self.0.load(Relaxed) == RESTFUL {
            clock.sleep(length).await;
        }
    }
}
