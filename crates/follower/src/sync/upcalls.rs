//! What transfers need to know from the program that runs the follower.

use crate::runtime::{Reader, Writer};
use futures::future::BoxFuture;
use septet_protocol::wire::{Reply, Request};

/// The process's part in consensus.
pub trait Role: Send + Sync {
    /// Whether it votes at the moment. It then hears of each block, and seldom has to ask for versions.
    fn votes(&self) -> bool;

    /// Whether its disk holds all that it is known to have held. It has not caught up until then.
    fn disk_is_sound(&self) -> Reader<bool>;
}

/// Answers the requests on a transfer port that need a voter's keys or state.
pub trait Control: Send + Sync {
    /// With no reply, the asker is told that the process lacks what was asked for.
    fn answer(&self, request: Request, is_loading: bool) -> BoxFuture<'_, Option<Reply>>;
}

/// A process that only follows. It never votes, and has no votes that its disk could lose.
pub struct Bystander;

impl Role for Bystander {
    fn votes(&self) -> bool {
        false
    }

    fn disk_is_sound(&self) -> Reader<bool> {
        Writer::new(true).reader()
    }
}

impl Control for Bystander {
    fn answer(&self, _: Request, _: bool) -> BoxFuture<'_, Option<Reply>> {
        Box::pin(async { None })
    }
}
