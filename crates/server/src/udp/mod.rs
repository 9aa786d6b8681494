//! UDP: for each address a crew of threads, which receive, answer and send in batches.

mod crew;
mod held;
mod pace;
mod parcels;
mod worker;

use std::io;
use std::net::UdpSocket;
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use self::crew::Crew;
pub use self::pace::{Next, Pace};
use self::parcels::Room;
use self::worker::Worker;
use crate::front::Front;
use crate::intake::Intake;
use crate::room::Seats;
use crate::sys::{self, Peer};
use crate::{Edge, Exposed, uptime};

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
    /// Set when reading is to stop.
    deadline: Arc<OnceLock<Duration>>,
    crews: Vec<Arc<Crew>>,
    threads: Vec<JoinHandle<()>>,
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
        let (exposed, seats) = (service.exposed.clone(), service.seats.clone());
        let room = Arc::new(Room::new(exposed, seats, crew.bell.clone(), crew.sockets.len()));
        let (starting, all_run) = mpsc::channel::<()>();
        for (number, socket) in crew.sockets.iter().cloned().enumerate() {
            let worker =
                Worker { socket, service: service.clone(), crew: crew.clone(), room: room.clone() };
            let (deadline, starting) = (self.deadline.clone(), starting.clone());
            let thread = thread::Builder::new().name(format!("udp-{}", self.threads.len()));
            self.threads.push(thread.spawn(move || {
                drop(starting);
                worker.run(number, &deadline);
            })?);
        }
        drop(starting);
        let _disconnected = all_run.recv();
        Ok(())
    }

    /// Stops reading, and blocks until all that was read is answered: at the latest by `deadline`,
    /// from the fallback.
    pub fn finish(&mut self, deadline: Duration) {
        self.deadline.get_or_init(|| deadline);
        self.crews.iter().for_each(|crew| crew.dismiss());
        for thread in self.threads.drain(..) {
            // A panic was reported when it happened.
            let _ = thread.join();
        }
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.finish(Duration::ZERO);
    }
}
