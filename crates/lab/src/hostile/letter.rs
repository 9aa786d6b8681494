//! One message to one peer, and how to read and rewrite it.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode, ReadExt, varint::UInt};
use commonware_consensus::{simplex::types, types::Round};
use commonware_cryptography::sha256::Digest;
use commonware_p2p::utils::mux;
use septet_ledger::Block;
use septet_protocol::{
    Peer,
    wire::{BlockMessage, Lane},
};
use septet_replica::Scheme;
use std::{sync::Arc, time::Duration};

pub type Vote = types::Vote<Scheme, Digest>;

#[derive(Clone)]
pub struct Letter {
    pub lane: Lane,
    pub to: Peer,
    pub bytes: Bytes,
    /// How long it is held back.
    pub delay: Duration,
}

impl Letter {
    /// Its contents, if it is in `lane`.
    pub fn read<M: BorshDeserialize>(&self, lane: Lane) -> Option<M> {
        (self.lane == lane).then(|| borsh::from_slice(&self.bytes).ok())?
    }

    /// To the same peer, with other contents.
    pub fn saying(&self, message: &impl BorshSerialize) -> Self {
        Self { bytes: encode(message), ..self.clone() }
    }

    pub fn blocks(&self) -> Vec<Arc<Block>> {
        match self.read(Lane::Blocks) {
            Some(BlockMessage::Block(block)) => vec![block],
            Some(BlockMessage::Ancestors(blocks)) => blocks,
            Some(BlockMessage::Want(..) | BlockMessage::Outline(_)) | None => Vec::new(),
        }
    }

    pub fn is_outline(&self) -> bool {
        matches!(self.read(Lane::Blocks), Some(BlockMessage::Outline(_)))
    }

    pub fn vote(&self) -> Option<Vote> {
        Vote::decode(self.of_simplex(Lane::Votes)?.1).ok()
    }

    /// The certificate's round, and its tag: 0 notarizes, 1 nullifies and 2 finalizes.
    pub fn certificate(&self) -> Option<(u8, Round)> {
        let (_, mut rest) = self.of_simplex(Lane::Certificates)?;
        Some((u8::read(&mut rest).ok().filter(|tag| *tag <= 2)?, Round::read(&mut rest).ok()?))
    }

    /// To the same peer, with another vote of the same epoch.
    pub fn voting(&self, vote: &Vote) -> Self {
        let (epoch, _) = self.of_simplex(self.lane).expect("it is a message of Simplex");
        Self { lane: Lane::Votes, bytes: in_epoch(epoch, &vote.encode()), ..self.clone() }
    }

    /// Whether it holds a notarization or a nullification, either of which begins the next view.
    pub fn ends_view(&self) -> bool {
        matches!(self.certificate(), Some((0 | 1, _)))
    }

    /// A leader that never shows that it has left a view is passed over, and so harms nobody. This
    /// keeps only the certificates that show it, and delays them by all that a timeout allows.
    pub fn late_certificate(self, scene: &super::Scene) -> Option<Self> {
        self.ends_view().then(|| Self { delay: self.delay + scene.timing().slack, ..self })
    }

    fn of_simplex(&self, lane: Lane) -> Option<(u64, Bytes)> {
        let (epoch, rest) =
            (self.lane == lane).then(|| mux::parse(self.bytes.clone().into()).ok())??;
        Some((epoch, Bytes::copy_from_slice(rest.as_ref())))
    }
}

pub fn encode(message: &impl BorshSerialize) -> Bytes {
    borsh::to_vec(message).expect("a vector takes any input").into()
}

/// A message of Simplex, as it goes over a link.
pub fn in_epoch(epoch: u64, message: &[u8]) -> Bytes {
    [&UInt(epoch).encode(), message].concat().into()
}
