//! Applies changes to the trie.
//!
//! A bucket keeps few hashes or none, so a change of one entry hashes all its neighbours again, and may
//! have to unpack them. That is most of the work. It is done for several buckets together, which fills the
//! lanes of the hash function, and only then are the branches above them copied.

use std::ops::Range;

use super::bucket::{Bucket, Entry, as_numbers};
use super::hash::{self, Scheme};
use super::node::{
    Branch, Change, Child, MAX_BUCKET_ENTRIES, Node, STRIDE_BITS, Size, Tree, per_slot, slots,
};
use super::{Hash, Key, rehash};

/// All that so many changes read and copy fits in a core's own cache.
const CHANGES_AT_ONCE: usize = 64;
/// So many buckets fill the lanes of the hash, and need only small buffers.
const BUCKETS_AT_ONCE: usize = 16;

/// A node that is no branch, and its changes.
struct Target<'a> {
    bucket: Option<&'a Bucket>,
    depth: usize,
    changes: &'a [Change<'a>],
    /// Those of [`Batch::branches`] that lie above it, and above no earlier target.
    branches: Range<usize>,
}

/// What some changes touch, in the order of the keys.
struct Batch<'a> {
    targets: Vec<Target<'a>>,
    branches: Vec<&'a Branch>,
}

/// The new buckets, as [`rehash::buckets`] takes them.
struct Unhashed {
    buckets: Vec<(Range<usize>, usize)>,
    keys: Vec<Key>,
    hashes: Vec<Hash>,
}

impl Tree {
    pub fn apply(&self, changes: &[Change], scheme: Scheme) -> Tree {
        if changes.is_empty() {
            return self.clone();
        }
        match self.node.apply(0, changes, scheme) {
            Child { node, hash: Some(hash) } => Tree { node, hash },
            Child { node, hash: None } => Tree::of(node, 0, scheme),
        }
    }
}

impl Node {
    fn apply(&self, depth: usize, changes: &[Change], scheme: Scheme) -> Child {
        if let Node::Branch(branch) = self
            && changes.len() > CHANGES_AT_ONCE
        {
            let apply = |slot: usize, group: &[Change]| {
                branch.children[slot].apply(depth + STRIDE_BITS, group, scheme)
            };
            let children = per_slot(changes, depth, scheme, |change| change.0, apply);
            return branch.with(depth, children, scheme).into();
        }
        let room = changes.len().min(CHANGES_AT_ONCE);
        let mut batch =
            Batch { targets: Vec::with_capacity(room), branches: Vec::with_capacity(4 * room) };
        self.descend::<CHANGES_AT_ONCE>(depth, changes.iter().map(|it| it.0));
        batch.add(self, depth, changes);
        self.with_changed(depth, changes, &mut batch.changed(scheme).into_iter(), scheme)
    }

    /// A copy in which the `changed` nodes have taken the places of the targets.
    fn with_changed(
        &self,
        depth: usize,
        changes: &[Change],
        changed: &mut impl Iterator<Item = Child>,
        scheme: Scheme,
    ) -> Child {
        let Node::Branch(branch) = self else { return changed.next().expect("it is a target") };
        let children = slots(changes, depth, |change| change.0).map(|(slot, group)| {
            (slot, branch.children[slot].with_changed(depth + STRIDE_BITS, group, changed, scheme))
        });
        branch.with(depth, children, scheme).into()
    }
}

impl<'a> Batch<'a> {
    fn add(&mut self, node: &'a Node, depth: usize, changes: &'a [Change]) {
        let bucket = match node {
            Node::Empty => None,
            Node::Bucket(bucket) => Some(bucket),
            Node::Branch(branch) => {
                self.branches.push(branch);
                for (slot, group) in slots(changes, depth, |change| change.0) {
                    self.add(&branch.children[slot], depth + STRIDE_BITS, group);
                }
                return;
            }
        };
        bucket.inspect(|it| it.prefetch_rows());
        let branches = self.targets.last().map_or(0, |it| it.branches.end)..self.branches.len();
        self.targets.push(Target { bucket, depth, changes, branches });
    }

