//! Stops a term's deadlines while a quorum lacks only sites that are about to vote.
//!
//! Sites that restart together begin to vote some hundred milliseconds apart. If the first ones quit the leader, all
//! must then change the term, which takes a second between continents. A quit gains nothing before there is a quorum.
//!
//! **Rule:** a hold needs more than f sites to be away, so hostile ones alone cannot cause it.
//!
//! **Rule:** it lasts no longer than a start does. A site whose disk has gone back says for good that it is
//! starting, and can rejoin only once the others have quit.

use crate::Timing;
use std::time::Duration;

/// Of one term.
#[derive(Clone, Copy, Default)]
pub struct Hold {
    /// When the first one since the last finalization began.
    since: Option<Duration>,
    /// When the deadlines were last held.
    until: Option<Duration>,
}

impl Hold {
    /// The same, once it is known whether the term `awaits_starters` now.
    pub fn after(self, awaits_starters: bool, timing: &Timing, now: Duration) -> Self {
        let since = self.since.unwrap_or(now);
        match awaits_starters && now < since + timing.exchange + timing.retry {
            true => Self { since: Some(since), until: Some(now) },
            false => self,
        }
    }

    pub fn lasts_at(&self, now: Duration) -> bool {
        self.until == Some(now)
    }

    /// The blocks that are still open have waited too, so their deadlines stay where they are.
    pub fn note_finalization(&mut self) {
        self.since = None;
    }

    /// The leader hears of the last start with a heartbeat and sends its blocks again. They are final after so many `hops`.
    pub fn earliest_due(&self, timing: &Timing, hops: Duration) -> Duration {
        self.until.map_or(Duration::ZERO, |until| until + timing.renewal + hops + timing.slack)
    }
}
