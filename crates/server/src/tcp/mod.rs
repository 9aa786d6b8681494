//! TCP (RFC 7766): accepting connections, and keeping their number bounded.

mod connection;
mod opening;

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::Poll;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::{AbortHandle, Id, JoinSet};
use tokio::time::Instant;

use crate::budget::Budget;
use crate::front::Front;
use crate::hatch::is_shortage;
use crate::room::Seats;
use crate::rush::Rush;
use crate::stop::Phase;
use crate::tls::ServerKey;
use crate::{Edge, Entrance, Exposed, Hatch, Limits, Updates};

/// The wait after the system has run out of descriptors or memory.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// How long a server that is stopping waits for a message that a client has begun.
const STOPPING_IDLE: Duration = Duration::from_millis(200);

/// What all connections share.
pub struct Service {
    pub exposed: Exposed,
    pub front: Arc<Front>,
    pub updates: Arc<dyn Updates>,
    pub budget: Budget,
    pub seats: Seats,
    pub rush: Rush,
    pub edge: Option<Arc<dyn Edge>>,
    pub tls: ServerKey,
    pub phase: watch::Receiver<Phase>,
    pub limits: Limits,
}

impl Service {
    /// How long a connection may be idle.
    fn patience(&self, phase: Phase) -> Duration {
        match phase {
            Phase::Serving => self.limits.tcp_idle,
            _ => STOPPING_IDLE,
        }
    }
}

/// What a connection is doing.
#[derive(Clone, Copy)]
struct Activity {
    is_transferring: bool,
    /// When its client last sent a whole message, or was sent the verdict on an update.
    last_used: Instant,
}

/// Written by a connection's tasks, and read by the acceptor when it must close one.
struct SharedActivity {
    latest: Mutex<Activity>,
    /// Its updates that have passed the signature check and wait for their outcome.
    undecided_updates: Arc<AtomicUsize>,
}

impl SharedActivity {
    fn new() -> Self {
        let activity = Activity { is_transferring: false, last_used: Instant::now() };
        Self { latest: Mutex::new(activity), undecided_updates: Arc::default() }
    }

    /// The connection with the least is closed first.
    ///
    /// Rule: only work that takes a registrar's key or leave to transfer puts a connection above
    /// the others. Anyone can keep a query or a forged update waiting for as long as they like.
    fn rank(&self) -> (bool, Instant) {
        let latest = *self.latest.lock().unwrap_or_else(PoisonError::into_inner);
        let has_updates = self.undecided_updates.load(Relaxed) > 0;
        (latest.is_transferring || has_updates, latest.last_used)
    }

    fn set(&self, activity: Activity) {
        *self.latest.lock().unwrap_or_else(PoisonError::into_inner) = activity;
    }
}

/// Owns the listeners and every connection. Dropping it closes them.
pub struct Acceptor {
    entrances: Vec<Entrance>,
    service: Arc<Service>,
    tasks: JoinSet<io::Result<()>>,
    open: HashMap<Id, (AbortHandle, Arc<SharedActivity>)>,
}

impl Acceptor {
    pub fn new(
        listeners: Vec<std::net::TcpListener>,
        hatch: Option<Hatch>,
        service: Service,
    ) -> io::Result<Acceptor> {
        let listeners = listeners.into_iter().map(Entrance::of_listener);
        Ok(Acceptor {
            entrances: listeners.chain(hatch.map(Entrance::of_hatch)).collect::<Result<_, _>>()?,
            service: Arc::new(service),
            tasks: JoinSet::new(),
            open: HashMap::new(),
        })
    }

    /// Ends when the server is stopping and no connection is left.
    pub async fn run(mut self) {
        let mut phase = self.service.phase.clone();
        self.accept_while_serving(&mut phase).await;
        for entrance in std::mem::take(&mut self.entrances) {
            std::iter::from_fn(|| entrance.straggler()).for_each(|stream| self.admit(stream));
        }
        tokio::select! {
            () = async { while self.tasks.join_next().await.is_some() {} } => {}
            _ = phase.wait_for(|phase| *phase == Phase::Closed) => {}
        }
        self.tasks.shutdown().await;
    }

    async fn accept_while_serving(&mut self, phase: &mut watch::Receiver<Phase>) {
        loop {
            tokio::select! {
                biased;
                _ = phase.changed() => return,
                Some(ended) = self.tasks.join_next_with_id() => {
                    // A connection's errors are its client's business.
                    self.open.remove(&ended.map_or_else(|error| error.id(), |(id, _)| id));
                }
                accepted = accept(&mut self.entrances) => match accepted {
                    Ok(stream) => self.admit(stream),
                    Err(error) => self.recover(error).await,
                },
            }
        }
    }

    /// Refusing the newcomer instead would let anyone lock the port with idle connections.
    fn admit(&mut self, stream: TcpStream) {
        if self.open.len() >= self.service.limits.tcp_connections {
            self.close_idlest();
        }
        let activity = Arc::new(SharedActivity::new());
        let task = self.tasks.spawn(opening::serve(stream, self.service.clone(), activity.clone()));
        self.open.insert(task.id(), (task, activity));
    }

    async fn recover(&mut self, error: io::Error) {
        if is_shortage(&error) {
            tracing::warn!(%error, "cannot accept DNS over TCP; raise the limit on open files");
            self.close_idlest();
            tokio::time::sleep(ACCEPT_PAUSE).await;
        }
    }

    fn close_idlest(&mut self) {
        let idlest = self.open.iter().min_by_key(|(_, (_, activity))| activity.rank());
        if let Some((task, _)) = idlest.map(|(id, _)| *id).and_then(|id| self.open.remove(&id)) {
            task.abort();
        }
    }
}

/// Accepts from any entrance. They take turns, so that a flood on one does not starve the others.
async fn accept(entrances: &mut [Entrance]) -> io::Result<TcpStream> {
    entrances.rotate_left(1.min(entrances.len()));
    poll_fn(|context| {
        let mut polls = entrances.iter().map(|entrance| entrance.poll_accept(context));
        polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
    })
    .await
}
