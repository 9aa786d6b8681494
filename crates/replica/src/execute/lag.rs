//! Keeps a replica that is short of cores close behind the others.
//!
//! Two faults can make its votes and shares necessary at any moment, and nothing is saved until it has caught
//! up. Applying a sealed step takes far less than executing and signing its block. See `journal/peak-with-faults.md`.
//!
//! **Rule:** a replica *rests*, and executes no block, while the next one is late and f + 1 peers have sealed it.
//! One of those is honest, so the cluster does not need that work, and hostile sites alone cause no rest.
//!
//! **Rule:** it rests only for as long as sealed versions keep coming.

use crate::mempool::Held;
use std::time::Duration;

pub const LOOK_AGAIN: Duration = Duration::from_millis(100);
const MIN_LATE: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(3);

/// Whether a final block has been here for longer than it takes to order and sign one.
pub fn is_late(held: &Held, usual_time: Duration, now: Duration) -> bool {
    held.kept_at.get().is_some_and(|at| *at + usual_time.max(MIN_LATE) < now)
}

/// All times are uptimes.
#[derive(Default)]
pub struct Lag {
    sealed_height: u64,
    sealed_at: Duration,
}

impl Lag {
    /// Call it at least after each seal. The next block `is_covered` if it is late and f + 1 peers have sealed it.
    pub fn rests(&mut self, is_covered: bool, sealed_height: u64, now: Duration) -> bool {
        if self.sealed_height != sealed_height {
            *self = Self { sealed_height, sealed_at: now };
        }
        is_covered && now < self.sealed_at + PATIENCE
    }
}
