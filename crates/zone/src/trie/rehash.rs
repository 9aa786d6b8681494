//! Calculates the hashes that a change has left stale.
//!
//! The hashes along one path wait for each other, and those of different paths do not. So this goes
//! through all paths together, one level at a time, and hashes each level as one batch.

use std::sync::Arc;

use super::node::{Branch, FAN_OUT, Node, STRIDE_BITS};
use super::span::Span;
use super::{EMPTY_HASH, Hash, hash};

/// The hashes of nodes at `depth`. No branch under them is stale afterwards.
pub(super) fn nodes(mut nodes: Vec<&mut Node>, depth: usize) -> Vec<Hash> {
    branches(nodes.iter_mut().filter_map(|node| stale_branch(node)).collect(), depth);
    spans(&nodes.iter().map(|node| Span::of(node, depth)).collect::<Vec<_>>())
}

/// Brings `node` up to date if it is a branch. A bucket's hash is kept by its parent.
pub(super) fn branch(node: &mut Node, depth: usize) {
    branches(stale_branch(node).into_iter().collect(), depth);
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

fn branches(mut branches: Vec<&mut Branch>, depth: usize) {
    if branches.is_empty() {
        return;
    }
    let mut children = Vec::with_capacity(2 * branches.len());
    for Branch { children: all, stale, .. } in branches.iter_mut().map(|branch| &mut **branch) {
        let all = all.iter_mut().zip(&stale[FAN_OUT..]);
        children.extend(all.filter_map(|(child, is_stale)| is_stale.then_some(child)));
    }
    let mut hashes = nodes(children, depth + STRIDE_BITS).into_iter();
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

/// As [`Span::hash`], for each of `all`.
pub(super) fn spans(all: &[Span]) -> Vec<Hash> {
    let (mut leaves, mut halves) =
        (Vec::with_capacity(all.len()), Vec::with_capacity(2 * all.len()));
    for span in all {
        match *span {
            Span::Entries { .. } if span.has_several() => halves.extend(span.halves()),
            Span::Entries { bucket, start, .. } => leaves.push(bucket.entry(start)),
            Span::Empty | Span::Children { .. } => {}
        }
    }
    let halves = if halves.is_empty() { Vec::new() } else { spans(&halves) };
    let (mut inners, mut leaves) =
        (hash::inners(halves.as_chunks().0).into_iter(), hash::leaves(&leaves));
    let hash = |span: &Span| match span {
        Span::Entries { .. } if span.has_several() => inners.next(),
        Span::Entries { .. } => leaves.next(),
        Span::Empty | Span::Children { .. } => Some(span.hash()),
    };
    all.iter().map(hash).map(|hash| hash.expect("each was hashed above")).collect()
}
