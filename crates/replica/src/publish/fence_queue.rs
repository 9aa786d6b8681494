//! Decides when an executed version is fenced.
//!
//! Usually at once, so that it is released by the time that it is sealed. But execution can run
//! far ahead of busy signers, and queries for its leaves would wait out their whole backlog, or
//! be marked. Then a fence goes up only for the last stretch. None of this bears on what is safe:
//! a version that is not fenced here is neither released nor exposed here.

use std::{collections::VecDeque, time::Duration};

const MAX_TIMED: usize = 256;

pub struct FenceQueue<T> {
    pub patience: Duration,
    /// When unexposed versions were executed.
    timed: VecDeque<(u64, Duration)>,
    /// Bounded by the versions that the pipeline has in signing.
    unfenced: VecDeque<(u64, T)>,
}

impl<T> FenceQueue<T> {
    pub fn new(patience: Duration) -> Self {
        Self { patience, timed: VecDeque::new(), unfenced: VecDeque::new() }
    }

    pub fn push(&mut self, height: u64, fence: T, now: Duration) {
        self.timed.truncate(MAX_TIMED - 1);
        self.timed.push_back((height, now));
        self.unfenced.push_back((height, fence));
    }

    /// The versions to fence now, in order. Those up to `needed` are not put off.
    pub fn take_due(&mut self, needed: u64, exposed: u64, now: Duration) -> Vec<T> {
        self.timed.retain(|(height, _)| *height > exposed);
        let is_backed_up = self.timed.front().is_some_and(|(_, at)| *at + self.patience <= now);
        let due = self.unfenced.partition_point(|(height, _)| !is_backed_up || *height <= needed);
        self.unfenced.drain(..due).map(|(_, fence)| fence).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fences_are_put_off_only_behind_a_backlog_and_only_until_they_are_needed() {
        let mut queue = FenceQueue::new(Duration::from_secs(2));
        let mut due_with = |height, needed, exposed| {
            let now = Duration::from_secs(height);
            queue.push(height, height, now);
            queue.take_due(needed, exposed, now)
        };
        assert_eq!(due_with(1, 0, 0), [1]);
        assert_eq!(due_with(2, 0, 0), [2]);
        assert!(due_with(3, 2, 0).is_empty());
        assert_eq!(due_with(4, 3, 1), [3]);
        assert_eq!(due_with(5, 3, 3), [4, 5]);
    }
}
