//! Calculates the hashes that a change has left stale.
//!
//! The hashes along one path wait for each other, and those of different paths do not. So this goes
//! through all paths together, one level at a time, and hashes each level as one batch.

use std::ops::Range;
use std::sync::Arc;

use super::arena::Arena;
use super::hash::Scheme;
use super::node::{Branch, FAN_OUT, MAX_BUCKET_ENTRIES, Node, STRIDE_BITS};
use super::prefix::bit;
use super::span::Span;
use super::{EMPTY_HASH, Hash, Key, hash};

/// Their nodes fill the lanes of the hash at most levels, and stay in the processor's cache.
const BUCKETS_AT_ONCE: usize = 64;

/// Gives the hashes of spans, as [`spans`] does.
type Hasher<'a> = &'a dyn Fn(&[Span]) -> Vec<Hash>;

/// The hash of a node at `depth`. No branch under it is stale afterwards.
pub(super) fn node(node: &mut Node, depth: usize, scheme: Scheme) -> Hash {
    nodes(vec![node], depth, &|all| spans(all, scheme))[0]
}

fn nodes(mut nodes: Vec<&mut Node>, depth: usize, hasher: Hasher) -> Vec<Hash> {
    branches(nodes.iter_mut().filter_map(|node| stale_branch(node)).collect(), depth, hasher);
    hasher(&nodes.iter().map(|node| Span::of(node, depth)).collect::<Vec<_>>())
}

/// Brings `node` up to date if it is a branch. A bucket's hash is kept by its parent.
pub(super) fn branch(node: &mut Node, depth: usize, scheme: Scheme) {
    branches(stale_branch(node).into_iter().collect(), depth, &|all| spans(all, scheme));
}

/// The same, if all its buckets are of one packed segment, and `hashes` is what [`buckets`] has left.
pub(super) fn packed_branch(node: &mut Node, depth: usize, hashes: &[Hash]) {
    let hash = |it: &Span| match it {
        Span::Entries { bucket, .. } => hashes[bucket.origin(0).expect("it is packed").1],
        Span::Empty | Span::Children { .. } => span(*it, None),
    };
    branches(stale_branch(node).into_iter().collect(), depth, &|all| {
        all.iter().map(hash).collect()
    });
}

/// Several entries under a prefix of `depth` bits. Those from the `middle` on have the next bit set.
#[derive(Clone, Copy)]
struct Fork {
    start: usize,
    middle: usize,
    end: usize,
    depth: usize,
}

/// Takes the `hashes` of entries with these `keys`, and puts that of each bucket in the place of its first
/// entry's. A bucket is a range of the entries, and its depth.
pub(super) fn buckets(buckets: &[(Range<usize>, usize)], keys: &[Key], hashes: &mut [Hash]) {
    let add = |forks: &mut Vec<Fork>, Range { start, end }, depth| {
        if end > start + 1 {
            let middle = end - keys[start..end].iter().map(|key| bit(key, depth)).sum::<usize>();
            forks.push(Fork { start, middle, end, depth });
        }
    };
    let room = keys.len().min(BUCKETS_AT_ONCE * MAX_BUCKET_ENTRIES);
    let (mut forks, mut levels) = (Vec::with_capacity(2 * room), Vec::with_capacity(FAN_OUT));
    let mut pairs = Vec::with_capacity(room / 2);
    for group in buckets.chunks(BUCKETS_AT_ONCE) {
        forks.clear();
        group.iter().for_each(|(range, depth)| add(&mut forks, range.clone(), *depth));
        let mut level = 0..forks.len();
        while !level.is_empty() {
            for at in level.clone() {
                let Fork { start, middle, end, depth } = forks[at];
                add(&mut forks, start..middle, depth + 1);
                add(&mut forks, middle..end, depth + 1);
            }
            levels.push(level.clone());
            level = level.end..forks.len();
        }
        for level in levels.drain(..).rev().map(|level| &forks[level]) {
            let half = |from: usize, to: usize| *hashes[from..to].first().unwrap_or(&EMPTY_HASH);
            pairs.clear();
            pairs.extend(
                level.iter().map(|it| [half(it.start, it.middle), half(it.middle, it.end)]),
            );
            for (fork, hash) in level.iter().zip(hash::inners(&pairs)) {
                hashes[fork.start] = hash;
            }
        }
    }
}

