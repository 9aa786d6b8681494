//! What is asked and answered on a transfer port. Such a connection proves no key.

use super::marks::{Nonce, Recollection, SignedMark, SignedVoteStatus};
use crate::{Identity, Table};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use septet_ledger::{Notice, PausesProof, Site, Summary, Version, handover::VolumeName};
use septet_zone::{
    Salt,
    trie::{Outline, Prefix},
};
use std::net::IpAddr;

/// What is asked of a transfer port.
#[derive(BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Request {
    /// The source's newest version, which it pins as for `Part`.
    Newest,
    /// The steps after a height. With `wait`, the source waits a while for one.
    Steps { after: u64, wait: bool },
    /// A part of a version. The source pins that version for as long as the connection lasts.
    Part { height: u64, table: Table, prefix: Prefix },
    /// Keep all steps for a while: the asker is about to need them.
    Hold,
    /// Put this ticket in a block.
    Ticket(Box<Notice>),
    /// Keep this mark, and show the highest that its signer has left.
    Mark(SignedMark),
    /// Call this incarnation of the pending machine at the address on its card, and say who answers.
    CallBack { incarnation: u64 },
    /// Say who answers here.
    Identify,
    /// Say how large the newest version is.
    Size,
    /// Say whether you can vouch for your answers, and if not, pledge.
    Pledge(crate::outage::Question),
    /// As `Part`, for an asker that has entries with these digests there.
    Patch { height: u64, table: Table, prefix: Prefix, digests: Vec<u64> },
    /// Say whether you have lost votes, or which view you have given up.
    Standing(Nonce),
    /// The asker, whom the source takes for a stranger, is this incarnation, behind a gateway.
    Claim { site: Site, incarnation: u64 },
    /// Say from which address this site has seen your calls come.
    Address { told_by: Site },
    /// Show the newest seals that you know of. The asker, whose own this is, may be of another cluster.
    ///
    /// Rule: that cluster may run another release, so this request and its reply never change.
    Seals(Box<septet_zone::Seal>),
    /// Say which volumes with such numbers your archive has. The asker may be of a successor.
    Volumes { first: u64, last: u64 },
    /// Send such an asker a piece of this volume's file.
    Volume { name: VolumeName, offset: u64 },
}

impl Request {
    /// Whether it concerns the archive of changes.
    pub fn is_for_archive(&self) -> bool {
        matches!(self, Self::Volumes { .. } | Self::Volume { .. })
    }

    /// The height of the version of which it asks for a part.
    pub fn part_of(&self) -> Option<u64> {
        match self {
            Self::Part { height, .. } | Self::Patch { height, .. } => Some(*height),
            _ => None,
        }
    }
}

/// What it answers.
#[derive(BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Reply {
    /// The source does not have what was asked for.
    Lacking,
    /// With the proof of the history that it belongs to. A connection that finds no place gets this
    /// unasked, and is closed.
    Newest(Box<Summary>, Box<PausesProof>),
    /// Encoded steps, and whether the source has more.
    Steps(Vec<Bytes>, bool),
    /// With the salt under which its entries are hashed. No stranger gets one.
    Chunk(Option<Salt>, Bytes),
    /// The part is too large for one chunk.
    Outline(Outline),
    Noted,
    Mark(Box<Recollection>),
    /// The mark is refused, because the incarnation that answers holds another history.
    Forked(Identity, Box<PausesProof>),
    /// The incarnation that has answered.
    Identity(Identity),
    /// About the bytes of all its chunks.
    Size(Box<septet_ledger::SizeClaim>),
    Pledge(crate::outage::Answer),
    /// The positions of the asker's entries that are gone or changed, and a chunk of those it lacks.
    Patch(Option<Salt>, Vec<u32>, Bytes),
    Standing(SignedVoteStatus),
    /// The answer to a mark from a replica that has not loaded its version yet.
    Loading(Box<Recollection>),
    /// The call comes from this address, which is no site's.
    Stranger(IpAddr),
    Address(IpAddr),
    Seals(Box<crate::outage::Seals>),
    /// The standing of a site whose incarnation in force cannot run, signed by the holder of this ticket.
    StandingByTicket(SignedVoteStatus, Box<Notice>),
    Volumes(Vec<VolumeName>),
    /// A piece of its file. Only the last is short.
    Volume(Bytes),
}

impl Reply {
    /// The offer of `version`.
    pub fn newest(version: &Version) -> Option<Self> {
        Some(Self::Newest(version.summary().into(), PausesProof::of(version)?.into()))
    }
}

/// A request travels behind the caller's cluster and protocol.
pub type Envelope = (septet_ledger::Greeting, Request);
