//! Accepts the TCP connections of a public port, and shares that port fairly among their sources.
//!
//! A *source* is an IPv4 address or an IPv6 /56. Nobody can complete a TCP handshake from an
//! address at which they receive nothing, so a stranger has only so many. Two things are shared:
//!
//! - [`slots`]: the open connections. When there are too many, the source with the most loses one.
//! - [`turns`]: the time of the threads. The source that has had the least goes next.
//!
//! Rule: nothing that can be done without a registrar's key earns a larger share of either.

mod fair_queue;
mod footprint;
mod slots;
mod stopwatch;
mod turns;

use std::future::poll_fn;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::Poll;
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::Instant;

pub(crate) use self::footprint::keep_warm;
use self::slots::Slots;
pub(crate) use self::turns::{
    Turns, end_turn, end_turn_if_long, end_turn_in_rush, yield_within_turn,
};
use crate::Entrance;
use crate::hatch::{Caller, is_shortage};

/// The wait after the system has run out of descriptors or memory.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// A connection that has had to make room keeps its descriptor until its task has been dropped. While so many
/// wait for that, none is accepted. A stream of callers would otherwise use up all of the process's descriptors.
const MAX_CLOSING: usize = 32;
/// The limit on open files that [`Capacity::connections`] assumes: the one that a replica is given.
const FULL_OPEN_FILES: u64 = 10_000;

/// What the connections of one [`Listener`] may take together.
#[derive(Clone, Copy)]
pub struct Capacity {
    /// Open connections. If the process may open fewer than 10,000 files, this falls in proportion.
    pub connections: usize,
    /// Open connections of one source.
    pub connections_per_source: usize,
    /// Threads that serve them at a time. All but one come from the runtime's blocking pool.
    pub threads: usize,
}

/// Owns the entrances and every connection. Dropping it closes them.
pub struct Listener {
    entrances: Vec<Entrance>,
    tasks: JoinSet<()>,
    slots: Slots,
    turns: Arc<Turns>,
}

/// One connection's share of its listener. Its task says here what it is doing.
pub struct Slot {
    source: IpAddr,
    is_listed: bool,
    turns: Arc<Turns>,
    activity: Mutex<Activity>,
    undecided_updates: AtomicUsize,
    has_brought_update: AtomicBool,
}

#[derive(Clone, Copy)]
struct Activity {
    is_transferring: bool,
    last_used: Instant,
}

impl Listener {
    /// Must be made inside a tokio runtime, on which the connections will run.
    pub fn new(entrances: Vec<Entrance>, capacity: Capacity) -> Self {
        let files = getrlimit(Resource::RLIMIT_NOFILE).map_or(FULL_OPEN_FILES, |(soft, _)| soft);
        let most = capacity.connections as u64 * files.min(FULL_OPEN_FILES);
        let most = most.div_ceil(FULL_OPEN_FILES) as usize;
        let slots = Slots::new(most, capacity.connections_per_source);
        Self { entrances, tasks: JoinSet::new(), slots, turns: Turns::new(capacity.threads) }
    }

    /// The next connection, for [`Listener::spawn`]. Nothing is lost if this is cancelled.
    pub async fn accept(&mut self) -> (TcpStream, SocketAddr) {
        let (caller, from) = self.accept_caller().await;
        (caller.stream, from)
    }

    pub(crate) async fn accept_caller(&mut self) -> (Caller<TcpStream>, SocketAddr) {
        loop {
            // The entrances take turns, so that a flood on one does not starve the others.
            let first = 1.min(self.entrances.len());
            self.entrances.rotate_left(first);
            let accept = poll_fn(|context| {
                let mut polls = self.entrances.iter().map(|it| it.poll_caller(context));
                polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
            });
            let may_accept = self.tasks.len() < self.slots.len() + MAX_CLOSING;
            tokio::select! {
                biased;
                Some(ended) = self.tasks.join_next_with_id() => {
                    self.slots.remove(ended.map_or_else(|error| error.id(), |(id, ())| id));
                }
                accepted = accept, if may_accept => match accepted.and_then(|it| Ok((it.stream.peer_addr()?, it))) {
                    Ok((from, caller)) => return (caller, from),
                    Err(error) if is_shortage(&error) => {
                        tracing::warn!(%error, "cannot accept over TCP; raise the limit on open files");
                        self.slots.close_one();
                        tokio::time::sleep(ACCEPT_PAUSE).await;
                    }
                    Err(_already_gone) => {}
                },
            }
        }
    }

