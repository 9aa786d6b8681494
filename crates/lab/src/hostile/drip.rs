//! Hands out true chunks quickly until it is trusted with many, and then each just in time.

use super::*;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Enough for an asker to send it as many requests at once as it sends anyone.
const QUICK_CHUNKS: usize = 500;
const SLOW_CHUNKS: usize = 30;
/// An asker drops a source that takes 5 s.
const PAUSE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Drip {
    chunks: AtomicUsize,
}

impl Behaviour for Drip {
    fn transfer_delay(&self, scene: &Scene, reply: &Reply) -> Duration {
        let turn = || self.chunks.fetch_add(1, Relaxed) % (QUICK_CHUNKS + SLOW_CHUNKS);
        if !matches!(reply, Reply::Chunk(..)) || turn() < QUICK_CHUNKS {
            return Duration::ZERO;
        }
        scene.did("held a chunk back");
        PAUSE
    }
}
