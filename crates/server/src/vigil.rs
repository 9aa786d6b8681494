//! For how long a process has been running without a pause.

use std::time::Duration;

/// A longer time between two looks at the uptime is a pause.
const MAX_GAP: Duration = Duration::from_secs(300);

/// Tells a machine that has run from one that was suspended, or restored with its memory. The
/// [uptime](crate::since_boot) alone may go on in both.
#[derive(Clone, Copy, Debug)]
pub struct Vigil {
    since: Duration,
    seen: Duration,
}

impl Vigil {
    /// One that has been kept from the uptime `since` until `now`.
    pub fn kept(since: Duration, now: Duration) -> Self {
        Self { since, seen: now }
    }

    /// Takes a look at the uptime, and gives the one since which there has been no pause.
    pub fn keep(&mut self, now: Duration) -> Duration {
        if now > std::mem::replace(&mut self.seen, now) + MAX_GAP {
            self.since = now;
        }
        self.since
    }
}