    /// Runs what `serve` returns, in its source's turns, until it ends or must make room. If there
    /// is no room, another connection is closed: refusing would let anyone lock the port.
    pub fn spawn<F>(&mut self, from: IpAddr, is_listed: bool, serve: impl FnOnce(Arc<Slot>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let slot = Arc::new(Slot {
            source: source_of(from),
            is_listed,
            turns: self.turns.clone(),
            activity: Activity { is_transferring: false, last_used: Instant::now() }.into(),
            undecided_updates: AtomicUsize::new(0),
            has_brought_update: AtomicBool::new(false),
        });
        let task = self.tasks.spawn(self.turns.run(slot.source, is_listed, serve(slot.clone())));
        self.slots.insert(slot, task);
    }

    /// Stops accepting. Returns the connections that no other server can take any more.
    pub(crate) fn close_entrances(&mut self) -> Vec<Caller<TcpStream>> {
        let entrances = std::mem::take(&mut self.entrances);
        entrances.iter().flat_map(|entrance| std::iter::from_fn(|| entrance.straggler())).collect()
    }

    /// Waits for all connections to end. Those that are left at `deadline` are cut.
    pub(crate) async fn finish(mut self, deadline: impl Future) {
        tokio::select! {
            () = async { while self.tasks.join_next().await.is_some() {} } => {}
            _ = deadline => {}
        }
        self.tasks.shutdown().await;
    }
}

impl Slot {
    /// Of one source's connections, the one that was used longest ago is closed first.
    pub fn set_activity(&self, last_used: Instant, is_transferring: bool) {
        *self.activity.lock().unwrap_or_else(PoisonError::into_inner) =
            Activity { is_transferring, last_used };
    }

    /// See [`Turns::run_part`].
    pub(crate) async fn run_part(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.turns.run_part(self.source, self.is_listed, work).await
    }

    pub(crate) fn is_listed(&self) -> bool {
        self.is_listed
    }

    /// The connection is the first to bring an update that a registrar has signed.
    pub(crate) fn update_taken(&self) {
        self.undecided_updates.fetch_add(1, Relaxed);
        self.has_brought_update.store(true, Relaxed);
        self.turns.credit(self.source);
    }

    /// That update has its verdict.
    pub(crate) fn update_decided(&self) {
        self.undecided_updates.fetch_sub(1, Relaxed);
    }

    /// Whether it has ever been the first to bring one.
    pub(crate) fn has_brought_update(&self) -> bool {
        self.has_brought_update.load(Relaxed)
    }

    pub(crate) fn has_undecided_update(&self) -> bool {
        self.undecided_updates.load(Relaxed) > 0
    }

    /// Whether it is doing what takes a registrar's key or leave to transfer, and when it was last
    /// used. Anyone can keep a query or a forged update waiting for as long as they like.
    fn rank(&self) -> (bool, Instant) {
        let activity = *self.activity.lock().unwrap_or_else(PoisonError::into_inner);
        (activity.is_transferring || self.has_undecided_update(), activity.last_used)
    }
}

/// The source that `address` belongs to.
pub fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(v6) => Ipv6Addr::from_bits(v6.to_bits() >> 72 << 72).into(),
        v4 => v4,
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn callers_wait_while_many_connections_are_yet_to_be_closed() {
        let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let call = |_| std::net::TcpStream::connect(port.local_addr().unwrap()).unwrap();
        let _callers = Vec::from_iter((0..2 * MAX_CLOSING).map(call));
        let capacity = Capacity { connections: 1, connections_per_source: 1, threads: 1 };
        let mut listener = Listener::new(vec![Entrance::of_listener(port).unwrap()], capacity);
        let (mut next, mut open) = (Some(listener.accept().await), 0);
        // No other task runs meanwhile.
        while let Some((stream, from)) = next {
            listener.spawn(from.ip(), false, |_| std::future::pending().map(|()| drop(stream)));
            (next, open) = (listener.accept().now_or_never(), open + 1);
        }
        assert_eq!(open, 1 + MAX_CLOSING);
        listener.accept().await;
    }
}
