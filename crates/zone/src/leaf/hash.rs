//! The hash of a leaf in a salted zone. It is a small tree, so that a proof can show some parts of
//! the leaf and hide the others.
//!
//! ```text
//! hash     = keyed(LEAF, key ‖ keyed(OUTLINE, outline) ‖ link ‖ signature)
//! outline  = flags:1 weight:1 children:4 name private:32 count:2 listed* [hosts:32]
//! listed   = type:2 ttl:4 signature keyed(RRSET, rdata*) [numbers:20]
//! private  = keyed(salt, 0x00 ‖ key ‖ owner ‖ glue*)
//! ```
//!
//! The five `numbers` that end an SOA stand in the outline, and not under the RRset's hash. `hosts`
//! is the root of the [tree of glue](super::hosts), unless that is empty.
//!
//! Rule: the hash covers every byte of the leaf, and every hash that covers the owner is salted.
//! RRsets need no salt: only a proof for the name itself has its outline, and whoever knows the name
//! can ask for them.

use std::ops::Range;

use bytes::BufMut;
use domain::base::Rtype;
use septet_simd::hash::{Message, keyed, keyed_each};

use super::hosts::Hosts;
use super::view::{Cursor, SOA_NUMBERS_BYTES};
use super::{Leaf, RrsetView, Salt, Signatures};
use crate::trie::{EMPTY_HASH, Hash, Key};

const LEAF: &[u8; 32] = b"septet trie format 2: leaf hash.";
const OUTLINE: &[u8; 32] = b"septet trie format 2: an outline";
const RRSET: &[u8; 32] = b"septet trie format 2: rrset hash";
/// The unit of an outline's weight.
const WEIGHT_BYTES: usize = 256;
const USUAL_OUTLINE_BYTES: usize = 224;

/// The hash of each leaf.
pub(crate) fn each(salt: &Salt, leaves: &[(&Key, Leaf)]) -> Vec<Hash> {
    let mut outlines = Outlines::with_capacity(leaves.len());
    let mut privates = Vec::with_capacity(leaves.len());
    let mut with_hosts = Vec::new();
    for (key, leaf) in leaves {
        let glue = outlines.push(leaf, |provable| with_hosts.push((*key, provable)));
        privates.push((private_head(key, leaf), glue));
    }
    let privates = Vec::from_iter(privates.iter().map(|(head, glue)| [head, *glue]));
    let roots = Hosts::of(salt, &with_hosts).roots();
    outlines.fill(&keyed_each(&salt.0, &privates), &roots);

    let messages = outlines.places.iter().map(|place| [&outlines.bytes[place.clone()], &[]]);
    let hashes = leaves.iter().zip(keyed_each(OUTLINE, &Vec::from_iter(messages)));
    let heads = Vec::from_iter(hashes.map(|((key, _), outline)| head(key, &outline)));
    let messages = heads.iter().zip(leaves).map(|(head, (_, leaf))| [head, leaf.encoded_nsec3()]);
    keyed_each(LEAF, &Vec::<Message>::from_iter(messages))
}

/// The hash of one leaf, from its [NSEC3 record](Leaf::encoded_nsec3) and the hash of its outline.
pub(crate) fn of_parts(key: &Key, nsec3: &[u8], outline: &Hash) -> Hash {
    keyed(LEAF, [&head(key, outline), nsec3])
}

/// The hash of an outline.
pub(crate) fn of_outline(outline: &[u8]) -> Hash {
    keyed(OUTLINE, [outline, &[]])
}

/// The hash of an RRset, from its [bulk](RrsetView::split).
pub(crate) fn of_rrset(bulk: &[u8]) -> Hash {
    keyed(RRSET, [bulk, &[]])
}

fn head(key: &Key, outline: &Hash) -> [u8; 52] {
    let mut head = [0; _];
    head[..20].copy_from_slice(key);
    head[20..].copy_from_slice(outline);
    head
}

fn private_head(key: &Key, leaf: &Leaf) -> [u8; 25] {
    let mut head = [0; _];
    head[1..21].copy_from_slice(key);
    head[21..].copy_from_slice(&leaf.owner().0.to_be_bytes());
    head
}

/// The `private` hash of a leaf.
pub(crate) fn private(salt: &Salt, key: &Key, leaf: &Leaf) -> Hash {
    keyed(&salt.0, [&private_head(key, leaf), leaf.encoded_glue()])
}

/// The outline of a leaf. `root_of` is called with its provable part, if that has glue.
pub(crate) fn outline<'a>(
    leaf: &Leaf<'a>,
    private: Hash,
    root_of: impl FnOnce(Leaf<'a>) -> Hash,
) -> Vec<u8> {
    let (mut outlines, mut root) = (Outlines::with_capacity(1), None);
    outlines.push(leaf, |provable| root = Some(root_of(provable)));
    outlines.fill(&[private], root.as_slice());
    outlines.bytes
}

/// Outlines side by side. They have gaps for their hashes at first, so that those can be made together.
struct Outlines<'a> {
    bytes: Vec<u8>,
    places: Vec<Range<usize>>,
    rrsets: Vec<Message<'a>>,
    /// Where the `private` hashes go, those of the `rrsets`, and the roots of the hosts.
    gaps: [Vec<usize>; 3],
}

