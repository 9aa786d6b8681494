//! What differs between two versions, at a cost that follows the difference and not their size.

use super::bucket::as_numbers;
use super::node::{FAN_OUT, Node};
use super::{Iter, Key, Trie};

/// A key's value in each of two versions.
type Values<'a> = [Option<&'a [u8]>; 2];

impl Trie {
    /// Each key whose value differs, in order, with its values here and in `other`.
    pub fn diff<'a>(&'a self, other: &'a Trie) -> impl Iterator<Item = (&'a Key, Values<'a>)> {
        let mut pending = vec![[&self.tree.node, &other.tree.node]];
        let next_pair = move || loop {
            let pair = pending.pop()?;
            let [Node::Branch(a), Node::Branch(b)] = pair else { return Some(pair) };
            let differs = |slot: &usize| a.hashes[FAN_OUT + slot] != b.hashes[FAN_OUT + slot];
            let slots = (0..FAN_OUT).rev().filter(differs);
            pending.extend(slots.map(|slot| [&a.children[slot], &b.children[slot]]));
        };
        // Most values of a patched bucket are the very bytes in its segment, and need not be read.
        let is_same =
            |[a, b]: &Values| a.zip(*b).is_some_and(|(a, b)| std::ptr::eq(a, b) || a == b);
        std::iter::from_fn(next_pair).flat_map(join).filter(move |(_, values)| !is_same(values))
    }
}

fn join(pair: [&Node; 2]) -> impl Iterator<Item = (&Key, Values<'_>)> {
    let mut sides = pair.map(|node| Iter::new(node, &Key::default()).peekable());
    std::iter::from_fn(move || {
        let keys = sides.iter_mut().filter_map(|side| Some(side.peek()?.0));
        let key = keys.min_by_key(|key| as_numbers(key))?;
        Some((key, sides.each_mut().map(|side| Some(side.next_if(|next| next.0 == key)?.1))))
    })
}
