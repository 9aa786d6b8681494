//! The entries under one prefix, laid out so that a trie can use them where they lie, as in a file
//! that several processes have mapped. Those of a salted trie are [packed](super::packed). Any other's are:
//!
//! ```text
//! for each bucket, in order:  entries: u8  rows  values
//! a row:                      key: 20 bytes  where its value ends, from the first row: u32, little-endian
//! ```
//!
//! Rule: given entries have one layout, and no other is accepted. So the hash covers every byte.
//! That is also why a segment stores no hashes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use bytes::Bytes;

use super::bucket::Bucket;
use super::node::{Branch, Change, Node, STRIDE_BITS, Size, Tree, slot};
use super::packed::{self, Mapping};
use super::{Hash, Prefix, Salt, Subtree, Trie, hash, rehash};

/// Keys that collide cost a branch for every four bits. Those of a segment may take this many
/// times its length, where hashed keys take half of it at most.
const MAX_BRANCH_RATIO: usize = 2;
/// For the way down to a long prefix, and for small segments.
const FREE_BRANCHES: usize = 4096;
/// One [`Trie::apply`] moves into no more segments than this.
const MAX_MOVES: usize = 64;

/// The entries of one, with their hashes.
#[derive(Debug)]
pub struct Segment {
    name: u64,
    prefix: Prefix,
    entries: Trie,
    stored_bytes: u64,
    /// What the branches over its buckets take on the heap.
    branch_bytes: u64,
    /// Of one that was decoded. It lasts while any version has entries in it.
    mapping: Option<Weak<Mapping>>,
}

impl Segment {
    /// Checks the layout of `bytes` from anywhere, and hashes them. Its buckets lie in those bytes.
    /// The `name` is the caller's.
    pub fn decode(name: u64, prefix: Prefix, bytes: Bytes, salt: Option<Salt>) -> Option<Segment> {
        let cut = match &salt {
            Some(salt) => packed_buckets(bytes, Some(salt))?,
            None => plain_buckets(bytes)?,
        };
        Segment::of(name, prefix, cut, salt)
    }

    fn of(name: u64, prefix: Prefix, cut: Cut, salt: Option<Salt>) -> Option<Segment> {
        let (mapping, buckets, hashes) = cut;
        let length = mapping.bytes.len();
        let ends = buckets.first().zip(buckets.last());
        if ends.is_some_and(|(a, z)| {
            !(prefix.contains(&a.key(0)) && prefix.contains(&z.key(z.len() - 1)))
        }) {
            return None;
        }
        let most = FREE_BRANCHES + MAX_BRANCH_RATIO * length / size_of::<Branch>();
        let mut left = most;
        let node = assemble(&buckets, 0, &mut left, hashes.as_deref())?;
        let branch_bytes = ((most - left) * size_of::<Branch>()) as u64;
        let entries = Trie::of(Tree::of(node, 0, salt.as_ref()), salt);
        let mapping = Some(Arc::downgrade(&mapping));
        Some(Segment { name, prefix, entries, stored_bytes: length as u64, branch_bytes, mapping })
    }

    /// Stands for one that was written from `trie`, and takes no memory besides that version's.
    pub fn written_from(name: u64, prefix: Prefix, trie: &Trie, length: usize) -> Segment {
        Segment {
            name,
            prefix,
            entries: trie.only(prefix),
            stored_bytes: length as u64,
            branch_bytes: 0,
            mapping: None,
        }
    }

    /// Whether it was made by [`Self::decode`].
    pub fn is_decoded(&self) -> bool {
        self.mapping.is_some()
    }

    /// What its maker calls it.
    pub fn name(&self) -> u64 {
        self.name
    }

    /// Where it belongs.
    pub fn prefix(&self) -> Prefix {
        self.prefix
    }

    /// The length of its layout.
    pub fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    /// All that it holds.
    pub fn entries(&self) -> &Trie {
        &self.entries
    }
}

impl Subtree {
    /// Checks and hashes what [`pack`](super::pack) has made, from anywhere. Its buckets lie in `bytes`.
    pub fn unpack(prefix: Prefix, bytes: Bytes, salt: Option<Salt>) -> Option<Subtree> {
        let segment = Segment::of(0, prefix, packed_buckets(bytes, salt.as_ref())?, salt)?;
        Some(segment.entries.subtree(prefix))
    }
}

/// A segment's bytes, its buckets, and if it is packed, their hashes by the first record of each.
type Cut = (Arc<Mapping>, Vec<Bucket>, Option<Vec<Hash>>);

