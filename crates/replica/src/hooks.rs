//! The edges of a replica, which the lab wraps to put it on a slow network or turn it hostile.

use crate::Inside;
use bytes::Bytes;
use futures::future::BoxFuture;
use septet_ledger::Block;
use septet_protocol::{
    Peer,
    outage::{Answer, Question},
    wire::{BatchId, Lane, Reply},
};
use septet_server::{Edge, View};
use septet_threshold::Share;
use std::{net::SocketAddr, sync::Arc, time::Duration};

/// Every method's default is what an honest replica does.
pub trait Conduct: Send + Sync + 'static {
    /// The address to dial in order to reach a peer at `to`.
    fn route(&self, to: SocketAddr) -> SocketAddr {
        to
    }

    /// A task to run beside the replica's own, from when its links are up until it ends.
    fn run(self: Arc<Self>, _inside: Inside) -> Option<BoxFuture<'static, ()>> {
        None
    }

    /// Whether messages for peers go to [`Self::divert`], and not onto the links.
    fn diverts(&self) -> bool {
        false
    }

    /// Takes one message for one peer. [`Inside::send`] would send it.
    fn divert(&self, _lane: Lane, _to: Peer, _message: Bytes) {}

    /// Whether the replica proposes only blocks for whose date it would vote.
    fn heeds_dates(&self) -> bool {
        true
    }

    /// May change the block that the replica is about to propose.
    fn propose(&self, _block: &mut Block) {}

    /// Learns what a batch signs, and with which share, before its first packet is sent.
    fn sign(&self, _batch: BatchId, _share: &Arc<Share>, _messages: &[Vec<u8>]) {}

    /// Learns that round 2 of a batch is about to open.
    fn commit(&self, _batch: BatchId) {}

    /// May answer a question for a pledge in the replica's place.
    fn pledge(&self, _question: &Question) -> Option<Answer> {
        None
    }

    /// May change a reply on the transfer port. With none, the connection is left to idle.
    fn transfer(&self, reply: Reply) -> Option<Reply> {
        Some(reply)
    }

    /// How long such a reply is held back.
    fn transfer_delay(&self, _reply: &Reply) -> Duration {
        Duration::ZERO
    }

    /// May change the view that queries are about to get.
    fn publish(&self, view: View) -> View {
        view
    }

    /// What stands between the DNS sockets and the server. It is asked for once, at the start.
    fn edge(&self) -> Option<Arc<dyn Edge>> {
        None
    }
}

/// The only conduct in `septet`.
pub struct Honest;

impl Conduct for Honest {}
