//! Walking the entries in the order of their keys.

use std::slice;

use super::Key;
use super::node::{Node, Place, STRIDE_BITS, slot};

/// Where the entries of a trie lie, from some key on.
pub(super) struct Places<'a> {
    /// For each branch on the way down, the children that are still to come.
    later: Vec<slice::Iter<'a, Node>>,
    /// The bucket being read, and the index of its next entry.
    current: Option<Place<'a>>,
}

impl<'a> Places<'a> {
    pub fn new(mut node: &'a Node, from: &Key) -> Places<'a> {
        let mut later = Vec::new();
        while let Node::Branch(branch) = node {
            let slot = slot(from, later.len() * STRIDE_BITS);
            later.push(branch.children[slot + 1..].iter());
            node = &branch.children[slot];
        }
        let current = match node {
            Node::Bucket(bucket) => Some((bucket, bucket.search(from).0)),
            _ => None,
        };
        Places { later, current }
    }
}

impl<'a> Iterator for Places<'a> {
    type Item = Place<'a>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if let Some((bucket, index)) = self.current
                && index < bucket.len()
            {
                self.current = Some((bucket, index + 1));
                return Some((bucket, index));
            }
            match self.later.last_mut()?.next() {
                None => drop(self.later.pop()),
                Some(Node::Empty) => {}
                Some(Node::Bucket(bucket)) => self.current = Some((bucket, 0)),
                Some(Node::Branch(branch)) => self.later.push(branch.children.iter()),
            }
        }
    }
}