fn plain_buckets(bytes: Bytes) -> Option<Cut> {
    let (length, mapping) = (bytes.len(), Arc::new(Mapping::plain(bytes)));
    let (mut buckets, mut offset) = (Vec::<Bucket>::new(), 0);
    while offset < length {
        let bucket = Bucket::mapped(&mapping, offset)?;
        buckets.last().is_none_or(|it| it.key(it.len() - 1) < bucket.key(0)).then_some(())?;
        offset += 1 + bucket.size_bytes();
        buckets.push(bucket);
    }
    Some((mapping, buckets, None))
}

fn packed_buckets(bytes: Bytes, salt: Option<&Salt>) -> Option<Cut> {
    let (mut keys, mut ends, mut hashes) = (Vec::new(), vec![0], Vec::new());
    let mapping = Arc::new(Mapping::packed(bytes, |entries| {
        hashes.extend(hash::leaves(entries, salt));
        for entry in entries {
            ends.push(ends[keys.len()] + Size::of_entry(entry).bytes);
            keys.push(*entry.key);
        }
    })?);
    let size = |it: &Range<usize>| Size { entries: it.len(), bytes: ends[it.end] - ends[it.start] };
    // It cuts as `Node::build` would.
    let (mut places, mut pending) = (Vec::new(), vec![(0..keys.len(), 0)]);
    while let Some((mut range, depth)) = pending.pop() {
        if size(&range).fits_bucket() {
            places.extend((!range.is_empty()).then_some((range, depth)));
            continue;
        }
        while let Some(last) = keys[range.clone()].last().map(|key| slot(key, depth)) {
            let start =
                range.start + keys[range.clone()].partition_point(|key| slot(key, depth) < last);
            pending.push((start..range.end, depth + STRIDE_BITS));
            range.end = start;
        }
    }
    rehash::buckets(&places, &keys, &mut hashes);
    let bucket = |(range, _): &(Range<usize>, usize)| Bucket::Packed {
        mapping: mapping.clone(),
        first: range.start as u32,
        size: size(range).bytes as u32,
        len: range.len() as u8,
    };
    let buckets = places.iter().map(bucket).collect();
    Some((mapping, buckets, Some(hashes)))
}

/// The node over sorted `buckets`, if [`Node::build`] would have made just these buckets.
fn assemble(
    buckets: &[Bucket],
    depth: usize,
    branches_left: &mut usize,
    hashes: Option<&[Hash]>,
) -> Option<Node> {
    if let [bucket] = buckets {
        return Some(Node::Bucket(bucket.clone())).filter(|node| node.size().fits_bucket());
    }
    *branches_left = branches_left.checked_sub(1)?;
    let slot_at = |it: &Bucket, index| slot(&it.key_up_to(index, depth + STRIDE_BITS), depth);
    let slot_of = |bucket: &Bucket| slot_at(bucket, 0);
    if buckets.iter().any(|it| slot_at(it, it.len() - 1) != slot_of(it)) {
        return None;
    }
    let child = |group: &[Bucket]| {
        Some((slot_of(&group[0]), assemble(group, depth + STRIDE_BITS, branches_left, hashes)?))
    };
    let children: Option<Vec<_>> =
        buckets.chunk_by(|a, b| slot_of(a) == slot_of(b)).map(child).collect();
    let mut node = Branch::EMPTY.with(depth, children?, None);
    match hashes {
        Some(hashes) => rehash::packed_branch(&mut node, depth, hashes),
        None => rehash::branch(&mut node, depth, None),
    }
    matches!(node, Node::Branch(_)).then_some(node)
}

/// The segments of a trie, and of all tries that are made from it. No two overlap.
#[derive(Default)]
pub(super) struct Catalog(Mutex<Listed>);

#[derive(Default)]
struct Listed {
    /// How many have ever been added.
    count: u64,
    /// By the count before each was added.
    segments: BTreeMap<u64, Arc<Segment>>,
    /// The size of all those as they are stored, that of their branches, and their size as chunks.
    totals: [u64; 3],
    retired: Vec<Retired>,
    readers: Vec<Weak<Beginning>>,
}

/// Where a [`Reader`] began, in counts of added segments.
struct Beginning {
    /// Those that its version has moved into.
    moves: u64,
    count: u64,
}

/// A running transfer, export or fetch of one version, which keeps the segments that are replaced meanwhile.
///
/// Rule: all readers together keep at most 1¼ times the zone's size, and the oldest goes first.
/// Only readers count, so the slowest can finish if it is alone.
pub struct Reader {
    version: Trie,
    began: Arc<Beginning>,
}

