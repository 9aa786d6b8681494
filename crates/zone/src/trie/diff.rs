//! What differs between two versions, at a cost that follows the difference and not their size.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::Arc;

use super::bucket::as_numbers;
use super::iter::Places;
use super::node::{FAN_OUT, Node, Place};
use super::{Key, Trie};

/// A key's value in each of two versions.
type Values<'a> = [Option<Cow<'a, [u8]>>; 2];

impl Trie {
    /// Each key whose value differs, in order, with its values here and in `other`.
    pub fn diff<'a>(&'a self, other: &'a Trie) -> impl Iterator<Item = (Key, Values<'a>)> {
        let mut pending = vec![[&self.tree.node, &other.tree.node]];
        let next_pair = move || loop {
            let pair = pending.pop()?;
            let [Node::Branch(a), Node::Branch(b)] = pair else { return Some(pair) };
            let differs = |slot: &usize| a.hashes[FAN_OUT + slot] != b.hashes[FAN_OUT + slot];
            let slots = (0..FAN_OUT).rev().filter(differs);
            pending.extend(slots.map(|slot| [&a.children[slot], &b.children[slot]]));
        };
        // Across the raise all hashes differ, and most values are the very same bytes.
        let is_same = |[a, b]: &Values| {
            a.as_deref().zip(b.as_deref()).is_some_and(|(a, b)| std::ptr::eq(a, b) || a == b)
        };
        std::iter::from_fn(next_pair).flat_map(join).filter(move |(_, values)| !is_same(values))
    }
}

/// Most entries of a patched bucket are records of its segment, and need not be unpacked.
fn are_one_record((a, at_a): Place, (b, at_b): Place) -> bool {
    a.origin(at_a).zip(b.origin(at_b)).is_some_and(|(a, b)| Arc::ptr_eq(a.0, b.0) && a.1 == b.1)
}

fn join(pair: [&Node; 2]) -> impl Iterator<Item = (Key, Values<'_>)> {
    let [mut left, mut right] = pair.map(|node| Places::new(node, &Key::default()).peekable());
    std::iter::from_fn(move || {
        while left.peek().zip(right.peek()).is_some_and(|(a, b)| are_one_record(*a, *b)) {
            left.next();
            right.next();
        }
        let keys =
            [left.peek(), right.peek()].map(|it| it.map(|(bucket, index)| bucket.key(*index)));
        let (key, order) = match keys {
            [Some(a), Some(b)] => (a.min(b), as_numbers(&a).cmp(&as_numbers(&b))),
            [Some(a), None] => (a, Ordering::Less),
            [None, b] => (b?, Ordering::Greater),
        };
        let places = [left.next_if(|_| order.is_le()), right.next_if(|_| order.is_ge())];
        Some((key, places.map(|it| it.map(|(bucket, index)| bucket.value(index)))))
    })
}
