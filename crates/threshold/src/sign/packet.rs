//! What one site tells another in one round, and its authentication.
//!
//! Rule 2: a row made for other messages or another sharing, or credited to the wrong sender, is
//! a wrong point from an honest site. So the key's secrecy rests on these tags, and not on the
//! links that carry the packets.

use borsh::{BorshDeserialize, BorshSerialize};
use subtle::ConstantTimeEq;

use crate::{curve::Curve, hash, share::Share};

/// For each message of the batch, [`Curve::WORDS`] words that encode a point or scalars.
pub type Row = Vec<[u8; 32]>;

/// A round of signing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum Round {
    /// Round 1: nonce points.
    Nonces = 1,
    /// Round 2: signature shares.
    Shares = 2,
}

/// One site's row for one round, with a tag that only the addressee can check.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Packet {
    pub(super) round: Round,
    pub(super) row: Row,
    tag: [u8; 32],
}

impl Packet {
    /// The packet in which the owner of `share` tells site `to` that `row` is its part in signing
    /// `messages`. `None` unless `to` is another site of the group.
    pub fn new(
        share: &Share<impl Curve>,
        messages: &[Vec<u8>],
        round: Round,
        row: Vec<[u8; 32]>,
        to: u8,
    ) -> Option<Self> {
        let inputs = share.nonce_inputs(messages);
        Outgoing::new(share, &BatchId::new(share, &inputs), round, row).packet_for(to)
    }

    /// 1 or 2.
    pub fn round(&self) -> u8 {
        self.round as u8
    }

    /// A nonce point or a signature share for each message.
    pub fn row(&self) -> &[[u8; 32]] {
        &self.row
    }

    pub(super) fn is_authentic(
        &self,
        share: &Share<impl Curve>,
        batch: &BatchId,
        from: u8,
    ) -> bool {
        share.link_key(from).is_some_and(|key| {
            let content = content(batch, self.round, &self.row);
            tag(key, from, share.site(), &content).ct_eq(&self.tag).into()
        })
    }
}

/// A hash of every nonce input in order, and so of the sharing and of all the messages.
#[derive(PartialEq)]
pub(super) struct BatchId([u8; 32]);

impl BatchId {
    pub fn new<C: Curve>(_: &Share<C>, nonce_inputs: &[[u8; 32]]) -> Self {
        Self(hash::public(C::BATCH_DOMAIN, &nonce_inputs))
    }
}

/// Our row, with its tags made in advance so that it can be repeated without the share.
pub(super) struct Outgoing {
    round: Round,
    row: Row,
    tags: Vec<(u8, [u8; 32])>,
}

impl Outgoing {
    pub fn new(share: &Share<impl Curve>, batch: &BatchId, round: Round, row: Row) -> Self {
        let content = content(batch, round, &row);
        let tag_for = |to| Some((to, tag(share.link_key(to)?, share.site(), to, &content)));
        Self { round, row, tags: share.sharing().group().sites().filter_map(tag_for).collect() }
    }

    pub fn packet_for(&self, to: u8) -> Option<Packet> {
        let &(_, tag) = self.tags.iter().find(|(site, _)| *site == to)?;
        Some(Packet { round: self.round, row: self.row.clone(), tag })
    }
}

fn content(batch: &BatchId, round: Round, row: &Row) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key(hash::ROW);
    hasher.update(row.as_flattened()).update(&batch.0).update(&[round as u8]);
    hasher.finalize().into()
}

/// Both ends of a link have the same key, so the direction keeps a packet from being reflected.
fn tag(link_key: &[u8; 32], from: u8, to: u8, content: &[u8; 32]) -> [u8; 32] {
    blake3::keyed_hash(link_key, &[&[from, to], &content[..]].concat()).into()
}
