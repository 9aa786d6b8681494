//! What differs between two versions, at a cost that follows the difference and not their size.

use std::collections::BTreeMap;

use super::node::{FAN_OUT, Node};
use super::{Iter, Key, Trie};

/// A key's value in each of two versions.
type Values<'a> = [Option<&'a [u8]>; 2];

impl Trie {
    /// Each key whose value differs, in order, with its values here and in `other`.
    pub fn diff<'a>(&'a self, other: &'a Trie) -> impl Iterator<Item = (&'a Key, Values<'a>)> {
        let mut pending = vec![[&self.0.node, &other.0.node]];
        let next_pair = move || loop {
            let pair = pending.pop()?;
            let [Node::Branch(a), Node::Branch(b)] = pair else { return Some(pair) };
            let differs = |slot: &usize| a.hashes[FAN_OUT + slot] != b.hashes[FAN_OUT + slot];
            let slots = (0..FAN_OUT).rev().filter(differs);
            pending.extend(slots.map(|slot| [&a.children[slot], &b.children[slot]]));
        };
        std::iter::from_fn(next_pair).flat_map(join).filter(|(_, [a, b])| a != b)
    }
}

fn join(pair: [&Node; 2]) -> BTreeMap<&Key, Values<'_>> {
    let mut joined = BTreeMap::<_, Values>::new();
    for (side, node) in pair.into_iter().enumerate() {
        for (key, value) in Iter::new(node, &Key::default()) {
            joined.entry(key).or_default()[side] = Some(value);
        }
    }
    joined
}
