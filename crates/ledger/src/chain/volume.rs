//! A stretch of the chain that is stored, fetched and verified by itself.
//!
//! Execution decides where a volume ends, so all sites have the same ones.

use super::link::{self, Link, NameKey};
use crate::books;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use septet_zone::trie::Hash;
use std::{cmp::Reverse, ops::Range};

/// A volume ends with the link that takes it to this size, to so many links, or to so many changes.
pub(super) const VOLUME_BYTES: u64 = 4 << 20;
pub(super) const VOLUME_LINKS: u64 = 1 << 14;
const VOLUME_CHANGES: u64 = 1 << 15;
/// What one name takes in a digest.
const DIGEST_ROW_BYTES: u64 = 16;

/// A change's number, and its Unix time.
pub(crate) type Moment = (u64, u32);

/// What the books say of a volume.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Volume {
    /// So many have come before it.
    pub number: u64,
    /// The numbers of its links.
    pub(super) links: Range<u64>,
    /// The numbers of its changes are among these.
    pub changes: Range<u64>,
    /// The latest Unix time among its links.
    pub latest_s: u32,
    /// The size of its links.
    pub(super) link_bytes: u64,
    /// How many different names it has. Zero while it is open.
    pub(super) names: u64,
    /// The chain's hash before it, and with it.
    pub(super) hashes: [Hash; 2],
    pub(super) digest_hash: Hash,
}

/// The two parts of a volume, in the order in which its file has them.
#[derive(Clone, Copy, Debug, PartialEq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Part {
    /// The last change of each of its names, in 16 bytes.
    Digest,
    /// Its links, each behind its length.
    Links,
}

impl std::fmt::Display for Part {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(if *self == Self::Digest { "digest" } else { "links" })
    }
}

impl Volume {
    /// The one that follows it, while that is empty.
    pub(super) fn next(&self) -> Self {
        Self {
            number: self.number + 1,
            links: self.links.end..self.links.end,
            changes: self.changes.end..self.changes.end,
            hashes: [self.hashes[1]; 2],
            ..Self::default()
        }
    }

    pub(super) fn add(&mut self, link: &Link, bytes: &[u8]) {
        self.links.end += 1;
        self.changes.end = link.first + link.names.len() as u64;
        self.latest_s = self.latest_s.max(link.time_s());
        self.link_bytes += bytes.len() as u64;
        self.hashes[1] = link::extend(self.hashes[1], bytes);
    }

    pub(super) fn is_full(&self) -> bool {
        self.link_bytes >= VOLUME_BYTES
            || self.links.end - self.links.start >= VOLUME_LINKS
            || self.changes.end - self.changes.start >= VOLUME_CHANGES
    }

    /// Ends it, given its digest.
    pub(super) fn close(&mut self, digest: &[u8]) {
        self.names = digest.len() as u64 / DIGEST_ROW_BYTES;
        self.digest_hash = blake3::hash(digest).into();
    }

    /// Its digest, given its links.
    pub(super) fn digest<'a>(&self, links: impl Iterator<Item = &'a [u8]>) -> Bytes {
        let mut rows = Vec::new();
        for (link, _) in links.map(Link::decode) {
            rows.extend(link.touches().map(|(name, at)| (name, Reverse(at), link.time_s())));
        }
        rows.sort_unstable();
        rows.dedup_by_key(|row| row.0);
        let mut bytes = Vec::with_capacity(rows.len() * DIGEST_ROW_BYTES as usize);
        for (name, Reverse(at), time_s) in rows {
            // Only changes without an entry can take a number further, and a later one errs on the safe side.
            let before_end = u32::try_from(self.changes.end - at).unwrap_or(u32::MAX);
            (name, before_end, time_s).serialize(&mut bytes).expect("a vector takes any input");
        }
        bytes.into()
    }

    /// The rows of its `digest`, in the order of the names.
    pub(crate) fn read_digest(&self, digest: &[u8]) -> impl Iterator<Item = (NameKey, Moment)> {
        digest.chunks_exact(DIGEST_ROW_BYTES as usize).map(|row| {
            let (name, before_end, time_s): (_, u32, _) = books::decode(row);
            (name, (self.changes.end - u64::from(before_end), time_s))
        })
    }

    /// Where `part` lies in its file, unless that is packed.
    pub fn place_of(&self, part: Part) -> Range<u64> {
        let middle = self.names * DIGEST_ROW_BYTES;
        let lengths = size_of::<u32>() as u64 * (self.links.end - self.links.start);
        match part {
            Part::Digest => 0..middle,
            Part::Links => middle..middle + lengths + self.link_bytes,
        }
    }

    /// Its number, and an id that tells it from a volume with that number in another history.
    pub fn name(&self) -> (u64, [u8; 8]) {
        (self.number, *self.hashes[1].first_chunk().expect("32 bytes"))
    }

    /// Whether `bytes`, from anywhere, are its `part`.
    pub fn has(&self, part: Part, bytes: &[u8]) -> bool {
        let place = self.place_of(part);
        bytes.len() as u64 == place.end - place.start
            && match part {
                Part::Digest => blake3::hash(bytes) == self.digest_hash,
                Part::Links => split(bytes).fold(self.hashes[0], link::extend) == self.hashes[1],
            }
    }
}

/// Makes a [`Part::Links`].
pub(super) fn join<'a>(links: impl Iterator<Item = &'a [u8]>) -> Bytes {
    let mut bytes = Vec::new();
    links.for_each(|link| link.serialize(&mut bytes).expect("a vector takes any input"));
    bytes.into()
}

/// The links in a [`Part::Links`].
pub(super) fn split(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = u32::deserialize(&mut bytes).ok()?;
        bytes.split_off(..length as usize)
    })
}
