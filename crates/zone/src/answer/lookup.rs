//! Finding a name among leaves that are keyed by hash (RFC 1034 §4.3.2, step 3).
//!
//! The walk goes down from the apex and stops at the first cut or missing name. Every name above
//! a leaf has a leaf too, so that is the closest encloser. In a zone of delegations it takes one
//! hash and one lookup, however long the question is.

use super::MAX_NAME_BYTES;
use super::wire::{is_within, shared_ending};
use crate::leaf::{Leaf, Part};
use crate::nsec3;
use crate::trie::{Hash, Key};

/// A walk that ends less than so many bytes below the origin has taken few steps, and is not remembered.
const SHALLOW_BYTES: usize = 24;

/// Where an answer's leaves come from. An answer depends on nothing else but the seal.
pub trait Leaves {
    /// The leaf with this hash, or else the one whose NSEC3 record covers it, and its own hash.
    /// None if this source cannot tell, which makes the answer SERVFAIL.
    /// The answer then depends on the [records](crate::Fact::Records) at `hash`.
    fn at_or_covering(&self, hash: &Key) -> Option<(&Key, &[u8])>;

    /// True only if no leaf has this hash. It serves only to [skip a denial](super::Reply::skip_denial).
    #[inline]
    fn surely_lacks(&self, _hash: &Key) -> bool {
        false
    }

    /// The answer also depends on the [NSEC3 record](crate::Fact::Nsec3) of a leaf that it has read.
    #[inline]
    fn note_nsec3(&self, _hash: &Key) {}

    /// Whether this source has a part of the leaf at `hash`. If not, the answer is SERVFAIL.
    ///
    /// Rule: an answer asks before it reads the data of an RRset, or any glue.
    #[inline]
    fn has(&self, _hash: &Key, _part: Part<&[u8]>) -> bool {
        true
    }

    /// As [`Trie::hash_of_large`](crate::Trie::hash_of_large), if this source gives whole leaves. It only
    /// speeds up the search of a provider's glue.
    #[inline]
    fn hash_of_large(&self, _hash: &Key) -> Option<Hash> {
        None
    }

    /// The length of the ending of `name` below which the walk to it starts. Unless that is the
    /// origin, the next name down must have a leaf.
    #[inline]
    fn walk_start(&self, _name: &[u8], origin_bytes: usize) -> usize {
        origin_bytes
    }

    /// Whether to look up the optional addresses of the host at this index of an RRset.
    #[inline]
    fn has_room_for_host(&self, _index: usize) -> bool {
        true
    }
}

/// A [`Leaves::walk_start`] for proofs. No name below a cut or a missing name has a leaf, so the
/// deepest leaf on the way to `name` stands for all above it, and `leaves` may lack those.
pub(crate) fn above_deepest_leaf(leaves: &impl Leaves, name: &[u8], origin_bytes: usize) -> usize {
    let (mut start_bytes, mut reached_bytes) = (origin_bytes, origin_bytes);
    while reached_bytes < name.len() {
        let next_closer = one_label_longer(name, reached_bytes);
        let hash = nsec3::hash(next_closer);
        if let Some((key, value)) = leaves.at_or_covering(&hash) {
            if *key != hash {
                break;
            }
            start_bytes = reached_bytes;
            if Leaf::new(value).is_delegation() {
                break;
            }
        }
        reached_bytes = next_closer.len();
    }
    start_bytes
}

/// A leaf and its hash, which together make an NSEC3 record.
#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    pub hash: &'a Key,
    pub leaf: Leaf<'a>,
}

/// Where a walk ended.
pub(super) enum Found<'a> {
    /// At the name, which the zone is authoritative for.
    Name(Entry<'a>),
    /// At a cut, which is the name or above it.
    Cut(Entry<'a>),
    /// Below `encloser`, at a name that does not exist and that `cover` denies.
    Nothing { encloser: Entry<'a>, cover: Entry<'a> },
}

/// The hashes that most negative answers need, computed once.
#[derive(Clone, Debug)]
pub(super) struct Apex {
    pub hash: Key,
    pub wildcard_hash: Key,
}

impl Apex {
    pub fn new(origin: &[u8]) -> Apex {
        Apex { hash: nsec3::hash(origin), wildcard_hash: wildcard_hash(origin) }
    }
}

/// One zone's leaves, by name. None always means that a leaf was not to be had.
pub(super) struct Lookup<'a, L> {
    pub leaves: &'a L,
    pub origin: &'a [u8],
    pub apex: &'a Apex,
}

