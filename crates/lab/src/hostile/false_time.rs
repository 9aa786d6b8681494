//! Tries to move the log's date, by which signatures and updates expire, and its steady time.

use super::*;
use septet_ledger::MAX_CLOCK_SKEW_MS;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const YEAR_MS: u64 = 365 * 86_400_000;

#[derive(Default)]
pub struct FalseTime {
    turn: AtomicUsize,
}

impl Behaviour for FalseTime {
    fn propose(&self, scene: &Scene, block: &mut Block) {
        let now_ms = scene.unix_time().as_millis() as u64;
        let as_far_as_allowed = block.time_ms.max(now_ms + MAX_CLOCK_SKEW_MS - 500);
        let times = [as_far_as_allowed, now_ms + YEAR_MS, u64::MAX, now_ms - 3_600_000, 0];
        // Accomplices start at different places, as neither will have many turns.
        let turn = self.turn.fetch_add(1, Relaxed) + usize::from(block.leader % 2) * 2;
        block.time_ms = times[turn % times.len()];
        // One hurries the steady time, and the other holds it up.
        block.uptime_ms = if block.leader % 2 == 1 { block.height * YEAR_MS } else { 0 };
        scene.did("proposed a false time");
    }
}