impl<'a> Outlines<'a> {
    fn with_capacity(leaves: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(leaves * USUAL_OUTLINE_BYTES),
            places: Vec::with_capacity(leaves),
            rrsets: Vec::with_capacity(2 * leaves),
            gaps: [leaves, 2 * leaves, 0].map(Vec::with_capacity),
        }
    }

    /// Gives the leaf's glue. If its provable part has any, it shows that part to `with_hosts`.
    #[inline]
    fn push(&mut self, leaf: &Leaf<'a>, with_hosts: impl FnOnce(Leaf<'a>)) -> &'a [u8] {
        let Self { bytes: out, places, rrsets, gaps: [of_privates, of_rrsets, of_hosts] } = self;
        let leave_gap = |out: &mut Vec<u8>, gaps: &mut Vec<usize>| {
            gaps.push(out.len());
            out.put_slice(&EMPTY_HASH);
        };
        let (start, provable) = (out.len(), Leaf::provable_part(leaf.bytes()));
        let ([a, b, c, d], name) = (leaf.children().to_be_bytes(), leaf.name());
        out.put_slice(&[leaf.flags(), weight(provable), a, b, c, d, name.len() as u8]);
        out.put_slice(name);
        leave_gap(out, of_privates);
        out.put_u16(leaf.rrset_count());
        let glue = leaf.for_each_rrset(|rrset| {
            let (bulk, numbers) = rrset.split();
            rrsets.push([bulk, &[]]);
            out.put_slice(rrset.encoded_head());
            leave_gap(out, of_rrsets);
            if !numbers.is_empty() {
                out.put_slice(numbers);
            }
        });
        if provable.len() + glue.len() > leaf.bytes().len() {
            with_hosts(Leaf::new(provable));
            leave_gap(out, of_hosts);
        }
        places.push(start..out.len());
        glue
    }

    fn fill(&mut self, privates: &[Hash], roots: &[Hash]) {
        let rrsets = keyed_each(RRSET, &self.rrsets);
        for (gaps, hashes) in self.gaps.iter().zip([privates, &rrsets, roots]) {
            for (gap, hash) in gaps.iter().zip(hashes) {
                self.bytes[*gap..][..hash.len()].copy_from_slice(hash);
            }
        }
    }
}

fn weight(provable: &[u8]) -> u8 {
    (provable.len() / WEIGHT_BYTES).min(u8::MAX.into()) as u8
}

/// The length of a leaf's [provable part](Leaf::provable), as its outline states it.
pub(crate) fn rounded_bytes(provable: &[u8]) -> usize {
    usize::from(weight(provable)) * WEIGHT_BYTES
}

/// A view of an outline from under a verified root.
pub(crate) struct Outline<'a> {
    pub flags: u8,
    /// See [`rounded_bytes`].
    pub rounded_bytes: usize,
    pub children: u32,
    pub name: &'a [u8],
    pub private: &'a Hash,
    pub rrsets: Vec<Listed<'a>>,
    pub hosts: Hash,
}

/// An RRset in an outline.
pub(crate) struct Listed<'a> {
    pub rtype: Rtype,
    pub ttl: u32,
    pub signature: Option<Signatures<&'a [u8]>>,
    pub hash: &'a Hash,
    /// Empty unless it is an SOA.
    pub numbers: &'a [u8],
}

impl<'a> Outline<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        let mut cursor = Cursor(bytes);
        let listed = |cursor: &mut Cursor<'a>| {
            let rtype = Rtype::from_int(cursor.u16());
            Listed {
                rtype,
                ttl: cursor.u32(),
                signature: cursor.signature(),
                hash: cursor.array(),
                numbers: cursor.take(if rtype == Rtype::SOA { SOA_NUMBERS_BYTES } else { 0 }),
            }
        };
        Outline {
            flags: cursor.u8(),
            rounded_bytes: usize::from(cursor.u8()) * WEIGHT_BYTES,
            children: cursor.u32(),
            name: cursor.name(),
            private: cursor.array(),
            rrsets: (0..cursor.u16()).map(|_| listed(&mut cursor)).collect(),
            hosts: cursor.0.try_into().unwrap_or(EMPTY_HASH),
        }
    }

    /// Bytes that differ between two states of a leaf just if its [records](crate::Fact::Records) do.
    pub fn records(&self) -> Vec<u8> {
        let mut out = [&[self.flags][..], self.private].concat();
        for Listed { rtype, ttl, hash, numbers, .. } in &self.rrsets {
            out.put_u16(rtype.to_int());
            out.put_u32(*ttl);
            out.put_slice(*hash);
            out.put_slice(numbers.get(size_of::<u32>()..).unwrap_or_default());
        }
        out
    }
}

impl<'a> RrsetView<'a> {
    /// Its encoded rdatas: the bulk, and the numbers that end an SOA.
    pub(crate) fn split(&self) -> (&'a [u8], &'a [u8]) {
        let all = self.encoded_rdatas();
        all.split_at(all.len() - if self.rtype == Rtype::SOA { SOA_NUMBERS_BYTES } else { 0 })
    }
}
