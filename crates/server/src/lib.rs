//! DNS over UDP, TCP and TLS.
//!
//! Queries are answered from the [`View`] that is [`Exposed`]: UDP on a crew of plain threads for
//! each address, TCP and TLS on a runtime of their own. The replica decides what is fresh, and
//! [`View::respond`] enforces it. A query that must wait for a lease or a version delays no other.
//! Updates are passed to [`Updates`], and answered when it has a verdict.

mod address;
mod bell;
mod budget;
mod clocks;
mod counts;
mod demand;
mod exposed;
mod fences;
mod front;
mod handback;
mod hatch;
mod intake;
pub mod late_binding;
mod listener;
mod lobby;
mod mailbox;
pub mod outside;
mod overtaken;
mod quota_order;
mod repeats;
mod respond;
mod room;
mod rush;
mod secondaries;
mod sequencer;
pub mod settings;
pub mod shared_file;
pub mod slate;
mod sockets;
mod stop;
mod succession;
mod sys;
mod tcp;
#[cfg(feature = "testing")]
pub mod testing;
pub mod text_file;
pub mod tls;
pub mod tsig;
mod udp;
mod updates;
mod verdict;
mod view;
mod vigil;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use septet_zone::answer::Transport;
use tokio::sync::watch;
use tokio::task::JoinSet;

pub use crate::clocks::{since_boot, thread_time, uptime};
pub use crate::counts::{Counts, SIZE_STEP_BYTES, Sizes, counts, totals};
pub use crate::demand::Demand;
pub use crate::exposed::Exposed;
pub use crate::fences::{FactSet, Fences};
use crate::front::Front;
pub use crate::front::rate_limited_lately;
pub use crate::handback::{HandBack, HandedBack};
pub use crate::hatch::{Entrance, Hatch, Porter, Unserved};
use crate::intake::Intake;
pub use crate::listener::{Capacity, Listener, Slot, source_of};
pub use crate::mailbox::{Reply, ReplyTo};
pub use crate::overtaken::{Moment, OVERTAKEN, OVERTAKEN_FOR, Overtaken};
pub use crate::quota_order::{Amount, Claim};
pub use crate::repeats::{REPEAT_WAIT, Repeatable, Repeats};
pub use crate::respond::{OUTAGE, Response, Wait};
use crate::room::Seats;
pub use crate::secondaries::{
    Journal, LastTransfer, Messages, Serials, TRANSFER_PROHIBITED, failing_secondaries,
    is_transferring, last_transfers,
};
pub use crate::sequencer::{Dated, Place, Sequencer, Stakes};
pub use crate::settings::Settings;
pub use crate::sockets::{Sockets, listen_even_if_absent, make_room_for_files};
pub use crate::stop::{Grace, Server};
use crate::stop::{Phase, UntilClosing, is_left_to_heir};
pub use crate::sys::{
    BATCH, Inbox, Peer, adopt, bequeath, is_clock_synchronized, kill_with_parent, send,
    set_thread_urgent, start_with_receive_buffer,
};
pub use crate::udp::{Next, Pace};
pub use crate::updates::{Batches, NoUpdates, Prospect, Updates};
pub use crate::verdict::{
    BEHIND_UNKNOWN, BUSY, BUSY_ERROR, KEY_MAY_COME, OVER_SHARE_ERROR, Verdict,
};
pub use crate::view::{Denials, Outage, Served, Undecided, Unsealed, View};
pub use crate::vigil::Vigil;
pub use address::read_address;

/// Bounds on what strangers can make the server hold.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Open TCP connections. One more closes the idlest of the address that has the most.
    pub tcp_connections: usize,
    /// Those of one IPv4 address or IPv6 /56. One more closes the idlest of them.
    pub tcp_connections_per_source: usize,
    /// A connection is closed after this long with no whole message in, no bytes out and no
    /// reply to wait for (RFC 7766 §6.2.3).
    pub tcp_idle: Duration,
    /// Memory for waiting queries, each counted as its length and 256 bytes. One that does not fit
    /// is refused. TCP and each UDP thread have this much, and a quarter more for queries that ask
    /// for a height above the fenced one. Each connection also has a small reserve of its own.
    pub waiting_query_bytes: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            // Five for each of a stranger's 1,000 addresses, and 1,500 for all others.
            tcp_connections: 6_500,
            tcp_connections_per_source: 512,
            tcp_idle: Duration::from_secs(10),
            // About 100,000 queries: more than a busy replica gets in one lease time.
            waiting_query_bytes: 32 << 20,
        }
    }
}

