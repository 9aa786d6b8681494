//! The thread that watches all connections. While many updates come, it moderates its wake-ups, as a
//! network card does its interrupts.
//!
//! Waking a thread for one update costs both ends more than the update does. So before a busy reactor
//! waits for its sockets it takes a *nap*, from which nothing wakes it, and then finds many at once.
//! A nap is a small part of the gap between two blocks at that rate. See `journal/client-threads.md`.

use std::io;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Handle, Runtime};

/// Messages are counted for at least this long.
const WINDOW: Duration = Duration::from_millis(50);
/// With fewer updates, a nap would seldom gather two.
const MIN_UPDATES_PER_S: u32 = 1_000;
/// A nap lasts this long for each update a second.
const NAP_PER_RATE: Duration = Duration::from_nanos(700);
const MAX_NAP: Duration = Duration::from_millis(2);

/// Dropping it ends its tasks.
pub struct Reactor {
    runtime: Option<Runtime>,
    pub handle: Handle,
    pub traffic: Arc<Traffic>,
}

/// The messages that all connections have read in the present window.
#[derive(Default)]
pub struct Traffic {
    updates: AtomicU32,
    queries: AtomicU32,
}

impl Reactor {
    pub fn start() -> io::Result<Self> {
        let traffic = Arc::new(Traffic::default());
        let (counted, last_window) =
            (traffic.clone(), Mutex::new((Instant::now(), Duration::ZERO)));
        let nap = move || {
            let (ended, nap) = &mut *last_window.lock().unwrap_or_else(PoisonError::into_inner);
            if let Some(length) = Some(ended.elapsed()).filter(|length| *length >= WINDOW) {
                (*ended, *nap) = (*ended + length, counted.end_window(length));
            }
            std::thread::sleep(*nap);
        };
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("connections").on_thread_park(nap);
        let runtime = builder.enable_all().build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime), traffic })
    }
}

impl Drop for Reactor {
    /// It may be dropped by a task, which must not block.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Traffic {
    pub fn count(&self, is_update: bool) {
        if is_update { &self.updates } else { &self.queries }.fetch_add(1, Relaxed);
    }

    /// Gives the length of the next window's naps. They delay queries too, so there are none if
    /// most messages are queries.
    fn end_window(&self, length: Duration) -> Duration {
        let [updates, queries] = [&self.updates, &self.queries].map(|it| it.swap(0, Relaxed));
        let per_s = (f64::from(updates) / length.as_secs_f64()) as u32;
        match per_s >= MIN_UPDATES_PER_S && updates > queries {
            true => MAX_NAP.min(per_s * NAP_PER_RATE),
            false => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_naps_only_while_updates_are_many_and_outnumber_the_queries() {
        let nap_us = |(updates, queries): (u32, u32)| {
            let traffic = Traffic { updates: updates.into(), queries: queries.into() };
            let nap = traffic.end_window(Duration::from_secs(1));
            assert!(traffic.end_window(WINDOW).is_zero());
            nap.as_micros()
        };
        let naps_us = [(300, 0), (2_000, 500), (2_000, 2_000), (90_000, 0)].map(nap_us);
        assert_eq!(naps_us, [0, 1_400, 0, 2_000]);
    }
}
