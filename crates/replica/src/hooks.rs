//! The edges that a replica has beyond a follower's. The lab wraps them to turn it hostile.

use bytes::Bytes;
use commonware_runtime::IoBufs;
use septet_follower::{Honest, Hooks};
use septet_ledger::Block;
use septet_protocol::{
    Peer,
    leases::Ballot,
    outage::{Answer, Question},
    wire::{BatchId, Lane},
};
use septet_threshold::any::Share;
use std::sync::Arc;

/// Every method's default is what an honest replica does.
pub trait VoterHooks: Hooks {
    /// Whether messages for peers go to [`Self::divert`], and not onto the links.
    fn diverts(&self) -> bool {
        false
    }

    /// Takes one message for one peer. [`Inside::send`](crate::Inside::send) would send it.
    fn divert(&self, _lane: Lane, _to: Peer, _message: Bytes) {}

    /// Sees each message of [`Lane::Votes`] as it leaves.
    fn vote(&self, _message: &IoBufs) {}

    /// Whether the replica proposes only blocks for whose date it would vote.
    fn heeds_dates(&self) -> bool {
        true
    }

    /// May change the block that the replica is about to propose.
    fn propose(&self, _block: &mut Block) {}

    /// May change what ordering tells the leases, where blocks are fenced early.
    fn ballot(&self, ballot: Ballot) -> Ballot {
        ballot
    }

    /// Learns what a batch signs, and with which share, before its first packet is sent.
    fn sign(&self, _batch: BatchId, _share: &Arc<Share>, _messages: &[Vec<u8>]) {}

    /// Learns that round 2 of a batch is about to open.
    fn commit(&self, _batch: BatchId) {}

    /// May answer a question for a pledge in the replica's place.
    fn pledge(&self, _question: &Question) -> Option<Answer> {
        None
    }
}

impl VoterHooks for Honest {}
