//! Remembers the hashes near the root, which the proofs of one version have in common.
//!
//! An entry holds its whole input, so a forged proof can displace one, and never change a result.

use std::cell::RefCell;

use super::Hash;

/// Nodes above this depth are remembered. Their table, of 50 kB, stays in a processor's cache.
pub(super) const DEPTH: usize = 8;
const ENTRIES: usize = 2 << DEPTH;

type Entry = Option<([Hash; 2], Hash)>;

thread_local! {
    static TABLE: RefCell<Vec<Entry>> = const { RefCell::new(Vec::new()) };
}

/// From now on the calling thread remembers hashes. That pays if it checks proofs all day.
pub fn remember_hashes() {
    TABLE.with_borrow_mut(|table| table.resize(ENTRIES, None));
}

/// `hash(children)`, which must always be the same function.
pub(super) fn recall(children: [Hash; 2], hash: impl Fn([Hash; 2]) -> Hash) -> Hash {
    let [[a, b, ..], [_, _, c, d, ..]] = children;
    let place = usize::from(u16::from_le_bytes([a ^ c, b ^ d])) % ENTRIES;
    TABLE.with_borrow_mut(|table| match table.get_mut(place) {
        Some(Some((known, result))) if *known == children => *result,
        Some(entry) => entry.insert((children, hash(children))).1,
        None => hash(children),
    })
}
