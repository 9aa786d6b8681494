//! DNS over UDP and TCP.
//!
//! Queries are answered at once from the snapshot that is [`Exposed`]: UDP on one plain thread for
//! each socket, TCP on the tokio runtime. Updates are passed to [`Updates`], and answered when it
//! has a verdict. A query never waits for an update.

mod exposed;
mod fences;
mod intake;
mod respond;
mod sockets;
mod sys;
mod tcp;
mod udp;
mod view;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;

pub use crate::exposed::Exposed;
pub use crate::fences::Fences;
use crate::intake::{Budget, Intake};
pub use crate::intake::{Updates, Verdict};
pub use crate::sockets::Sockets;
pub use crate::view::{Served, View, uptime};

/// Bounds on what strangers can make the server hold.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Open TCP connections. One more closes the one that has been idle longest.
    pub tcp_connections: usize,
    /// A connection is closed after this long with no whole message in, no bytes out and no
    /// verdict to wait for (RFC 7766 §6.2.3).
    pub tcp_idle: Duration,
    /// Memory for updates that wait for their verdict. One that does not fit gets SERVFAIL. UDP
    /// and TCP have this much each, so that forged datagrams cannot crowd out connections.
    pub waiting_update_bytes: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            // Half of the usual limit on open files.
            tcp_connections: 512,
            tcp_idle: Duration::from_secs(10),
            waiting_update_bytes: 64 << 20,
        }
    }
}

/// A running server. Dropping it stops it, and waits up to 0.1 s for its threads.
///
/// The sockets are closed and never shut down: another process may be serving them too.
#[must_use = "dropping a server stops it"]
pub struct Server {
    _tasks: JoinSet<()>,
    _workers: udp::Workers,
}

/// Serves `sockets` with the default [`Limits`]. Must be called inside a tokio runtime.
pub fn serve(sockets: Sockets, exposed: Exposed, updates: Arc<dyn Updates>) -> io::Result<Server> {
    serve_within(Limits::default(), sockets, exposed, updates)
}

/// As [`serve`], with other limits.
pub fn serve_within(
    limits: Limits,
    sockets: Sockets,
    exposed: Exposed,
    updates: Arc<dyn Updates>,
) -> io::Result<Server> {
    let mut tasks = JoinSet::new();
    let budget = || Budget::new(limits.waiting_update_bytes);

    let (intake, clerk) = Intake::new(updates.clone(), budget());
    tasks.spawn(clerk.run(udp::send_verdict));
    let workers = udp::Workers::start(sockets.udp, &exposed, &intake)?;

    let service = tcp::Service { exposed, updates, budget: budget(), limits };
    tasks.spawn(tcp::Acceptor::new(sockets.tcp, service)?.run());
    Ok(Server { _tasks: tasks, _workers: workers })
}
