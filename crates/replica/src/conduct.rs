//! The edges of a replica, which the lab wraps to put it on a slow network or turn it hostile.

use septet_server::Edge;
use std::{net::SocketAddr, sync::Arc};

/// Every method's default is what an honest replica does.
pub trait Conduct: Send + Sync + 'static {
    /// The address to dial in order to reach a peer at `to`.
    fn route(&self, to: SocketAddr) -> SocketAddr {
        to
    }

    /// What stands between the DNS sockets and the server. It is asked for once, at the start.
    fn edge(&self) -> Option<Arc<dyn Edge>> {
        None
    }
}

/// The only conduct in `septet`.
pub struct Honest;

impl Conduct for Honest {}