    /// Asks for the memory that is needed after the target `at`, in steps that each read what the one before
    /// has asked for. So it arrives while the processor works on others.
    fn look_ahead(&self, at: isize) {
        let target = |at: isize| self.targets.get(usize::try_from(at).ok()?);
        target(at + 3).and_then(|it| it.bucket).inspect(|it| it.prefetch_entries());
        target(at + 1).and_then(|it| it.bucket).inspect(|it| it.prefetch_servers(0..it.len()));
        let above = |at| &self.branches[target(at).map_or(0..0, |it| it.branches.clone())];
        above(at + 2).iter().for_each(|it| it.prefetch());
        above(at).iter().for_each(|it| it.prefetch_children());
    }

    /// What becomes of each target.
    fn changed(&self, scheme: Scheme) -> Vec<Child> {
        let room = self.targets.iter().map(Target::most_entries).sum::<usize>();
        let room = room.min(self.targets.len() * MAX_BUCKET_ENTRIES);
        let mut unhashed = Unhashed {
            buckets: Vec::with_capacity(self.targets.len()),
            keys: Vec::with_capacity(room),
            hashes: Vec::with_capacity(room),
        };
        let (mut children, mut unpacked) = (Vec::with_capacity(self.targets.len()), Vec::new());
        (-3..0).for_each(|at| self.look_ahead(at));
        for targets in self.targets.chunks(BUCKETS_AT_ONCE) {
            let bytes = targets.iter().flat_map(|it| it.bucket).map(Bucket::unpacked_bytes).sum();
            unpacked.resize(unpacked.len().max(bytes), 0);
            let mut room = &mut unpacked[..];
            for (target, at) in targets.iter().zip(children.len() as isize..) {
                self.look_ahead(at);
                target.bucket.inspect(|it| it.unpack(&mut room));
            }
            unhashed.add(targets, &unpacked, scheme, &mut children);
        }

        let Unhashed { buckets, keys, mut hashes } = unhashed;
        rehash::buckets(&buckets, &keys, &mut hashes);
        let new = children.iter_mut().filter(|it| matches!(it.node, Node::Bucket(_)));
        new.zip(buckets).for_each(|(child, (range, _))| child.hash = Some(hashes[range.start]));
        children
    }
}

impl Target<'_> {
    fn most_entries(&self) -> usize {
        self.bucket.map_or(0, Bucket::len) + self.changes.len()
    }
}

impl Unhashed {
    /// Appends a child for each of the `targets`, whose buckets have been `unpacked`.
    fn add(&mut self, targets: &[Target], unpacked: &[u8], scheme: Scheme, out: &mut Vec<Child>) {
        let mut entries = Vec::with_capacity(targets.iter().map(Target::most_entries).sum());
        let (mut places, mut unread) = (Vec::with_capacity(targets.len()), unpacked);
        for &Target { bucket, depth, changes, .. } in targets {
            let start = entries.len();
            match bucket {
                Some(bucket) => merge(bucket.entries_with(&mut unread), changes, &mut entries),
                None => merge(std::iter::empty(), changes, &mut entries),
            }
            let own = &entries[start..];
            if (1..=MAX_BUCKET_ENTRIES).contains(&own.len())
                && own.iter().map(Size::of_entry).sum::<Size>().fits_bucket()
            {
                places.push((out.len(), start..entries.len()));
                self.buckets
                    .push((self.keys.len() + start..self.keys.len() + entries.len(), depth));
                out.push(Node::Empty.into());
            } else {
                // That is no bucket.
                out.push(Node::build(depth, own, scheme).into());
                entries.truncate(start);
            }
        }

        let leaves = hash::leaves(&entries, scheme);
        self.keys.extend(entries.iter().map(|it| it.key));
        self.hashes.extend_from_slice(&leaves);
        entries.iter_mut().zip(&leaves).for_each(|(entry, hash)| entry.hash = Some(hash));
        for (at, place) in places {
            out[at].node = Node::Bucket(Bucket::new(&entries[place], scheme));
        }
    }
}

fn merge<'a>(
    old: impl Iterator<Item = Entry<'a>>,
    changes: &[Change<'a>],
    out: &mut Vec<Entry<'a>>,
) {
    let mut changes = changes.iter().peekable();
    let new = |&(key, value): &Change<'a>| Some(Entry::new(key, value?));
    for entry in old {
        while let Some(change) = changes.next_if(|it| as_numbers(it.0) < as_numbers(entry.key)) {
            out.extend(new(change));
        }
        match changes.next_if(|it| it.0 == entry.key) {
            Some(change) => out.extend(new(change)),
            None => out.push(entry),
        }
    }
    out.extend(changes.filter_map(new));
}
