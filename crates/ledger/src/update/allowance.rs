//! The costs of an update that depend on the state: what it adds to the zone, and how much it reads
//! and rewrites of large delegations. A few bytes can change one TTL in a delegation of 17 kB, and
//! every replica then hashes, stores and sends all of it.

use super::limits::{HELD_GLUE_BYTES, ORDINARY_DELEGATION_BYTES};
use crate::{Level, legacy};
use septet_zone::{Record, names::below, rules::record_bytes};
use std::collections::BTreeSet;

/// Searching so many bytes of a delegation counts as rewriting one.
const SEARCHED_BYTES_PER_BYTE: usize = 16;

/// A leaf's link, signature and place in the trie.
const LEAF_BYTES: usize = 200;

pub(crate) fn records_bytes(records: &[Record]) -> usize {
    records.iter().map(|record| record_bytes(record.name.as_slice(), &record.rdata)).sum()
}

/// The part of a delegation's `records_bytes` that an update's own cost does not cover.
pub(super) fn excess_bytes(records_bytes: usize) -> i64 {
    records_bytes.saturating_sub(ORDINARY_DELEGATION_BYTES) as i64
}

/// An amount of a quota.
#[derive(Clone, Copy, Default)]
pub(crate) struct Growth {
    /// For the leaves of glue, which an import or a level below 10 has not counted.
    pub glue_bytes: i64,
    pub other_bytes: i64,
}

impl Growth {
    /// Adds `other`, or with a `sign` of -1 takes it off.
    pub fn add(&mut self, other: Self, sign: i64) {
        self.glue_bytes += sign * other.glue_bytes;
        self.other_bytes += sign * other.other_bytes;
    }
}

/// What a delegation counts towards its owner's quota, whose records have the names `hosts`.
///
/// Rule: it counts every leaf that it can come to need. So deleting it gives back exactly what creating
/// it took, and neither a hold nor another registrar's use of its glue adds to a quota. Those are the
/// names above it, even if it shares them, and the names of its glue, even while that has no leaves.
pub(crate) fn held_bytes<'a>(
    level: Level,
    [cut, origin]: [&[u8]; 2],
    hosts: impl Iterator<Item = &'a [u8]>,
    records_bytes: usize,
) -> Growth {
    if records_bytes == 0 {
        return Growth::default();
    }
    let leaf_bytes = |name: &[u8]| LEAF_BYTES + name.len();
    let glue = glue_names(cut, hosts.take_while(|_| !legacy::work::has_free_glue_leaves(level)));
    Growth {
        glue_bytes: glue.into_iter().map(leaf_bytes).sum::<usize>() as i64,
        other_bytes: (below(cut, origin).map(leaf_bytes).sum::<usize>() + records_bytes) as i64,
    }
}

/// How many leaves the zone needs below `cut` to serve glue at these `hosts`, while it is on hold.
pub(crate) fn glue_leaves<'a>(cut: &[u8], hosts: impl Iterator<Item = &'a [u8]>) -> usize {
    glue_names(cut, hosts).len()
}

fn glue_names<'a>(cut: &[u8], hosts: impl Iterator<Item = &'a [u8]>) -> BTreeSet<&'a [u8]> {
    let mut names = BTreeSet::new();
    hosts.for_each(|host| _ = below(host, cut).all(|name| names.insert(name)));
    names
}

/// What it takes from an allowance to bring `host` of a `held` delegation into the zone, or out of it.
pub(crate) fn held_host_bytes(host: &[u8], origin: &[u8], held: &[u8]) -> usize {
    below(host, origin).count() * HELD_GLUE_BYTES + held.len() / SEARCHED_BYTES_PER_BYTE
}

/// A bound on what a message adds to [`held_bytes`]. Each of its `labels`, counted with compression
/// undone, has up to 64 bytes and may begin the name of a leaf.
pub(super) fn most_growth_bytes(message_bytes: usize, labels: usize) -> i64 {
    (message_bytes + labels * (64 + LEAF_BYTES + 255)) as i64
}
