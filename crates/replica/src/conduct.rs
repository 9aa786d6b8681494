//! The edges of a replica, which the lab wraps to put it on a slow network or turn it hostile.

use std::net::SocketAddr;

/// Every method's default is what an honest replica does.
pub trait Conduct: Send + Sync + 'static {
    /// The address to dial in order to reach a peer at `to`.
    fn route(&self, to: SocketAddr) -> SocketAddr {
        to
    }
}

/// The only conduct in `septet`.
pub struct Honest;

impl Conduct for Honest {}
