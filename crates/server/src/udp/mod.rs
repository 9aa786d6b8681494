//! UDP: one thread for each socket, which receives, answers and sends in batches, and beside each
//! one for the queries that wait.

mod linger;
mod usher;

use std::io;
use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use septet_zone::answer::{Transport, UDP_REPLY_BYTES};

use self::linger::Linger;
use self::usher::{Door, Usher};
use crate::front::{Front, Incoming};
use crate::intake::{self, Intake};
use crate::room::{Seats, Waiting};
use crate::sys::{self, BATCH, Inbox, Peer};
use crate::{Edge, Exposed, Response, View, Wait, uptime};

/// How often an idle thread looks whether it should stop. It cannot be woken by shutting its
/// socket down, which would silence the other processes that hold the socket too.
const STOP_CHECK: Duration = Duration::from_millis(16);

/// Where a reply goes that is not sent at once.
pub type ReturnAddress = (Arc<UdpSocket>, Peer);

pub fn send_verdict((socket, peer): ReturnAddress, reply: Vec<u8>) {
    sys::send(&socket, [(&peer, reply.as_slice())]);
}

/// What all threads share.
#[derive(Clone)]
pub struct Service {
    pub exposed: Exposed,
    pub front: Arc<Front>,
    pub intake: Intake<ReturnAddress>,
    pub seats: Seats,
    pub edge: Option<Arc<dyn Edge>>,
    pub linger: Duration,
}

/// The threads. Dropping this stops them.
pub struct Workers {
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
    ushers: Vec<Usher>,
}

impl Workers {
    pub fn start(sockets: Vec<UdpSocket>, service: Service) -> io::Result<Workers> {
        let mut workers = Workers { stop: Arc::default(), threads: Vec::new(), ushers: Vec::new() };
        for (i, socket) in sockets.into_iter().enumerate() {
            socket.set_nonblocking(false)?;
            socket.set_read_timeout(Some(STOP_CHECK))?;
            let usher = Usher::start(service.exposed.clone(), service.front.clone())?;
            let (socket, door) = (Arc::new(socket), usher.door());
            workers.ushers.push(usher);
            let worker = Worker { socket, service: service.clone(), door };
            let stop = workers.stop.clone();
            let thread = thread::Builder::new().name(format!("udp-{i}"));
            workers.threads.push(thread.spawn(move || worker.run(&stop))?);
        }
        Ok(workers)
    }

    /// Stops reading, and blocks until all that was read is answered: at the latest by `deadline`,
    /// from the fallback.
    pub fn finish(&mut self, deadline: Duration) {
        self.stop.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            // A panic was reported when it happened.
            let _ = thread.join();
        }
        self.ushers.iter_mut().for_each(|usher| usher.finish(deadline));
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.finish(Duration::ZERO);
    }
}

struct Worker {
    socket: Arc<UdpSocket>,
    service: Service,
    door: Door,
}

/// The messages of one system call.
struct Batch<'a> {
    view: &'a Arc<View>,
    now: Duration,
    waiting: &'a mut Vec<Waiting<ReturnAddress>>,
    wants_lease: bool,
}

impl Worker {
    fn run(&self, stop: &AtomicBool) {
        let mut inbox = Inbox::new();
        let (mut replies, mut waiting) = (vec![[0; UDP_REPLY_BYTES]; BATCH], Vec::new());
        let mut linger = Linger::new(self.service.linger);
        while !stop.load(Ordering::Relaxed) {
            match inbox.receive(&self.socket) {
                Ok(count) => {
                    let read = self.answer(&inbox, &mut replies, &mut waiting);
                    thread::sleep(linger.after(count, read));
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot receive DNS over UDP; trying again");
                    thread::sleep(STOP_CHECK);
                }
            }
        }
    }

    /// Returns the time by which the batch had been read.
    fn answer(
        &self,
        inbox: &Inbox,
        buffers: &mut [[u8; UDP_REPLY_BYTES]],
        waiting: &mut Vec<Waiting<ReturnAddress>>,
    ) -> Duration {
        let view = self.service.exposed.load();
        let mut batch = Batch { view: &view, now: uptime(), waiting, wants_lease: false };
        if let Some(exposed) = view.exposed.as_ref().filter(|_| inbox.datagrams().len() > 1) {
            exposed.snapshot.prefetch(inbox.datagrams().map(|(_, message)| message));
        }
        let replies = inbox.datagrams().zip(buffers).filter_map(|((peer, message), buffer)| {
            let length = self.take(message, peer, &mut batch, buffer)?;
            Some((peer, &buffer[..length]))
        });
        sys::send(&self.socket, replies);
        if batch.wants_lease {
            self.service.exposed.want_lease();
        }
        self.door.pass(batch.waiting);
        batch.now
    }

    /// The length of the reply, if there is one to send with this batch.
    #[inline]
    fn take(
        &self,
        message: &[u8],
        peer: &Peer,
        batch: &mut Batch,
        out: &mut [u8],
    ) -> Option<usize> {
        let Service { front, intake, seats, edge, .. } = &self.service;
        let (view, address) = (batch.view, || (self.socket.clone(), *peer));
        if let Some(edge) = edge
            && let Some(reply) = edge.intercept(message, Transport::Udp, view)
        {
            sys::send(&self.socket, (!reply.is_empty()).then_some((peer, reply.as_slice())));
            return None;
        }
        let mut wait = Wait::new(batch.now);
        let incoming = Incoming { message, client: peer.ip(), transport: Transport::Udp };
        match front.respond(view, incoming, &mut wait, batch.now, out).0 {
            Response::Reply(length) => return Some(length),
            Response::Wait => {
                batch.wants_lease |= wait.wants_lease();
                match seats.take(incoming, wait, view, address()) {
                    Some(query) => batch.waiting.push(query),
                    None => return front.fall_back(view, incoming, batch.now, out),
                }
            }
            Response::Update => {
                if !intake.offer(message, address()) {
                    send_verdict(address(), intake::busy_reply(message));
                }
            }
            Response::Silence => {}
        }
        None
    }
}
