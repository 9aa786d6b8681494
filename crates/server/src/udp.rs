//! UDP: one thread for each socket, which receives, answers and sends in batches.

use std::io;
use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use septet_zone::answer::{Transport, UDP_REPLY_BYTES};

use crate::Exposed;
use crate::intake::{self, Intake};
use crate::respond::{self, Response};
use crate::sys::{self, BATCH, Inbox, Peer};

/// How often an idle thread looks whether it should stop. It cannot be woken by shutting its
/// socket down, which would silence the other processes that hold the socket too.
const STOP_CHECK: Duration = Duration::from_millis(100);

/// Where the verdict of an update goes.
pub type ReturnAddress = (Arc<UdpSocket>, Peer);

pub fn send_verdict((socket, peer): ReturnAddress, reply: Vec<u8>) {
    sys::send(&socket, [(&peer, reply.as_slice())]);
}

/// The threads. Dropping this stops them.
#[derive(Default)]
pub struct Workers {
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Workers {
    pub fn start(
        sockets: Vec<UdpSocket>,
        exposed: &Exposed,
        intake: &Intake<ReturnAddress>,
    ) -> io::Result<Workers> {
        let mut workers = Workers::default();
        for (i, socket) in sockets.into_iter().enumerate() {
            socket.set_nonblocking(false)?;
            socket.set_read_timeout(Some(STOP_CHECK))?;
            let worker = Worker {
                socket: Arc::new(socket),
                exposed: exposed.clone(),
                intake: intake.clone(),
            };
            let stop = workers.stop.clone();
            let thread = thread::Builder::new().name(format!("udp-{i}"));
            workers.threads.push(thread.spawn(move || worker.run(&stop))?);
        }
        Ok(workers)
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            // A panic was reported when it happened.
            let _ = thread.join();
        }
    }
}

struct Worker {
    socket: Arc<UdpSocket>,
    exposed: Exposed,
    intake: Intake<ReturnAddress>,
}

impl Worker {
    fn run(&self, stop: &AtomicBool) {
        let mut inbox = Inbox::new();
        let mut replies = vec![[0; UDP_REPLY_BYTES]; BATCH];
        while !stop.load(Ordering::Relaxed) {
            match inbox.receive(&self.socket) {
                Ok(()) => self.answer(&inbox, &mut replies),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot receive DNS over UDP; trying again");
                    thread::sleep(STOP_CHECK);
                }
            }
        }
    }

    fn answer(&self, inbox: &Inbox, replies: &mut [[u8; UDP_REPLY_BYTES]]) {
        let snapshot = self.exposed.load();
        let replies = inbox.datagrams().zip(replies).filter_map(|((peer, message), buffer)| {
            match respond::to_message(
                message,
                snapshot.exposed.as_ref().map(|served| &served.snapshot),
                Transport::Udp,
                buffer,
            ) {
                Response::Reply(length) => return Some((peer, &buffer[..length])),
                Response::Update => self.pass_on(message, peer),
                Response::Silence => {}
            }
            None
        });
        sys::send(&self.socket, replies);
    }

    fn pass_on(&self, update: &[u8], peer: &Peer) {
        if !self.intake.offer(update, (self.socket.clone(), *peer)) {
            sys::send(&self.socket, [(peer, intake::busy_reply(update).as_slice())]);
        }
    }
}