fn stale_branch(node: &mut Node) -> Option<&mut Branch> {
    match node {
        Node::Branch(branch) if branch.stale[1] => {
            Some(Arc::get_mut(branch).expect("no version shares a stale branch"))
        }
        _ => None,
    }
}

/// The stale places among the `width` that make one level of a branch's heap.
fn places(stale: [bool; 2 * FAN_OUT], width: usize) -> impl Iterator<Item = usize> {
    (width..2 * width).filter(move |place| stale[*place])
}

fn branches(mut branches: Vec<&mut Branch>, depth: usize, hasher: Hasher) {
    if branches.is_empty() {
        return;
    }
    let mut children = Vec::with_capacity(2 * branches.len());
    for Branch { children: all, stale, .. } in branches.iter_mut().map(|branch| &mut **branch) {
        let all = all.iter_mut().zip(&stale[FAN_OUT..]);
        children.extend(all.filter_map(|(child, is_stale)| is_stale.then_some(child)));
    }
    let mut hashes = nodes(children, depth + STRIDE_BITS, hasher).into_iter();
    for branch in &mut branches {
        for (place, hash) in places(branch.stale, FAN_OUT).zip(&mut hashes) {
            branch.hashes[place] = hash;
        }
    }

    let room = 2 * branches.len();
    let (mut targets, mut pairs) = (Vec::with_capacity(room), Vec::with_capacity(room));
    for width in (0..STRIDE_BITS).rev().map(|level| 1 << level) {
        for (index, branch) in branches.iter_mut().enumerate() {
            for place in places(branch.stale, width) {
                let halves = [branch.hashes[2 * place], branch.hashes[2 * place + 1]];
                if branch.has_several(place) {
                    targets.push((index, place));
                    pairs.push(halves);
                } else {
                    branch.hashes[place] = halves[usize::from(halves[0] == EMPTY_HASH)];
                }
            }
        }
        for ((index, place), hash) in targets.drain(..).zip(hash::inners(&pairs)) {
            branches[index].hashes[place] = hash;
        }
        pairs.clear();
    }
    branches.iter_mut().for_each(|branch| branch.stale.fill(false));
}

/// The hash of one span. Branches remember theirs, and those in a bucket come from its leaves'.
pub(super) fn span(span: Span, scheme: Scheme) -> Hash {
    match span {
        Span::Empty => EMPTY_HASH,
        Span::Entries { .. } => spans(&[span], scheme)[0],
        Span::Children { branch, place, .. } => branch.hashes[place],
    }
}

/// As [`span`], for each of `all`. All their leaves are hashed as one batch.
pub(super) fn spans(all: &[Span], scheme: Scheme) -> Vec<Hash> {
    let arena = Arena::default();
    let mut entries = Vec::with_capacity(FAN_OUT * all.len().min(FAN_OUT));
    let all = Vec::from_iter(all.iter().map(|span| {
        let first = entries.len();
        if let Span::Entries { bucket, start, end, .. } = *span {
            entries.extend(bucket.entries(start..end, &arena));
        }
        (*span, first)
    }));
    let leaves = if entries.is_empty() { Vec::new() } else { hash::leaves(&entries, scheme) };
    above_leaves(&all, &leaves)
}

/// Each span comes with the place of its first entry's hash among the `leaves`.
fn above_leaves(all: &[(Span, usize)], leaves: &[Hash]) -> Vec<Hash> {
    let mut halves = Vec::with_capacity(2 * all.len());
    for &(span, first) in all {
        if matches!(span, Span::Entries { .. }) && span.has_several() {
            let [left, right] = span.halves();
            let in_left = if let Span::Entries { start, end, .. } = left { end - start } else { 0 };
            halves.extend([(left, first), (right, first + in_left)]);
        }
    }
    let halves = if halves.is_empty() { Vec::new() } else { above_leaves(&halves, leaves) };
    let mut inners = hash::inners(halves.as_chunks().0).into_iter();
    let hash = |&(span, first): &(Span, usize)| match span {
        Span::Entries { .. } if span.has_several() => inners.next().expect("it was hashed above"),
        Span::Entries { .. } => leaves[first],
        Span::Empty | Span::Children { .. } => self::span(span, None),
    };
    all.iter().map(hash).collect()
}
