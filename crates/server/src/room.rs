//! The waiting room: queries that wait for a lease or for a version.
//!
//! UDP has a room for each address. Each TCP connection has its own, so that replies are
//! made no faster than its client reads them.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use septet_zone::answer::Transport;

use crate::budget::{Budget, Portion};
use crate::front::{Front, Incoming};
use crate::{Response, View, Wait};

/// How often a room looks for queries that have waited too long.
pub const TICK: Duration = Duration::from_millis(10);
/// What a waiting query is taken to cost besides its own bytes.
const OVERHEAD_BYTES: usize = 256;

/// A query, or several that wait alike, and the address `To` which each reply goes.
pub struct Waiting<To> {
    pub to: To,
    pub message: Box<[u8]>,
    pub wait: Wait,
    _seat: Portion,
}

/// The bound on the rooms of one transport. Clones share it.
#[derive(Clone)]
pub struct Seats {
    usual: Budget,
    /// Anyone can ask for a height that is years away, and so sit out the whole time limit. Such
    /// queries can only crowd out each other.
    ahead: Budget,
}

impl Seats {
    pub fn new(bytes: usize) -> Seats {
        let budget = |bytes| Budget::new(bytes, OVERHEAD_BYTES);
        Seats { usual: budget(bytes), ahead: budget(bytes / 4) }
    }

    /// Whether any query waits, but for those that have asked to.
    pub fn are_taken(&self) -> bool {
        self.usual.is_in_use()
    }

    /// For the bytes of so many queries. None if the room is full: the caller then [falls back](View::fall_back).
    pub fn take<To>(
        &self,
        (message, count): (Box<[u8]>, usize),
        wait: Wait,
        view: &View,
        to: To,
    ) -> Option<Waiting<To>> {
        let budget = if wait.min_height() > view.fenced { &self.ahead } else { &self.usual };
        let _seat = budget.take(message.len(), count)?;
        Some(Waiting { to, message, wait, _seat })
    }
}

/// Queries in no particular order. Their [`Seats`] bound them.
pub struct DeferredQueries<To> {
    waiting: Vec<Waiting<To>>,
    /// Those whose wait has ended, and that are still to be tried again.
    due: VecDeque<Waiting<To>>,
    next_tick: Duration,
    closing: bool,
    awaited_seal: u64,
}

impl<To> Default for DeferredQueries<To> {
    fn default() -> Self {
        let (waiting, due) = Default::default();
        DeferredQueries { waiting, due, next_tick: Duration::ZERO, closing: false, awaited_seal: 0 }
    }
}

impl<To> DeferredQueries<To> {
    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn next_due(&mut self) -> Option<Waiting<To>> {
        self.due.pop_front()
    }

    /// Whether some query needs a new view, or the passing of time.
    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// How long until [`Self::review`] should be called, if no view is published before.
    pub fn until_tick(&self, now: Duration) -> Duration {
        self.next_tick.saturating_sub(now)
    }

    pub fn admit(&mut self, query: Waiting<To>, view: &View, now: Duration) {
        if self.closing || view.ends(&query.wait, now) {
            return self.due.push_back(query);
        }
        if self.waiting.is_empty() {
            self.next_tick = now + TICK;
        }
        self.seat(query, view);
    }

    /// Anyone can ask for a height that is years away, so only fenced ones count.
    fn seat(&mut self, query: Waiting<To>, view: &View) {
        self.awaited_seal = self.awaited_seal.max(query.wait.awaited_seal().min(view.fenced));
        self.waiting.push(query);
    }

    /// The highest version for whose seal a query has begun to wait since the last call, if any.
    pub fn take_awaited_seal(&mut self) -> Option<u64> {
        Some(std::mem::take(&mut self.awaited_seal)).filter(|height| *height > 0)
    }

    /// Finds the waits that have ended.
    pub fn review(&mut self, view: &View, now: Duration) {
        self.due.extend(self.waiting.extract_if(.., |query| view.ends(&query.wait, now)));
        if now >= self.next_tick {
            self.next_tick = now + TICK;
        }
    }

    /// Frees the memory that a crowd of queries has left behind.
    pub fn shrink(&mut self) {
        let needed = 16 + self.waiting.len() + self.due.len();
        if self.waiting.capacity().max(self.due.capacity()) > 4 * needed {
            self.waiting.shrink_to(needed);
            self.due.shrink_to(needed);
        }
    }

    /// From now on nothing waits.
    pub fn close(&mut self) {
        self.closing = true;
        self.due.extend(self.waiting.drain(..));
    }
}

/// That of a connection, with its client's address.
impl DeferredQueries<IpAddr> {
    /// Writes the next reply that is ready, and returns its length.
    pub fn reply(
        &mut self,
        front: &Front,
        view: &View,
        now: Duration,
        buffer: &mut [u8],
    ) -> Option<usize> {
        loop {
            let mut query = self.due.pop_front()?;
            let (message, client) = (&*query.message, query.to);
            let incoming = Incoming::new(message, client, Transport::Tcp);
            let length = match front.respond(view, incoming, &mut query.wait, now, buffer).0 {
                Response::Reply(length) => Some(length),
                Response::Wait if self.closing => front.fall_back(view, incoming, now, buffer),
                // It has its lease, and waits for a version.
                Response::Wait => {
                    self.seat(query, view);
                    continue;
                }
                Response::Update | Response::Silence => None,
            };
            if length.is_some() {
                return length;
            }
        }
    }
}
