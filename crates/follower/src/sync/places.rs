//! The connections that one address may have at a transfer port.
//!
//! A replica that is broken into calls from the same address as its successor. It may also leave
//! connections behind, for as long as the network keeps their end from this side. So a newcomer to a
//! full address takes the place of the oldest connection. A correct site never has that many.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};
use tokio::sync::oneshot;

/// A connection keeps its place for this long, which is enough to answer its first request.
pub const MIN_STAY: Duration = Duration::from_secs(1);

/// Dropping it frees the place. It resolves when another connection has taken that.
pub type Place = oneshot::Receiver<()>;

/// A bounded number of connections, of which the oldest gives way.
pub struct Places {
    capacity: usize,
    /// With the time at which each was taken. The oldest comes first.
    taken: VecDeque<(SystemTime, oneshot::Sender<()>)>,
}

impl Places {
    /// All are free.
    pub fn new(capacity: usize) -> Self {
        Self { capacity, taken: VecDeque::new() }
    }

    /// Gives nothing only if all places were taken within [`MIN_STAY`].
    pub fn take(&mut self, now: SystemTime) -> Option<Place> {
        self.taken.retain(|(_, holder)| !holder.is_closed());
        if self.taken.len() >= self.capacity {
            self.taken.pop_front_if(|(since, _)| *since + MIN_STAY <= now)?;
        }
        let (holder, place) = oneshot::channel();
        self.taken.push_back((now, holder));
        Some(place)
    }
}
