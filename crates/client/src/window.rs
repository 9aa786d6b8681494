//! How many of a [`Pipeline`](crate::Pipeline)'s updates may be open together, counted by their cost.
//!
//! Between continents a registrar's whole share needs ten thousand open updates. A small cluster would
//! take longer over so many than their timeout. So the window begins small, and doubles in each round
//! trip while outcomes come promptly, as in TCP's slow start. A late outcome takes its part back.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// About 2,500 ordinary updates.
const FIRST_US: u32 = 400_000;
/// Sites keep four times as much of one registrar waiting, and count no update more than four times.
const MOST_US: u32 = 1_750_000;
const PROMPT: Duration = Duration::from_millis(1_500);
/// With a shorter timeout all three shrink in proportion, so that the queue does not use it up.
const FULL_TIMEOUT: Duration = Duration::from_secs(10);

/// One update's part of the window, until it is dropped.
pub type Room = OwnedSemaphorePermit;

pub struct Window {
    free_us: Arc<Semaphore>,
    size_us: AtomicU32,
    first_us: u32,
    most_us: u32,
    prompt: Duration,
}

impl Window {
    /// For updates that are given up after `timeout`.
    pub fn for_timeout(timeout: Duration) -> Self {
        let part = timeout.div_duration_f64(FULL_TIMEOUT).min(1.0);
        let [first_us, most_us] =
            [FIRST_US, MOST_US].map(|us| ((part * f64::from(us)) as u32).max(1));
        let free_us = Arc::new(Semaphore::new(first_us as usize));
        Self { free_us, size_us: first_us.into(), first_us, most_us, prompt: PROMPT.mul_f64(part) }
    }

    pub fn of_one_update() -> Self {
        Self::for_timeout(Duration::ZERO)
    }

    /// Waits for room. Callers get it in the order in which they ask.
    pub async fn enter(&self, cost_us: usize) -> Room {
        let cost_us = cost_us.min(self.first_us as usize) as u32;
        let room = self.free_us.clone().acquire_many_owned(cost_us).await;
        room.expect("the semaphore is never closed")
    }

    /// Whether an outcome that came so long `after` its update was sent shows that more may be open.
    pub fn is_prompt(&self, after: Duration) -> bool {
        after <= self.prompt
    }

    /// The update in `room` got its outcome so long after it was sent. Gives the room that it keeps.
    pub fn note_outcome(&self, room: Room, after: Duration) -> Option<Room> {
        let cost_us = room.num_permits() as i32;
        let resize = |by_us| {
            let allowed = |size_us: &u32| (self.first_us..=self.most_us).contains(size_us);
            let resized = |size_us: u32| size_us.checked_add_signed(by_us).filter(allowed);
            self.size_us.fetch_update(Relaxed, Relaxed, resized).is_ok()
        };
        if self.is_prompt(after) && resize(cost_us) {
            self.free_us.add_permits(room.num_permits());
        } else if !self.is_prompt(after) && resize(-cost_us) {
            room.forget();
            return None;
        }
        Some(room)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt as _;

    /// Fills the window with updates of 200 µs, which all take so long. Gives their number.
    fn round(window: &Window, took_ms: u64) -> usize {
        let rooms = Vec::from_iter(std::iter::from_fn(|| window.enter(200).now_or_never()));
        let count = rooms.len();
        for room in rooms {
            window.note_outcome(room, Duration::from_millis(took_ms));
        }
        count
    }

    #[test]
    fn it_grows_only_while_outcomes_are_prompt() {
        let window = Window::for_timeout(FULL_TIMEOUT);
        let sizes = [4_000, 900, 900, 900, 900, 4_000, 900].map(|ms| round(&window, ms));
        assert_eq!(sizes, [2_000, 2_000, 4_000, 8_000, 8_750, 8_750, 2_000]);
    }

    #[test]
    fn a_window_of_one_update_stays_so() {
        let window = Window::of_one_update();
        assert_eq!([0, 0, 900, 0].map(|ms| round(&window, ms)), [1; 4]);
    }
}
