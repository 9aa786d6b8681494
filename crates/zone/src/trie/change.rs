//! Applies changes to the trie.
//!
//! A bucket keeps few hashes or none, so a change of one entry hashes all its neighbours again, and may
//! have to unpack them. That is most of the work. It is done for several buckets together, which fills the
//! lanes of the hash function, and only then are the branches above them copied.

use super::bucket::{Bucket, Entry, as_numbers};
use super::hash::{self, Scheme};
use super::node::{
    Change, Child, MAX_BUCKET_ENTRIES, Node, STRIDE_BITS, Size, Tree, per_slot, slots,
};
use super::prefetch::PREFETCH_CHANGES;
use super::prefix::bit;
use super::{EMPTY_HASH, Hash};

/// All that is read and made for so many fits in a core's own cache.
const BUCKETS_AT_ONCE: usize = 16;

/// A node that is no branch, and its changes.
struct Target<'a> {
    bucket: Option<&'a Bucket>,
    depth: usize,
    changes: &'a [Change<'a>],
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
            && changes.len() > PREFETCH_CHANGES
        {
            let apply = |slot: usize, group: &[Change]| {
                branch.children[slot].apply(depth + STRIDE_BITS, group, scheme)
            };
            let children = per_slot(changes, depth, scheme, |change| change.0, apply);
            return branch.with(depth, children, scheme).into();
        }
        self.prefetch_for_copying(depth, changes);
        let mut targets = Vec::with_capacity(changes.len().min(PREFETCH_CHANGES));
        self.find_targets(depth, changes, &mut targets);
        let mut unpacked = Vec::new();
        let changed = |targets| changed(targets, &mut unpacked, scheme);
        self.with_changed(
            depth,
            changes,
            &mut targets.chunks(BUCKETS_AT_ONCE).flat_map(changed),
            scheme,
        )
    }

    fn find_targets<'a>(
        &'a self,
        depth: usize,
        changes: &'a [Change],
        targets: &mut Vec<Target<'a>>,
    ) {
        match self {
            Node::Empty => targets.push(Target { bucket: None, depth, changes }),
            Node::Bucket(bucket) => targets.push(Target { bucket: Some(bucket), depth, changes }),
            Node::Branch(branch) => {
                for (slot, group) in slots(changes, depth, |change| change.0) {
                    branch.children[slot].find_targets(depth + STRIDE_BITS, group, targets);
                }
            }
        }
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

/// What becomes of each target. `unpacked` is only a buffer.
fn changed(targets: &[Target], unpacked: &mut Vec<u8>, scheme: Scheme) -> Vec<Child> {
    let buckets = || targets.iter().filter_map(|it| it.bucket);
    unpacked.clear();
    unpacked.reserve(buckets().map(Bucket::unpacked_bytes).sum());
    buckets().for_each(|bucket| bucket.unpack(unpacked));

    let room = buckets().map(Bucket::len).chain(targets.iter().map(|it| it.changes.len()));
    let (mut entries, mut unread) = (Vec::with_capacity(room.sum()), &unpacked[..]);
    let (mut children, mut groups) =
        (Vec::with_capacity(targets.len()), Vec::with_capacity(targets.len()));
    for &Target { bucket, depth, changes } in targets {
        let start = entries.len();
        match bucket {
            Some(bucket) => merge(bucket.entries_with(&mut unread), changes, &mut entries),
            None => merge(std::iter::empty(), changes, &mut entries),
        }
        let own = &entries[start..];
        if (1..=MAX_BUCKET_ENTRIES).contains(&own.len())
            && own.iter().map(Size::of_entry).sum::<Size>().fits_bucket()
        {
            groups.push(Group { start, end: entries.len(), depth });
            children.push(None);
        } else {
            children.push(Some(Node::build(depth, own, scheme).into()));
            entries.truncate(start);
        }
    }

    let leaves = hash::leaves(&entries, scheme);
    entries.iter_mut().zip(&leaves).for_each(|(entry, hash)| entry.hash = Some(hash));
    let mut buckets =
        groups.iter().zip(hashes(&groups, &entries, &leaves)).map(|(group, hash)| Child {
            node: Node::Bucket(Bucket::new(&entries[group.start..group.end], scheme)),
            hash: Some(hash),
        });
    children.into_iter().map_while(|child| child.or_else(|| buckets.next())).collect()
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

/// The entries under one prefix of `depth` bits.
#[derive(Clone, Copy)]
struct Group {
    start: usize,
    end: usize,
    depth: usize,
}

/// The hash of each of the `groups`, from those of the `entries`. Each level below them is one batch.
fn hashes(groups: &[Group], entries: &[Entry], leaves: &[Hash]) -> Vec<Hash> {
    let is_fork = |group: &&Group| group.end - group.start > 1;
    let mut halves = Vec::with_capacity(2 * groups.iter().filter(is_fork).count());
    for &Group { start, end, depth } in groups.iter().filter(is_fork) {
        let middle =
            start + entries[start..end].iter().map(|it| 1 - bit(it.key, depth)).sum::<usize>();
        halves.extend([(start, middle), (middle, end)].map(|(start, end)| Group {
            start,
            end,
            depth: depth + 1,
        }));
    }
    let halves = if halves.is_empty() { Vec::new() } else { hashes(&halves, entries, leaves) };
    let mut forks = hash::inners(halves.as_chunks().0).into_iter();
    let hash = |group: &Group| match group.end - group.start {
        0 => EMPTY_HASH,
        1 => leaves[group.start],
        _ => forks.next().expect("it was hashed above"),
    };
    groups.iter().map(hash).collect()
}