impl Reader {
    /// Whether it must end, and let go of its version.
    pub fn must_give_up(&self) -> bool {
        let listed = self.version.catalog.lock();
        let readers = listed.readers.iter().filter_map(Weak::upgrade);
        let later = Vec::from_iter(readers.filter(|it| it.moves >= self.began.moves));
        self.version.exceeds_budget(&listed, |Retired { listed, .. }| {
            later.iter().any(|began| listed.start < began.moves && listed.end >= began.count)
        })
    }
}

/// A segment that is no longer listed. Old versions may still keep it in memory, and on the disk.
struct Retired {
    /// The count before it was added, and when it was taken off.
    listed: Range<u64>,
    bytes: u64,
    mapping: Weak<Mapping>,
}

impl Listed {
    fn add(&mut self, segment: Arc<Segment>) {
        self.totals[0] += segment.stored_bytes;
        self.totals[1] += segment.branch_bytes;
        self.totals[2] += segment.entries.size_bytes();
        self.segments.insert(self.count, segment);
        self.count += 1;
    }

    /// Freeing what it returns takes a while, and the next version waits for the lock.
    #[must_use]
    fn retire(&mut self, is_old: impl Fn(&Segment) -> bool) -> Vec<(u64, Arc<Segment>)> {
        let old = Vec::from_iter(self.segments.extract_if(.., |_, it| is_old(it)));
        for (_, segment) in &old {
            self.totals[0] -= segment.stored_bytes;
            self.totals[1] -= segment.branch_bytes;
            self.totals[2] -= segment.entries.size_bytes();
        }
        self.retired.retain(|it| it.mapping.strong_count() > 0);
        self.retired.extend(old.iter().filter_map(|(number, it)| {
            let (listed, bytes) = (*number..self.count, it.entries.size_bytes());
            Some(Retired { listed, bytes, mapping: it.mapping.clone()? })
        }));
        old
    }
}

impl Catalog {
    fn lock(&self) -> MutexGuard<'_, Listed> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Trie {
    /// Only the entries under `prefix`, in the memory where they are.
    pub fn only(&self, prefix: Prefix) -> Trie {
        Trie::of(Tree::default().graft(0, prefix, &self.tree, self.scheme()), self.salt)
    }

    /// The entries under `prefix`, for [`Subtree::unpack`].
    pub fn pack(&self, prefix: Prefix) -> Vec<u8> {
        let mut out = Vec::new();
        packed::write(self.scan(prefix), &mut out);
        out
    }

    /// Prefixes of one length that tile the keys, in order. If those are hashes, each has at most about
    /// so many `entries`.
    pub fn parts(&self, entries: usize) -> Vec<Prefix> {
        Prefix::all_of(self.len().div_ceil(entries).next_power_of_two().ilog2() as usize).collect()
    }

    /// Appends the entries under `prefix` in the layout of a [`Segment`].
    pub fn write_segment(&self, prefix: Prefix, out: &mut Vec<u8>) {
        fn write(node: &Node, out: &mut Vec<u8>) {
            match node {
                Node::Empty => {}
                Node::Bucket(bucket) => bucket.write_to(out),
                Node::Branch(branch) => branch.children.iter().for_each(|child| write(child, out)),
            }
        }
        if self.salt.is_some() {
            return packed::write(self.scan(prefix), out);
        }
        let part = self.only(prefix);
        out.reserve(part.size_bytes() as usize + part.len());
        write(&part.tree.node, out);
    }

    /// A trie of the entries of `segments`, of which no two overlap. It leaves out any that have
    /// another salt than the first.
    pub fn from_segments(mut segments: Vec<Arc<Segment>>) -> Trie {
        let salt = segments.first().and_then(|it| it.entries.salt);
        segments.retain(|it| it.entries.salt == salt);
        let graft = |tree: Tree, it: &Arc<Segment>| {
            tree.graft(0, it.prefix, &it.entries.tree, salt.as_ref())
        };
        let (tree, count) = (segments.iter().fold(Tree::default(), graft), segments.len() as u64);
        let mut listed = Listed::default();
        segments.into_iter().for_each(|it| listed.add(it));
        Trie { catalog: Arc::new(Catalog(listed.into())), moves: count, ..Trie::of(tree, salt) }
    }

    /// Adds a segment to those of this trie and all its versions, in place of any that it overlaps.
    ///
    /// No entry changes. From the next [`Self::apply`] on, the entries that equal the segment's lie
    /// in its memory, and their old memory is freed with the last version that has it.
    pub fn add_segment(&self, segment: Arc<Segment>) {
        let mut listed = self.catalog.lock();
        let old = listed.retire(|old| old.prefix.overlaps(&segment.prefix));
        listed.add(segment);
        drop(listed);
        drop(old);
    }

