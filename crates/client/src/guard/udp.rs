//! The guard's UDP service. Each datagram gets a task, and their number is bounded.
//!
//! A system call or a TLS record costs as much as checking a proof, so queries should share them. As at
//! a replica, one worker, the *lead*, takes all queries while it can keep up, and lingers when it is busy.
//! The others help when they are called. See `journal/guard-speed.md`.
//!
//! The kernel limits each socket's buffer, so there is a socket for each worker. Any worker reads them all.

use super::{
    Sender,
    gateway::Room,
    worker::{Worker, failure},
};
use domain::base::{
    Header,
    iana::{Opcode, OptRcode},
};
use septet_server::{BATCH, Inbox, Next, Pace, Peer, send, uptime};
use septet_zone::answer::Query;
use std::{
    cell::Cell, future::poll_fn, io, net::UdpSocket, os::fd::AsFd, sync::Arc, task::Poll, thread,
    time::Duration,
};
use tokio::{
    io::Interest,
    net::UdpSocket as Watched,
    sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc},
    time::{sleep, sleep_until, timeout},
};

/// For each worker. A datagram takes one place, and one more for each KiB.
const PLACES: usize = 8_192;
/// Updates can wait for seconds, so they have places of their own. The relay lets strangers keep
/// 6,144 of them, and each registrar 2,304.
const PLACES_FOR_UPDATES: usize = 16_384;
/// It delays an answer by up to twice this, which is little beside a round trip to the sites.
const LINGER: Duration = Duration::from_micros(500);
/// A lead that is held up cannot call for help. So one helper reads this often without a call.
const DEPUTY_CHECK: Duration = Duration::from_millis(16);
/// The numbers of those two among the workers.
const LEAD: usize = 0;
const DEPUTY: usize = 1;
/// After the system has run out of something.
const PAUSE: Duration = Duration::from_millis(100);

thread_local! {
    /// How long this worker sleeps when it next runs out of work.
    static NEXT_LINGER: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// For a worker's runtime to call before it waits for its sockets. Its own timers are too coarse, and
/// would let each reply of a site wake it.
pub(super) fn linger() {
    thread::sleep(NEXT_LINGER.take());
}

/// What all workers share.
pub(super) struct Port {
    /// They have the same address, so any of them can send any reply.
    sockets: Vec<UdpSocket>,
    call: Notify,
}

impl Port {
    pub fn new(sockets: Vec<UdpSocket>) -> Self {
        Self { sockets, call: Notify::new() }
    }

    /// Call it inside the worker's runtime.
    pub fn serve(
        self: Arc<Self>,
        worker: Arc<Worker>,
        number: usize,
    ) -> io::Result<impl Future<Output = ()>> {
        let watch = |socket: &UdpSocket| {
            socket.set_nonblocking(true)?;
            Watched::from_std(socket.try_clone()?)
        };
        let watched = self.sockets.iter().filter(|_| number == LEAD).map(watch);
        let watched = watched.collect::<io::Result<_>>()?;
        Ok(self.receive(worker, number, watched))
    }

    async fn receive(self: Arc<Self>, worker: Arc<Worker>, number: usize, watched: Vec<Watched>) {
        let places = [PLACES, PLACES_FOR_UPDATES].map(|it| Arc::new(Semaphore::new(it)));
        let (replies, unsent) = mpsc::unbounded_channel();
        tokio::spawn(self.clone().send_in_batches(number, unsent));
        let desk = Arc::new(Desk { worker, places, replies });
        let mut pace = Pace::thrifty(if number == LEAD { LINGER } else { Duration::ZERO });
        let (mut inbox, mut turn) = (Inbox::default(), number);
        loop {
            if self.gather(&mut inbox, &mut turn).is_err() {
                sleep(PAUSE).await;
                continue;
            }
            for (peer, message) in inbox.datagrams() {
                if !desk.begin(*peer, message) {
                    let refusal =
                        Query::parse(message).map(|it| failure(&it, OptRcode::SERVFAIL, None));
                    send(&self.sockets[number], refusal.as_deref().map(|it| (peer, it)));
                }
            }
            let next = pace.after(inbox.datagrams().len(), uptime());
            match next {
                Next::Call => self.call.notify_one(),
                Next::Linger(length) => NEXT_LINGER.set(length),
                Next::Read | Next::Wait => {}
            }
            match (next, number) {
                (Next::Read | Next::Call, _) => tokio::task::yield_now().await,
                (_, LEAD) => next_arrival(&watched).await,
                (_, DEPUTY) => _ = timeout(DEPUTY_CHECK, self.call.notified()).await,
                _ => self.call.notified().await,
            }
        }
    }

    /// Each batch starts behind where the last one ended, so that no flood starves a socket.
    fn gather(&self, inbox: &mut Inbox, turn: &mut usize) -> io::Result<()> {
        inbox.clear();
        for _ in &self.sockets {
            *turn = (*turn + 1) % self.sockets.len();
            inbox.receive(self.sockets[*turn].as_fd())?;
            if inbox.is_full() {
                break;
            }
        }
        Ok(())
    }

    async fn send_in_batches(
        self: Arc<Self>,
        number: usize,
        mut unsent: mpsc::UnboundedReceiver<Unsent>,
    ) {
        let mut batch = Vec::new();
        while unsent.recv_many(&mut batch, BATCH).await > 0 {
            send(&self.sockets[number], batch.iter().map(|(peer, reply, _)| (peer, &reply[..])));
            batch.clear();
        }
    }
}

/// Waits for a datagram at any of the sockets, which have just been emptied.
fn next_arrival(sockets: &[Watched]) -> impl Future<Output = ()> {
    poll_fn(move |context| {
        let mut outcome = Poll::Pending;
        for socket in sockets.iter().filter(|it| it.poll_recv_ready(context).is_ready()) {
            let forget_readiness = || Err::<(), _>(io::ErrorKind::WouldBlock.into());
            let _ = socket.try_io(Interest::READABLE, forget_readiness);
            outcome = Poll::Ready(());
        }
        outcome
    })
}

type Unsent = (Peer, Vec<u8>, OwnedSemaphorePermit);

/// What one worker's tasks share.
struct Desk {
    worker: Arc<Worker>,
    /// For queries, and for updates.
    places: [Arc<Semaphore>; 2],
    /// Bounded by the places.
    replies: mpsc::UnboundedSender<Unsent>,
}

impl Desk {
    /// Starts the task for `message`. False if there is no place for it.
    fn begin(self: &Arc<Self>, peer: Peer, message: &[u8]) -> bool {
        let header = message.get(..size_of::<Header>()).map(Header::for_message_slice);
        let places =
            &self.places[usize::from(header.is_some_and(|it| it.opcode() == Opcode::UPDATE))];
        let Ok(place) = places.clone().try_acquire_many_owned(1 + message.len() as u32 / 1024)
        else {
            return false;
        };
        let (desk, message) = (self.clone(), message.to_vec());
        let sender = Sender {
            address: (peer.ip(), peer.port()).into(),
            connection: None,
            earliest_arrival: self.worker.heartbeat.earliest_arrival(),
        };
        // The runtime would move a future of this size several times.
        tokio::spawn(Box::pin(async move {
            let (reply, due_at) = desk.worker.respond(&message, sender, &Room::new(), None).await?;
            if let Some(due_at) = due_at {
                sleep_until(due_at).await;
            }
            desk.replies.send((peer, reply, place)).ok()
        }));
        true
    }
}
