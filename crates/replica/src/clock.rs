//! Stops a replica whose wall clock has been set back.
//!
//! The links' rate limits and Simplex's deadlines are on that clock. Set back by an hour, it would
//! leave the replica running, and silent for an hour. A restart costs far less. Leases are on
//! another clock, so nothing here bears on what is safe.

use crate::{Runtime, Uptime, timing::now_ms};
use std::time::Duration;

/// A clock that jumps ahead and back between two looks does the same harm, and goes unseen.
const INTERVAL: Duration = Duration::from_millis(25);

/// The error of a replica that only needs to be started again.
#[derive(Debug, thiserror::Error)]
#[error("the clock was set back by {0:?}, and only a restart mends the timers")]
pub struct ClockSetBack(Duration);

impl ClockSetBack {
    /// Less is waited out, so that a leap second does not restart all sites at once.
    pub const LIMIT: Duration = Duration::from_millis(1_500);
}

/// Ends only with an error.
pub async fn watch(ctx: impl Runtime, uptime: Uptime) -> anyhow::Result<()> {
    let mut earliest_boot = Duration::ZERO;
    loop {
        // The process may be paused between any two of these.
        let (before, now, after) = (uptime(), Duration::from_millis(now_ms(&ctx)), uptime());
        let step = earliest_boot.saturating_sub(now.saturating_sub(before));
        anyhow::ensure!(step < ClockSetBack::LIMIT, ClockSetBack(step));
        earliest_boot = now.saturating_sub(after);
        ctx.sleep(INTERVAL).await;
    }
}