/// Stands between the sockets and the server. Only the lab has one, to make a replica hostile.
pub trait Edge: Send + Sync + 'static {
    /// Sees each message first, TLS counting as TCP. None leaves it to the server. Otherwise the
    /// bytes are the whole reply, or there is none if they are empty. To rewrite a reply, get it
    /// from [`View::respond`].
    fn intercept(&self, message: &[u8], transport: Transport, view: &Arc<View>) -> Option<Vec<u8>>;
}

/// How to serve.
#[derive(Default)]
pub struct Options {
    /// What strangers can make it hold.
    pub limits: Limits,
    /// The operator's choices.
    pub settings: Settings,
    /// Where an IXFR can start, besides the versions that this server has sent.
    pub serials: Arc<Serials>,
    /// While this is set, the TCP ports speak [`tls`] too.
    pub tls: tls::ServerKey,
    /// None, except in the lab.
    pub edge: Option<Arc<dyn Edge>>,
    /// The sites of this cluster and of earlier ones. A [hidden](Settings::hidden) server answers them
    /// over TCP, since behind a firewall they can learn in no other way that their zone is stale.
    pub is_site: Option<front::IsSite>,
    /// The way to its [heir](Grace::has_heir) for TCP connections.
    pub hand_back: Option<HandBack>,
}

/// Serves `sockets` with the default [`Options`]. Must be called inside a tokio runtime.
pub fn serve(sockets: Sockets, exposed: Exposed, updates: Arc<dyn Updates>) -> io::Result<Server> {
    serve_with(Options::default(), sockets, exposed, updates)
}

/// As [`serve`], with other options.
pub fn serve_with(
    Options { limits, settings, serials, tls, edge, is_site, hand_back }: Options,
    sockets: Sockets,
    exposed: Exposed,
    updates: Arc<dyn Updates>,
) -> io::Result<Server> {
    let (mut tasks, phase) = (JoinSet::new(), watch::Sender::new(Phase::Serving));
    let updates = Arc::new(UntilClosing { updates, phase: phase.subscribe() });
    let seats =
        [sockets.udp.len(), 1].map(|n| Seats::new(limits.waiting_query_bytes.saturating_mul(n)));

    let front = Arc::new(Front::new(&settings, serials)?.open_to(is_site));
    let (chores, mut phases) =
        (secondaries::notify::run(front.primary.clone(), exposed.clone()), phase.subscribe());
    tasks.spawn(async move {
        tokio::select! {
            () = chores => {}
            _ = phases.changed() => {}
        }
    });

    let (intake, clerk) = Intake::new(updates.clone(), settings.listed());
    let leaves_updates_to_heir = Arc::<AtomicBool>::default();
    let (limiter, is_leaving) = (front.clone(), leaves_updates_to_heir.clone());
    let without_heir = stop::closing_without_heir(phase.subscribe(), is_leaving.clone());
    tasks.spawn(clerk.run_until(without_heir, move |to, reply| {
        if !is_left_to_heir(&is_leaving, &reply) {
            udp::send_verdict(&limiter, to, reply);
        }
    }));
    let for_udp = udp::Service {
        exposed: exposed.clone(),
        front: front.clone(),
        intake,
        seats: seats[0].clone(),
        edge: edge.clone(),
        linger: settings.linger(),
    };

    let reactor = tcp::Reactor::start()?;
    let service = tcp::Service {
        exposed,
        front,
        updates,
        seats: seats[1].clone(),
        edge,
        rush: Default::default(),
        loans: Default::default(),
        output_loans: Default::default(),
        traffic: reactor.traffic.clone(),
        tls,
        phase: phase.subscribe(),
        leaves_updates_to_heir: leaves_updates_to_heir.clone(),
        hand_back,
        limits,
        listed: settings.listed(),
    };
    let capacity = Capacity {
        connections: limits.tcp_connections,
        connections_per_source: limits.tcp_connections_per_source,
        threads: tokio::runtime::Handle::current().metrics().num_workers(),
    };
    let entrances = sockets.tcp.into_iter().map(Entrance::of_listener);
    let entrances = entrances.chain(sockets.hatch.map(Entrance::of_hatch));
    let entrances = {
        let _inside = reactor.handle.enter();
        entrances.collect::<Result<_, _>>()?
    };
    let serving = reactor.handle.spawn(tcp::run(Listener::new(entrances, capacity), service));
    tasks.spawn(async move { drop((serving.await, reactor)) });
    let workers = udp::Workers::start(sockets.udp, for_udp)?;
    Ok(Server { tasks, workers, seats, phase, leaves_updates_to_heir })
}
