//! How many parts of a list are under way at once: a congestion window that follows their delay.
//!
//! Consensus runs ahead of execution, so an update may wait for all parts that have been sent. But
//! between far sites a part spends most of its time on the way, where it holds nobody up. So the window
//! grows while parts take little longer than the quickest did (journal/commands.md).

use std::{
    sync::{Condvar, Mutex},
    time::{Duration, Instant},
};

const MIN_PARTS: usize = 2;
/// Four full blocks, which is about as many as are under way at once.
pub(super) const MAX_PARTS: usize = 16;

pub(super) struct Window {
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    size: usize,
    open: usize,
    quickest: Duration,
    /// How much longer than the quickest a part can take without having queued.
    jitter: Duration,
    has_failed: bool,
}

impl Window {
    /// `site_delay` is the longest one-way delay between two sites.
    pub fn new(site_delay: Duration) -> Self {
        // A part may just miss a block, and then have a remote leader.
        let jitter = 3 * site_delay;
        let state =
            State { size: MIN_PARTS, open: 0, quickest: Duration::MAX, jitter, has_failed: false };
        Self { state: Mutex::new(state), changed: Condvar::new() }
    }

    /// Calls `send` when there is room, unless an earlier part has got no answer by then.
    pub fn pass<A>(&self, send: impl FnOnce() -> Option<A>) -> Option<A> {
        let is_full = |state: &mut State| state.open >= state.size && !state.has_failed;
        let mut state = self.changed.wait_while(self.state.lock().ok()?, is_full).ok()?;
        if state.has_failed {
            return None;
        }
        state.open += 1;
        drop(state);

        let began = Instant::now();
        let answer = send();
        let mut state = self.state.lock().ok()?;
        state.open -= 1;
        state.has_failed |= answer.is_none();
        state.resize(began.elapsed());
        self.changed.notify_all();
        answer
    }
}

impl State {
    fn resize(&mut self, took: Duration) {
        self.quickest = self.quickest.min(took);
        let has_queued = took > self.quickest + self.jitter;
        let size = if has_queued { self.size - 1 } else { self.size + 1 };
        self.size = size.clamp(MIN_PARTS, MAX_PARTS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The largest window, if each part travels for so long and then waits for all others' execution.
    fn largest(travel_ms: u64, execution_ms: u64) -> Option<usize> {
        let mut state =
            Window::new(Duration::from_millis(travel_ms / 6)).state.into_inner().unwrap();
        state.resize(Duration::from_millis(travel_ms + execution_ms));
        let sizes = (0..100).map(|_| {
            state.resize(Duration::from_millis(travel_ms + execution_ms * state.size as u64));
            state.size
        });
        sizes.max()
    }

    #[test]
    fn distance_opens_the_window_and_slow_execution_does_not() {
        assert_eq!(largest(900, 10), Some(MAX_PARTS));
        assert_eq!(largest(900, 200), Some(4));
        assert_eq!(largest(20, 200), Some(MIN_PARTS));
    }

    #[test]
    fn no_part_is_sent_after_one_without_an_answer() {
        let window = Window::new(Duration::ZERO);
        let answers = [Some(1), Some(2), Some(3), None, Some(4)].map(|it| window.pass(|| it));
        assert_eq!(answers, [Some(1), Some(2), Some(3), None, None]);
    }
}
