//! How long one site takes to answer questions for a pledge.

use std::time::Duration;

/// The round trips of the last two questions, if both were answered.
#[derive(Clone, Default)]
pub(super) struct Exchanges {
    asked_at: Option<Duration>,
    took: [Duration; 2],
}

impl Exchanges {
    pub fn ask(&mut self, now: Duration) {
        self.asked_at = Some(now);
    }

    /// Gives the time of the question that was answered, or else `now`.
    pub fn end(&mut self, is_answered: bool, now: Duration) -> Duration {
        let asked_at = self.asked_at.take().filter(|_| is_answered).unwrap_or(now);
        self.took = [self.took[1], now.saturating_sub(asked_at)];
        asked_at
    }

    /// The shorter one, since a single answer may have waited for a call or for a lost packet.
    pub fn round_trip(&self) -> Duration {
        self.took[0].min(self.took[1])
    }
}
