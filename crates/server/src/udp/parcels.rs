//! The waiting room that the threads of one crew share.
//!
//! Under a flood of random names most queries wait for the serial. So those of a batch that wait for the
//! same thing are kept as one *parcel*, which is allocated, counted and looked at once. The threads that
//! read also answer the parcels that are due. A site thus takes in no more than it answers, and the
//! kernel drops the rest before it has cost anything. See `journal/bug-394-cost-of-waiting.md`.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use septet_zone::trie::Key;
use tokio::sync::watch;

use crate::bell::Bell;
use crate::room::{DeferredQueries, Seats, Waiting};
use crate::sys::Peer;
use crate::{Exposed, Wait, uptime};

/// One thread answers so many in about a third of a second. More would only be answered late.
const MAX_QUERIES_PER_THREAD: usize = 80_000;

/// A query, who sent it, and how far it has come.
#[derive(Clone, Copy)]
pub struct Datagram<'a> {
    pub peer: &'a Peer,
    pub message: &'a [u8],
    pub first_key: Option<Key>,
    pub wait: Wait,
}

/// Its messages lie end to end, and it has the sender, the length and the first key of each.
pub type Parcel = Waiting<Senders>;
type Senders = Box<[(Peer, usize, Option<Key>)]>;

impl Parcel {
    pub fn datagrams(&self) -> impl Iterator<Item = Datagram<'_>> {
        let mut rest = &self.message[..];
        self.to.iter().map(move |(peer, length, first_key)| {
            let message = rest.split_off(..*length).expect("it was packed so");
            Datagram { peer, message, first_key: *first_key, wait: self.wait }
        })
    }
}

/// Why queries cannot wait.
pub enum Full {
    /// The crew could not answer them in time.
    OfWork,
    /// They find no [`Seats`].
    OfBytes,
}

/// What is left in the room.
#[derive(Clone, Copy, PartialEq)]
pub enum Left {
    Nothing,
    /// None is due. Look again after this long, or when the bell rings.
    Waiting(Duration),
    /// Some are due, and have been without a break for this long.
    Due(Duration),
}

pub struct Room {
    exposed: Exposed,
    seats: Seats,
    bell: Arc<Bell>,
    max_queries: usize,
    /// While this is zero, no thread touches the lock.
    queries: AtomicUsize,
    state: Mutex<State>,
}

struct State {
    parcels: DeferredQueries<Senders>,
    views: watch::Receiver<()>,
    due_since: Option<Duration>,
}

impl Room {
    pub fn new(exposed: Exposed, seats: Seats, bell: Arc<Bell>, threads: usize) -> Room {
        let (parcels, views) = (DeferredQueries::default(), exposed.subscribe());
        let state = Mutex::new(State { parcels, views, due_since: None });
        let max_queries = threads * MAX_QUERIES_PER_THREAD;
        Room { exposed, seats, bell, max_queries, queries: AtomicUsize::new(0), state }
    }

    /// Takes queries that all have the same [`Wait`]. The caller goes on to [`Self::take_due`].
    pub fn admit(&self, alike: &[Datagram], now: Duration) -> Result<(), Full> {
        if self.queries.load(SeqCst) >= self.max_queries {
            return Err(Full::OfWork);
        }
        let mut messages = Vec::with_capacity(alike.iter().map(|it| it.message.len()).sum());
        alike.iter().for_each(|it| messages.extend_from_slice(it.message));
        let senders = alike.iter().map(|it| (*it.peer, it.message.len(), it.first_key)).collect();
        let mut state = self.state();
        // Under the lock, so that it is no older than the one with which the room was last reviewed.
        let view = self.exposed.load();
        let parcel = self.seats.take((messages.into(), alike.len()), alike[0].wait, &view, senders);
        state.parcels.admit(parcel.ok_or(Full::OfBytes)?, &view, now);
        self.queries.fetch_add(alike.len(), SeqCst);
        Ok(())
    }

    /// Moves parcels whose wait has ended to `due`, the oldest first, while there is `credit` for
    /// their queries. The last one may overdraw it.
    #[inline]
    pub fn take_due(&self, credit: &mut isize, due: &mut Vec<Parcel>) -> Left {
        if self.queries.load(SeqCst) == 0 {
            return Left::Nothing;
        }
        let State { parcels, views, due_since } = &mut *self.state();
        // In this order, so that no view is missed.
        self.exposed.ring_at_next_view(&self.bell);
        let now = uptime();
        if views.borrow_and_update().has_changed() || parcels.until_tick(now).is_zero() {
            parcels.review(&self.exposed.load(), now);
        }
        while *credit > 0
            && let Some(parcel) = parcels.next_due()
        {
            *credit -= parcel.to.len().cast_signed();
            self.queries.fetch_sub(parcel.to.len(), SeqCst);
            due.push(parcel);
        }
        *due_since = parcels.has_due().then(|| due_since.unwrap_or(now));
        match due_since {
            Some(since) => Left::Due(now - *since),
            None if parcels.has_waiting() => Left::Waiting(parcels.until_tick(now)),
            None => Left::Nothing,
        }
    }

    /// From now on every parcel is due.
    pub fn close(&self) {
        self.state().parcels.close();
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
