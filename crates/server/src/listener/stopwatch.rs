//! Measures the CPU time of a turn.
//!
//! By the wall clock a source would also pay for whatever preempts its task. But the thread's CPU
//! clock takes a system call, and most turns are too short to have been preempted. So a short turn is
//! measured by the wall clock, and the turns of a busy thread share a reading of the CPU clock.
//!
//! Rule: a turn is never charged less than it took. One that was preempted may be charged up to
//! [`PRECISION`] more.

use std::cell::Cell;
use std::time::{Duration, Instant};

use crate::thread_time;

const PRECISION: Duration = Duration::from_micros(100);

thread_local! {
    /// When this thread's CPU clock was last read, and what it showed.
    static READING: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

/// It must be stopped on the thread that started it.
pub struct Stopwatch {
    pub began: Instant,
    /// The thread's CPU time, at most [`PRECISION`] before that.
    cpu_before: Duration,
}

impl Stopwatch {
    pub fn start() -> Self {
        let began = Instant::now();
        let recent = READING.get().filter(|(at, _)| began - *at < PRECISION);
        Self { began, cpu_before: recent.map_or_else(|| read_cpu_clock(began), |(_, cpu)| cpu) }
    }

    pub fn stop(self) -> Duration {
        let now = Instant::now();
        match now - self.began {
            wall if wall < PRECISION => wall,
            wall => wall.min(read_cpu_clock(now).saturating_sub(self.cpu_before)),
        }
    }
}

fn read_cpu_clock(now: Instant) -> Duration {
    let cpu = thread_time();
    READING.set(Some((now, cpu)));
    cpu
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_pays_for_its_work_and_not_for_the_time_that_its_thread_was_off_the_core() {
        let (watch, began, pause) = (Stopwatch::start(), thread_time(), Duration::from_millis(200));
        while thread_time() - began < 20 * PRECISION {}
        std::thread::sleep(pause);
        assert!((20 * PRECISION..pause).contains(&watch.stop()));
    }
}
