//! UDP: for each address a crew of threads, which receive, answer and send in batches, and as many
//! ushers for the queries that wait.

mod crew;
mod held;
mod pace;
mod usher;

use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{io, mem};

use septet_zone::answer::{Transport, UDP_REPLY_BYTES};

use self::crew::{Crew, Round};
use self::held::Held;
use self::pace::{Next, Pace};
use self::usher::{Door, Usher};
use crate::front::{Front, Incoming};
use crate::intake::Intake;
use crate::room::{Seats, Waiting};
use crate::sys::{self, BATCH, Inbox, Peer};
use crate::{Edge, Exposed, Response, View, Wait, uptime};

/// How often an idle lead looks whether it should stop. It cannot be woken by shutting its sockets
/// down, which would silence the other processes that hold them too.
const STOP_CHECK: Duration = Duration::from_millis(16);
/// A lead that is held up cannot call for help. So one helper reads this often without a call.
const DEPUTY_CHECK: Duration = Duration::from_millis(16);
/// The numbers of those two in their crew.
const LEAD: usize = 0;
const DEPUTY: usize = 1;

/// Where a reply goes that is not sent at once.
pub type ReturnAddress = (Arc<UdpSocket>, Peer);

/// Sends the reply to an update, within the rate limit.
pub fn send_verdict(front: &Front, (socket, peer): ReturnAddress, reply: Vec<u8>) {
    if let Some(reply) = front.limit_update_reply(peer.ip(), reply, uptime()) {
        sys::send(&socket, [(&peer, reply.as_slice())]);
    }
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
#[derive(Default)]
pub struct Workers {
    stop: Arc<AtomicBool>,
    crews: Vec<Arc<Crew>>,
    threads: Vec<JoinHandle<()>>,
    ushers: Vec<Usher>,
}

impl Workers {
    /// Returns once all threads run, which on a busy machine may be long after they were made.
    pub fn start(sockets: Vec<UdpSocket>, service: Service) -> io::Result<Workers> {
        let mut workers = Workers::default();
        for crew in Crew::form(sockets)? {
            workers.start_crew(Arc::new(crew), &service)?;
        }
        Ok(workers)
    }

    fn start_crew(&mut self, crew: Arc<Crew>, service: &Service) -> io::Result<()> {
        self.crews.push(crew.clone());
        let mut doors = Vec::new();
        for _ in &crew.sockets {
            let usher = Usher::start(service.exposed.clone(), service.front.clone())?;
            doors.push(usher.door());
            self.ushers.push(usher);
        }
        let (starting, all_run) = mpsc::channel::<()>();
        for (number, socket) in crew.sockets.iter().cloned().enumerate() {
            let worker = Worker { socket, service: service.clone(), doors: doors.clone() };
            let (crew, stop, starting) = (crew.clone(), self.stop.clone(), starting.clone());
            let thread = thread::Builder::new().name(format!("udp-{}", self.threads.len()));
            self.threads.push(thread.spawn(move || {
                drop(starting);
                worker.run(&crew, number, &stop);
            })?);
        }
        drop(starting);
        let _disconnected = all_run.recv();
        Ok(())
    }

    /// Stops reading, and blocks until all that was read is answered: at the latest by `deadline`,
    /// from the fallback.
    pub fn finish(&mut self, deadline: Duration) {
        self.stop.store(true, Ordering::Relaxed);
        self.crews.iter().for_each(|crew| crew.dismiss());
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
    /// For its replies, whichever of the crew's sockets the queries came by.
    socket: Arc<UdpSocket>,
    service: Service,
    /// Used in turn: one thread can read more queries than one usher can answer.
    doors: Vec<Door>,
}

/// The messages of one system call.
struct Batch<'a> {
    view: &'a Arc<View>,
    now: Duration,
    waiting: &'a mut Vec<Waiting<ReturnAddress>>,
}

impl Worker {
    fn run(&self, crew: &Crew, number: usize, stop: &AtomicBool) {
        let (mut inbox, mut round) = (Inbox::new(), Round::new(crew, number));
        let (mut replies, mut waiting) = (vec![[0; UDP_REPLY_BYTES]; BATCH], Vec::new());
        let mut pace = Pace::new(if number == LEAD { self.service.linger } else { Duration::ZERO });
        let (mut doors, mut patience) = (self.doors.iter().cycle(), Duration::ZERO);
        let mut held = Held::new(self.service.exposed.clone());
        let mut answer = |inbox: &Inbox, arrived| {
            self.answer(inbox, arrived, &mut replies, &mut waiting);
            if !waiting.is_empty() {
                doors.next().expect("a crew has an usher").pass(&mut waiting);
            }
        };
        while !stop.load(Ordering::Relaxed) {
            let failure = round.gather(&mut inbox, mem::take(&mut patience)).err();
            let now = uptime();
            let next = pace.after(inbox.datagrams().len(), now);
            if next == Next::Call {
                crew.call_helper();
            }
            held.pass(&mut inbox, now, matches!(next, Next::Read | Next::Call), &mut answer);
            match next {
                Next::Read | Next::Call => {}
                Next::Linger(length) => thread::sleep(length),
                Next::Wait if number == LEAD => patience = STOP_CHECK,
                Next::Wait if number == DEPUTY => crew.rest(DEPUTY_CHECK),
                Next::Wait => crew.rest(Duration::MAX),
            }
            if let Some(error) = failure.filter(|e| e.kind() != io::ErrorKind::Interrupted) {
                tracing::warn!(%error, "cannot receive DNS over UDP; trying again");
                thread::sleep(STOP_CHECK);
            }
        }
        held.reduce_to(0, answer);
    }

    /// All of the inbox had arrived by `now`.
    fn answer(
        &self,
        inbox: &Inbox,
        now: Duration,
        buffers: &mut [[u8; UDP_REPLY_BYTES]],
        waiting: &mut Vec<Waiting<ReturnAddress>>,
    ) {
        let view = self.service.exposed.load();
        let mut batch = Batch { view: &view, now, waiting };
        let newest = view.unsealed.as_ref().map(|it| &it.served).or(view.exposed.as_ref());
        if let Some(exposed) = newest.filter(|_| inbox.datagrams().len() > 1) {
            exposed.snapshot.prefetch(inbox.datagrams().map(|(_, message)| message));
        }
        let replies = inbox.datagrams().zip(buffers).filter_map(|((peer, message), buffer)| {
            let length = self.take(message, peer, &mut batch, buffer)?;
            Some((peer, &buffer[..length]))
        });
        sys::send(&self.socket, replies);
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
            Response::Wait => match seats.take(incoming, wait, view, address()) {
                Some(query) => batch.waiting.push(query),
                None => return front.fall_back(view, incoming, batch.now, out),
            },
            // One that finds no room gets silence: `nsupdate` then sends again, but not after an error.
            Response::Update => drop(intake.offer(message, peer.ip(), address())),
            Response::Silence => {}
        }
        None
    }
}
