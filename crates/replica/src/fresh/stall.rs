//! Notices when versions are fenced and do not get exposed.
//!
//! Leases can outlast signing: hostile sites may grant and not sign, and after an outage there is a
//! backlog. Each query for a fenced leaf would then wait its full time for a marked answer.
//! This only spares it that: the waiting room has its own limit.

use std::{collections::VecDeque, time::Duration};

const MAX_NOTED: usize = 256;

pub struct Stall {
    limit: Duration,
    /// Time for which this replica has run. One that wakes from a pause has not been stalled.
    awake: Duration,
    looked_at: Duration,
    /// Unexposed heights, and when each was fenced.
    fenced: VecDeque<(u64, Duration)>,
}

impl Stall {
    pub fn new(limit: Duration) -> Self {
        Self { limit, awake: Duration::ZERO, looked_at: Duration::ZERO, fenced: VecDeque::new() }
    }

    /// Whether some version has been fenced for longer than hostile sites alone can bring about.
    pub fn observe(&mut self, fenced: u64, exposed: u64, now: Duration) -> bool {
        self.awake += now.saturating_sub(self.looked_at).min(super::TICK * 2);
        self.looked_at = now;
        if self.fenced.back().is_none_or(|newest| newest.0 < fenced)
            && self.fenced.len() < MAX_NOTED
        {
            self.fenced.push_back((fenced, self.awake));
        }
        self.fenced.retain(|(height, _)| *height > exposed);
        self.fenced.front().is_some_and(|(_, since)| *since + self.limit <= self.awake)
    }
}
