//! The thread that keeps one of UDP's waiting rooms. Without a lease every query passes through a
//! room, so a single one would be the limit of the whole server.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread::{self, JoinHandle, Thread};
use std::time::Duration;
use std::{io, mem};

use septet_zone::answer::{Transport, UDP_REPLY_BYTES};

use super::ReturnAddress;
use crate::front::Front;
use crate::room::{DeferredQueries, Waiting};
use crate::sys::{self, BATCH};
use crate::{Exposed, View, uptime};

type Queries = Vec<Waiting<ReturnAddress>>;

#[derive(Default)]
struct Shared {
    /// Bounded by the seats, of which each element holds one.
    newcomers: Mutex<Queries>,
    /// Set once no more will come.
    deadline: OnceLock<Duration>,
}

impl Shared {
    fn newcomers(&self) -> MutexGuard<'_, Queries> {
        self.newcomers.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The way into the room.
#[derive(Clone)]
pub struct Door {
    shared: Arc<Shared>,
    usher: Thread,
}

impl Door {
    /// Takes a whole batch, for one lock and at most one wake-up.
    #[inline]
    pub fn pass(&self, queries: &mut Queries) {
        if !queries.is_empty() {
            self.shared.newcomers().append(queries);
            self.usher.unpark();
        }
    }
}

pub struct Usher {
    door: Door,
    thread: Option<JoinHandle<()>>,
}

impl Usher {
    pub fn start(exposed: Exposed, front: Arc<Front>) -> io::Result<Usher> {
        let shared = Arc::<Shared>::default();
        let (builder, its_own) = (thread::Builder::new().name("udp-room".into()), shared.clone());
        let thread = builder.spawn(move || run(&exposed, &front, &its_own))?;
        Ok(Usher { door: Door { shared, usher: thread.thread().clone() }, thread: Some(thread) })
    }

    pub fn door(&self) -> Door {
        self.door.clone()
    }

    /// Blocks until the room is empty. What still waits at `deadline` gets the fallback.
    pub fn finish(&mut self, deadline: Duration) {
        self.door.shared.deadline.get_or_init(|| deadline);
        self.door.usher.unpark();
        // A panic was reported when it happened.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

fn run(exposed: &Exposed, front: &Front, shared: &Shared) {
    let (mut room, mut published) = (DeferredQueries::new(Transport::Udp), exposed.subscribe());
    let (mut newcomers, mut buffers) = (Vec::new(), vec![[0; UDP_REPLY_BYTES]; BATCH]);
    loop {
        // In this order: the view must be loaded after the queries that it judges have arrived.
        let deadline = shared.deadline.get();
        mem::swap(&mut newcomers, &mut shared.newcomers());
        if room.has_waiting() || !newcomers.is_empty() {
            exposed.unpark_at_next_view();
        }
        let is_new_view = published.borrow_and_update().has_changed();
        let (view, now) = (exposed.view(), uptime());

        if is_new_view || room.until_tick(now).is_zero() {
            room.review(&view, now);
        }
        newcomers.drain(..).for_each(|query| room.admit(query, &view, now));
        if deadline.is_some_and(|deadline| now >= *deadline) {
            room.close();
        }
        while send_batch(&mut room, front, &view, now, &mut buffers) {}
        drop(view);

        match room.has_waiting() {
            true => thread::park_timeout(room.until_tick(now)),
            false if deadline.is_some() => return,
            false => thread::park(),
        }
    }
}

/// False if no reply was ready.
fn send_batch(
    room: &mut DeferredQueries<ReturnAddress>,
    front: &Front,
    view: &View,
    now: Duration,
    buffers: &mut [[u8; UDP_REPLY_BYTES]],
) -> bool {
    let replies = buffers.iter_mut().map_while(|buffer| {
        let ((socket, peer), length) = room.reply(front, view, now, buffer)?;
        Some((socket, peer, &buffer[..length]))
    });
    let mut replies: Vec<_> = replies.collect();
    replies.sort_by_key(|(socket, ..)| Arc::as_ptr(socket));
    for same in replies.chunk_by(|a, b| Arc::ptr_eq(&a.0, &b.0)) {
        sys::send(&same[0].0, same.iter().map(|(_, peer, reply)| (peer, *reply)));
    }
    !replies.is_empty()
}
