//! The costs of an update that depend on the state: what it adds to the zone, and how much it reads
//! and rewrites of large delegations. A few bytes can change one TTL in a delegation of 17 kB, and
//! every replica then hashes, stores and sends all of it.

use super::limits::ORDINARY_DELEGATION_BYTES;
use septet_zone::{Record, names::below, rules::record_bytes};
use std::collections::BTreeSet;

/// A leaf's link, signature and place in the trie.
const LEAF_BYTES: usize = 200;

pub(crate) fn records_bytes(records: &[Record]) -> usize {
    records.iter().map(|record| record_bytes(record.name.as_slice(), &record.rdata)).sum()
}

/// The part of a delegation's `records_bytes` that an update's own cost does not cover.
pub(super) fn excess_bytes(records_bytes: usize) -> i64 {
    records_bytes.saturating_sub(ORDINARY_DELEGATION_BYTES) as i64
}

/// What a delegation counts towards its owner's quota. The names above it count in full, even if
/// it shares them, so that deleting it gives back exactly what creating it took.
pub(crate) fn held_bytes(cut: &[u8], origin: &[u8], records_bytes: usize) -> i64 {
    if records_bytes == 0 {
        return 0;
    }
    let leaves: usize = below(cut, origin).map(|name| LEAF_BYTES + name.len()).sum();
    (leaves + records_bytes) as i64
}

/// How many leaves the zone needs below `cut` to serve glue at these `hosts`, while it is on hold.
pub(crate) fn glue_leaves<'a>(cut: &[u8], hosts: impl Iterator<Item = &'a [u8]>) -> usize {
    let mut leaves = BTreeSet::new();
    hosts.map(|host| below(host, cut).take_while(|name| leaves.insert(*name)).count()).sum()
}

/// A bound on what a message adds to [`held_bytes`]. Each of its `labels`, counted with compression
/// undone, has up to 64 bytes and may begin the name of a leaf.
pub(super) fn most_growth_bytes(message_bytes: usize, labels: usize) -> i64 {
    (message_bytes + labels * (64 + LEAF_BYTES + 255)) as i64
}