impl<'a, L: Leaves> Lookup<'a, L> {
    pub fn contains(&self, name: &[u8]) -> bool {
        is_within(name, self.origin)
    }

    /// Walks to a name that the zone [contains](Self::contains). `first_key` may be the hash of its
    /// ancestor just below the origin.
    #[inline]
    pub fn find(&self, name: &[u8], first_key: Option<Key>) -> Option<Found<'a>> {
        self.walk(name, self.origin.len(), first_key)
    }

    /// The same, without the steps that led to the `deep_ends` of this answer's earlier walks. A reply need
    /// not spell the labels that its hosts share, so those must not be looked up for each of them.
    #[inline]
    pub fn find_after(&self, name: &[u8], deep_ends: &mut Vec<&'a [u8]>) -> Option<Found<'a>> {
        let shared = deep_ends.iter().filter_map(|end| shared_ending(end, name, self.origin.len()));
        // That ending has a leaf, and no cut lies above it. The walk's first step goes to it.
        let parent_of = |bytes: usize| bytes - 1 - usize::from(name[name.len() - bytes]);
        let found = self.walk(name, shared.max().map_or(self.origin.len(), parent_of), None)?;
        let (Found::Name(end) | Found::Cut(end) | Found::Nothing { encloser: end, .. }) = &found;
        if end.leaf.name().len() >= self.origin.len() + SHALLOW_BYTES {
            deep_ends.push(end.leaf.name());
        }
        Some(found)
    }

    #[inline]
    fn walk(&self, name: &[u8], start_bytes: usize, first_key: Option<Key>) -> Option<Found<'a>> {
        let mut above = None;
        let mut reached_bytes = self.leaves.walk_start(name, self.origin.len()).max(start_bytes);
        while reached_bytes < name.len() {
            let next_closer = one_label_longer(name, reached_bytes);
            let known = first_key.filter(|_| reached_bytes == self.origin.len());
            let hash = known.unwrap_or_else(|| nsec3::hash(next_closer));
            let entry = self.entry(&hash)?;
            if *entry.hash != hash {
                let encloser = above.or_else(|| self.apex())?;
                return Some(Found::Nothing { encloser, cover: entry });
            }
            if entry.leaf.name() != next_closer {
                // Two names with one hash: nothing can be proved (RFC 5155 §7.2.9).
                return None;
            }
            if entry.leaf.is_delegation() {
                return Some(Found::Cut(entry));
            }
            (above, reached_bytes) = (Some(entry), next_closer.len());
        }
        above.or_else(|| self.apex()).map(Found::Name)
    }

    /// See [`Leaves::has`].
    #[inline]
    pub fn need(&self, hash: &Key, part: Part<&[u8]>) -> Option<()> {
        self.leaves.has(hash, part).then_some(())
    }

    pub fn apex(&self) -> Option<Entry<'a>> {
        self.entry(&self.apex.hash).filter(|entry| *entry.hash == self.apex.hash)
    }

    /// The leaf that denies `*.<encloser>`. The zone has no wildcards.
    pub fn wildcard_cover(&self, encloser: &Entry) -> Option<Entry<'a>> {
        if *encloser.hash == self.apex.hash {
            self.entry(&self.apex.wildcard_hash)
        } else {
            self.entry(&wildcard_hash(encloser.leaf.name()))
        }
    }

    #[inline]
    fn entry(&self, hash: &Key) -> Option<Entry<'a>> {
        let (hash, value) = self.leaves.at_or_covering(hash)?;
        Some(Entry { hash, leaf: Leaf::new(value) })
    }
}

/// The ending of `name` that has one label more than its last `ending_bytes`.
pub(super) fn one_label_longer(mut name: &[u8], ending_bytes: usize) -> &[u8] {
    loop {
        let parent = &name[1 + usize::from(name[0])..];
        if parent.len() <= ending_bytes {
            return name;
        }
        name = parent;
    }
}

fn wildcard_hash(parent: &[u8]) -> Key {
    let mut name = [0; 2 + MAX_NAME_BYTES];
    name[..2].copy_from_slice(b"\x01*");
    name[2..][..parent.len()].copy_from_slice(parent);
    nsec3::hash(&name[..2 + parent.len()])
}
