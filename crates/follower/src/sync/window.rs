//! How many requests one connection has under way: one more than it has lately had replies.
//!
//! So the window doubles in each round trip, like TCP's in slow start, until the link, the source
//! or a rate limit holds the replies back. A slow source is then trusted with little work.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

/// Enough to fill Linux's send buffer of 4 MiB even where most replies are outlines.
const MAX_REQUESTS: usize = 64;
/// Replies count for two round trips and this long, which covers a busy source's pauses.
const SLACK: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Window {
    /// The wait for the first reply, which was asked for alone.
    round_trip: Option<Duration>,
    replied_at: VecDeque<SystemTime>,
}

impl Window {
    pub fn size(&self) -> usize {
        self.replied_at.len() + 1
    }

    /// Whether replies come so fast that the connection's buffers may be what limits them.
    pub fn is_wide(&self) -> bool {
        self.size() >= MAX_REQUESTS / 2
    }

    pub fn note_reply(&mut self, waited_since: SystemTime, now: SystemTime) {
        let waited = now.duration_since(waited_since).unwrap_or_default();
        let horizon = 2 * *self.round_trip.get_or_insert(waited) + SLACK;
        self.replied_at.retain(|at| *at + horizon > now);
        self.replied_at.push_front(now);
        self.replied_at.truncate(MAX_REQUESTS - 1);
    }
}
