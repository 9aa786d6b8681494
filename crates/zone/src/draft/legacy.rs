//! Repairs a zone in which a delegation was made over a leaf, as level 7 allows. Only the raise to level 8
//! calls this, from the ledger's `legacy` folder.
//!
//! Such a leaf is hidden while the delegation lasts. Afterwards the names above it lack their leaves,
//! or miscount their children.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::{Draft, Place, is_bare, key_of};
use crate::{Name, names::suffixes};

/// The names with records that [`Draft::mend`] has dealt with.
#[derive(Default)]
pub struct Mended {
    /// They lay inside a delegation, and are gone.
    pub dropped: Vec<Name>,
    /// They are as before, and the names above them have been made anew.
    pub kept: Vec<Name>,
}

impl Draft {
    /// Builds each damaged part of the tree of names anew. This reads the whole zone.
    pub fn mend(&mut self) -> Mended {
        let (damaged, mut mended) = (self.damaged_names(), Mended::default());
        if damaged.is_empty() {
            return mended;
        }
        let is_affected = |name: &[u8]| suffixes(name).any(|it| damaged.contains(it));
        let nodes = self.read_in_parts(|leaves| {
            let names = leaves.map(|leaf| leaf.name()).filter(|name| is_affected(name));
            Vec::from_iter(names.filter_map(|it| self.node(&crate::nsec3::hash(it))))
        });
        let mut nodes = Vec::from_iter(nodes.into_iter().flatten());
        nodes.sort_by(|a, b| a.name.cmp(&b.name));
        for node in &nodes {
            self.edit(key_of(&node.name), None);
            if !parent(node.name.as_slice()).is_some_and(is_affected) {
                self.remove_from_ancestors(node.name.as_slice());
            }
        }
        for mut node in nodes.into_iter().filter(|node| !is_bare(node)) {
            if let Place::Delegation { .. } = self.find(&node.name) {
                mended.dropped.push(node.name);
                continue;
            }
            node.children = 0;
            self.add_to_ancestors(node.name.as_slice());
            self.edit(key_of(&node.name), Some(node.to_vec()));
            mended.kept.push(node.name);
        }
        mended
    }

    /// The names below the apex whose leaf does not say how many leaves lie just below it.
    fn damaged_names(&self) -> BTreeSet<Bytes> {
        let parts = self.read_in_parts(|leaves| {
            let (mut children, parents) =
                (BTreeMap::new(), leaves.filter_map(|it| parent(it.name())));
            for name in parents.filter(|name| name.len() > self.origin.len()) {
                *children.entry(name).or_insert(0) += 1;
            }
            Vec::from_iter(children.into_iter().map(|(name, count)| (name.to_vec(), count)))
        });
        let mut children = BTreeMap::new();
        for (name, count) in parts.into_iter().flatten() {
            *children.entry(name).or_insert(0) += count;
        }
        children.retain(|name, count| {
            self.leaf(name).is_none_or(|leaf| leaf.is_delegation() || leaf.children() != *count)
        });
        children.into_keys().map(Bytes::from).collect()
    }
}

fn parent(name: &[u8]) -> Option<&[u8]> {
    suffixes(name).nth(1)
}