    /// The same entries and segments. From now on, neither trie gets the segments that are added to the other.
    pub fn detached(&self) -> Trie {
        let mut listed = Listed::default();
        self.usable_segments().into_iter().for_each(|it| listed.add(it));
        Trie { catalog: Arc::new(Catalog(listed.into())), moves: 0, ..self.clone() }
    }

    /// About what it takes in segments, if all of it packs as well as the part that has any.
    pub fn stored_bytes(&self) -> u64 {
        self.scaled(|[stored, ..]| stored)
    }

    /// The same, with the branches over those segments.
    pub fn resident_bytes(&self) -> u64 {
        self.scaled(|[stored, branches, _]| stored + branches)
    }

    fn scaled(&self, bytes_in: fn([u128; 3]) -> u128) -> u64 {
        match self.catalog.lock().totals.map(u128::from) {
            [.., 0] => self.size_bytes(),
            all @ [.., plain] => (u128::from(self.size_bytes()) * bytes_in(all) / plain) as u64,
        }
    }

    /// Whether [`Self::segments`] has any.
    pub fn has_segments(&self) -> bool {
        !self.catalog.lock().segments.is_empty()
    }

    /// Forgets segments. Entries stay where they are.
    pub fn retain_segments(&self, is_kept: impl Fn(&Segment) -> bool) {
        let old = self.catalog.lock().retire(|it| !is_kept(it));
        drop(old);
    }

    /// The segments of this trie and all its versions. Each may be older or newer than this one.
    pub fn segments(&self) -> Vec<Arc<Segment>> {
        self.catalog.lock().segments.values().cloned().collect()
    }

    /// Those on which an image of this version can build, since they have its salt.
    pub fn usable_segments(&self) -> Vec<Arc<Segment>> {
        self.segments().into_iter().filter(|it| it.entries.salt == self.salt).collect()
    }

    /// Counts this version against the readers' budget, for as long as the result lasts.
    pub fn reader(&self) -> Reader {
        let mut listed = self.catalog.lock();
        let began = Arc::new(Beginning { moves: self.moves, count: listed.count });
        listed.readers.retain(|it| it.strong_count() > 0);
        listed.readers.push(Arc::downgrade(&began));
        Reader { version: self.clone(), began }
    }

    /// Whether this old version costs too much to keep without a [`Reader`]: it and all later ones keep
    /// replaced segments of over 1¼ times the zone's size.
    pub fn is_over_budget(&self) -> bool {
        self.exceeds_budget(&self.catalog.lock(), |_| true)
    }

    /// Its own segments alone never do.
    fn exceeds_budget(&self, listed: &Listed, counts: impl Fn(&Retired) -> bool) -> bool {
        let is_kept = |it: &&Retired| it.listed.end >= self.moves && it.mapping.strong_count() > 0;
        let kept = listed.retired.iter().filter(is_kept).filter(|it| counts(it));
        kept.clone().any(|it| it.listed.start >= self.moves)
            && kept.map(|it| it.bytes).sum::<u64>() > self.size_bytes() / 4 * 5
    }

    /// The same entries, if there are new segments to move them into. Whoever keeps a version for
    /// long takes this in its place, and so keeps only what has changed, and no replaced segment.
    pub fn moved(&self) -> Option<Trie> {
        Some(self.moved_into_new_segments()).filter(|it| it.moves != self.moves)
    }

    /// The same entries, moved into the segments that were added since the last time.
    pub(super) fn moved_into_new_segments(&self) -> Trie {
        let listed = self.catalog.lock();
        let new = listed.segments.range(self.moves..);
        let new = new.filter(|(_, it)| it.entries.salt == self.salt).take(MAX_MOVES);
        let new = Vec::from_iter(new.map(|(number, segment)| (*number, segment.clone())));
        drop(listed);
        let mut trie = self.clone();
        for (number, segment) in new {
            let own = trie.only(segment.prefix);
            let changes = Vec::from_iter(segment.entries.diff(&own));
            let changes = changes.iter().map(|(key, [_, value])| (key, value.as_deref()));
            let moved =
                segment.entries.tree.apply(&Vec::<Change>::from_iter(changes), self.scheme());
            trie.tree = trie.tree.graft(0, segment.prefix, &moved, self.scheme());
            trie.moves = number + 1;
        }
        trie
    }
}
