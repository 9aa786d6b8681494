//! The edges of a follower, which the lab wraps to put it on a slow network or turn it hostile.

use septet_protocol::wire::Reply;
use septet_server::View;
use std::{net::SocketAddr, time::Duration};

/// Every method's default is what an honest process does.
pub trait Hooks: Send + Sync + 'static {
    /// The address to dial in order to reach a peer at `to`.
    fn route(&self, to: SocketAddr) -> SocketAddr {
        to
    }

    /// May change a reply on the transfer port. With none, the connection is left to idle.
    fn transfer(&self, reply: Reply) -> Option<Reply> {
        Some(reply)
    }

    /// How long such a reply is held back.
    fn transfer_delay(&self, _reply: &Reply) -> Duration {
        Duration::ZERO
    }

    /// Sees each block just before it is executed or rehearsed.
    fn execute(&self, _block: &septet_ledger::Block) {}

    /// Sees each version just before its signatures are put into it.
    fn assemble(&self, _executed: &septet_ledger::Executed) {}

    /// May change the view that queries are about to get.
    fn publish(&self, view: View) -> View {
        view
    }
}

/// The only conduct in `septet`.
pub struct Honest;

impl Hooks for Honest {}
