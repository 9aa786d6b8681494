//! The earliest time at which a message can have reached this machine, as an [`uptime`].
//!
//! Rule: an update without a date of its own is dated by that, and not by when the guard reads it. It may
//! have lain in a socket while the guard was paused, and its sender relies on its expiry.

use septet_server::uptime;
use std::{
    sync::{Mutex, MutexGuard, PoisonError},
    time::Duration,
};

const BEAT: Duration = Duration::from_millis(250);
/// A worker that runs takes every waiting datagram and connection within so many beats.
const BEATS: usize = 12;

/// The last times at which a worker was running, the oldest first.
pub(super) struct Heartbeat(Mutex<[Duration; BEATS]>);

impl Heartbeat {
    pub fn new(sockets_opened: Duration) -> Self {
        Self([sockets_opened; BEATS].into())
    }

    /// Call it inside the worker's runtime.
    pub async fn run(&self) {
        loop {
            tokio::time::sleep(BEAT).await;
            self.beat(uptime());
        }
    }

    fn beat(&self, now: Duration) {
        let mut beats = self.beats();
        beats[0] = now;
        beats.rotate_left(1);
    }

    /// For a datagram or a connection that the worker has just taken.
    pub fn earliest_arrival(&self) -> Duration {
        self.beats()[0]
    }

    fn beats(&self) -> MutexGuard<'_, [Duration; BEATS]> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The same for the messages of one connection, which also wait behind each other.
pub(super) struct Backlog {
    /// What is left of the input that was waiting at `counted`.
    waiting_bytes: u64,
    counted: Duration,
    /// The count before that.
    earliest: Duration,
}

impl Backlog {
    pub fn new(opened: Duration) -> Self {
        Self { waiting_bytes: 0, counted: opened, earliest: opened }
    }

    /// For the next message, of `length_bytes`. `count` gives the time, and then what waits behind it.
    pub fn earliest_arrival(
        &mut self,
        length_bytes: u64,
        count: impl FnOnce() -> (Duration, u64),
    ) -> Duration {
        match self.waiting_bytes.checked_sub(length_bytes) {
            Some(rest) => self.waiting_bytes = rest,
            None => (self.earliest, (self.counted, self.waiting_bytes)) = (self.counted, count()),
        }
        self.earliest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_behind_others_keeps_its_date_and_a_busy_connection_does_not_age() {
        let mut backlog = Backlog::new(Duration::ZERO);
        let mut read = |now_s, waiting_bytes| {
            backlog.earliest_arrival(50, || (Duration::from_secs(now_s), waiting_bytes)).as_secs()
        };
        assert_eq!([read(1, 100), read(200, 100), read(201, 100)], [0; 3]);
        assert_eq!([read(202, 50), read(203, 50), read(204, 50)], [1, 1, 202]);
    }
}
