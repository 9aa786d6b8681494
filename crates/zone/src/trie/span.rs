//! The trie seen as the binary tree that defines its hash, whatever the layout in memory.

use super::arena::Arena;
use super::bucket::Bucket;
use super::node::{Branch, FAN_OUT, Node, STRIDE_BITS, Size};

/// The entries under one prefix.
#[derive(Clone, Copy)]
pub(super) enum Span<'a> {
    Empty,
    /// Some of a bucket's entries, at least one, under a prefix of `depth` bits.
    Entries {
        bucket: &'a Bucket,
        start: usize,
        end: usize,
        depth: usize,
    },
    /// A place in the heap of a branch that is itself at `depth`.
    Children {
        branch: &'a Branch,
        place: usize,
        depth: usize,
    },
}

impl<'a> Span<'a> {
    pub fn of(node: &'a Node, depth: usize) -> Span<'a> {
        match node {
            Node::Empty => Span::Empty,
            Node::Bucket(bucket) => Span::Entries { bucket, start: 0, end: bucket.len(), depth },
            Node::Branch(branch) => Span::Children { branch, place: 1, depth },
        }
    }

    /// The spans of the two prefixes that are one bit longer. The prefix is not a whole key.
    pub fn halves(self) -> [Span<'a>; 2] {
        match self {
            Span::Empty => [Span::Empty; 2],
            Span::Entries { bucket, start, end, depth } => {
                let middle = (start..end).find(|i| bucket.bit(*i, depth) == 1).unwrap_or(end);
                [(start, middle), (middle, end)].map(|(start, end)| match end - start {
                    0 => Span::Empty,
                    _ => Span::Entries { bucket, start, end, depth: depth + 1 },
                })
            }
            Span::Children { branch, place, depth } if place >= FAN_OUT => {
                Span::of(&branch.children[place - FAN_OUT], depth + STRIDE_BITS).halves()
            }
            Span::Children { branch, place, depth } => {
                [2 * place, 2 * place + 1].map(|place| Span::Children { branch, place, depth })
            }
        }
    }

    pub fn has_several(self) -> bool {
        match self {
            Span::Empty => false,
            Span::Entries { start, end, .. } => end - start > 1,
            Span::Children { branch, place, .. } => branch.has_several(place),
        }
    }

    pub fn size(self) -> Size {
        match self {
            Span::Empty => Size::default(),
            Span::Entries { bucket, start, end, .. } => {
                bucket.entries(start..end, &Arena::default()).map(|it| Size::of_entry(&it)).sum()
            }
            Span::Children { branch, place, .. } => {
                branch.children_at(place).iter().map(Node::size).sum()
            }
        }
    }
}
