//! A delegation's glue as a Merkle tree of its hosts. A proof can then show that a host has just
//! these addresses, or none, and name no other host.
//!
//! The tree is built like the [trie](crate::trie), over these keys and values:
//!
//! ```text
//! tag     = keyed(TAG, host)
//! entry   = keyed(ENTRY, tag ‖ keyed(GLUE, blind ‖ glue*))
//! blind   = the first 16 bytes of keyed(salt, 0x01 ‖ key ‖ tag)
//! ```
//!
//! Each host has a blind of its own, so showing one helps nobody to guess another's addresses.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_simd::hash::{Message, keyed, keyed_each};

use super::{Leaf, Salt};
use crate::trie::{EMPTY_HASH, Hash, Key};

const TAG: &[u8; 32] = b"septet trie format 2: a host tag";
const GLUE: &[u8; 32] = b"septet trie format 2: glue hash.";
const ENTRY: &[u8; 32] = b"septet trie format 2: host entry";
const FORK: &[u8; 32] = b"septet trie format 2: hosts fork";
const TAG_BITS: usize = 8 * size_of::<Hash>();

type Blind = [u8; 16];

/// The hosts of some leaves.
pub(crate) struct Hosts {
    /// In the order of their leaves, and then of their tags.
    all: Vec<Host>,
    glue: Vec<u8>,
}

struct Host {
    /// The index of its leaf.
    leaf: usize,
    tag: Hash,
    blind: Blind,
    /// Its place in [`Hosts::glue`].
    place: std::ops::Range<usize>,
    glue_hash: Hash,
    entry: Hash,
}

/// One node of the part of a tree that a proof shows. Each fork is followed by its two halves.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Shown {
    Empty,
    Fork,
    /// A subtree in which no wanted host would lie.
    Hidden(Hash),
    /// The tag and the hash of the glue of a host that lies where a wanted one would.
    Other(Hash, Hash),
    /// A wanted host, with its encoded glue.
    Host(Blind, Vec<u8>),
}

impl Hosts {
    /// Each of the `leaves` has glue.
    pub fn of(salt: &Salt, leaves: &[(&Key, Leaf)]) -> Hosts {
        let (mut glue, mut records, mut hosts) = (Vec::new(), Vec::new(), Vec::new());
        for (index, (key, leaf)) in leaves.iter().enumerate() {
            records.clear();
            records.extend(leaf.glue().map(|it| (it.name, it.encoded)));
            records.sort_by_key(|(host, _)| *host);
            let mut head = [1; 1 + size_of::<Key>()];
            head[1..].copy_from_slice(*key);
            for of_host in records.chunk_by(|a, b| a.0 == b.0) {
                let start = glue.len();
                of_host.iter().for_each(|(_, record)| glue.extend_from_slice(record));
                hosts.push((index, head, of_host[0].0, start..glue.len()));
            }
        }
        let each = |key, messages: &mut dyn Iterator<Item = Message>| {
            keyed_each(key, &Vec::from_iter(messages))
        };
        let tags = each(TAG, &mut hosts.iter().map(|(_, _, name, _)| [*name, &[]]));
        let blinds = each(&salt.0, &mut hosts.iter().zip(&tags).map(|(it, tag)| [&it.1[..], tag]));
        let place = |at: usize| hosts[at].3.clone();
        let blind = |at: usize| -> &Blind { blinds[at].first_chunk().expect("it is shorter") };
        let indices = || 0..tags.len();
        let hashes = each(GLUE, &mut indices().map(|at| [blind(at), &glue[place(at)]]));
        let entries = each(ENTRY, &mut indices().map(|at| [&tags[at][..], &hashes[at]]));
        let mut all = Vec::from_iter(indices().map(|at| Host {
            leaf: hosts[at].0,
            tag: tags[at],
            blind: *blind(at),
            place: place(at),
            glue_hash: hashes[at],
            entry: entries[at],
        }));
        all.sort_unstable_by_key(|host| (host.leaf, host.tag));
        Hosts { all, glue }
    }

    /// That of each leaf's tree.
    pub fn roots(&self) -> Vec<Hash> {
        self.all.chunk_by(|a, b| a.leaf == b.leaf).map(|hosts| hash_of(hosts, 0)).collect()
    }

    /// For one leaf: the part of the tree that tells the glue of the `wanted` hosts, and the root.
    pub fn show<'a>(&self, wanted: impl Iterator<Item = &'a [u8]>) -> (Vec<Shown>, Hash) {
        let (mut tags, mut out) = (Vec::from_iter(wanted.map(tag_of)), Vec::new());
        tags.sort_unstable();
        let root = self.show_within(&self.all, &tags, 0, &mut out);
        (out, root)
    }

    fn show_within(
        &self,
        hosts: &[Host],
        wanted: &[Hash],
        depth: usize,
        out: &mut Vec<Shown>,
    ) -> Hash {
        if hosts.len() > 1 && !wanted.is_empty() {
            out.push(Shown::Fork);
            let (left, right) = halves(hosts, depth);
            let wanted = wanted.split_at(wanted.partition_point(|it| !bit(it, depth)));
            let left = self.show_within(left, wanted.0, depth + 1, out);
            return fork(left, self.show_within(right, wanted.1, depth + 1, out));
        }
        let hash = hash_of(hosts, depth);
        out.push(match hosts {
            [] => Shown::Empty,
            [host] if wanted.contains(&host.tag) => {
                Shown::Host(host.blind, self.glue[host.place.clone()].to_vec())
            }
            [host] if !wanted.is_empty() => Shown::Other(host.tag, host.glue_hash),
            _ => Shown::Hidden(hash),
        });
        hash
    }
}

/// What a proof tells of a leaf's hosts.
#[derive(Default)]
pub(crate) struct Told {
    /// The encoded glue of those that it shows.
    pub glue: Vec<u8>,
    /// The first and the last tag of each range of which it tells nothing.
    hidden: Vec<[Hash; 2]>,
}

impl Told {
    /// None unless `shown`, which may be anything, is a part of the tree with this `root`.
    pub fn check(mut shown: &[Shown], root: &Hash) -> Option<Told> {
        let mut told = Told::default();
        let hash = told.take(&mut shown, [[0; _], [0xff; _]], 0)?;
        (hash == *root && shown.is_empty()).then_some(told)
    }

    /// Whether [`Self::glue`] has all the glue of `host`, be that none.
    pub fn covers(&self, host: &[u8]) -> bool {
        let tag = tag_of(host);
        !self.hidden.iter().any(|[first, last]| (first..=last).contains(&&tag))
    }

    /// Takes the subtree for the tags in `range` off the front of `shown`, and gives its hash.
    fn take(&mut self, shown: &mut &[Shown], range: [Hash; 2], depth: usize) -> Option<Hash> {
        Some(match shown.split_off_first()? {
            Shown::Empty => EMPTY_HASH,
            Shown::Fork if depth == TAG_BITS => return None,
            Shown::Fork => {
                let (mut left, mut right) = (range, range);
                left[1][depth / 8] ^= 0x80 >> (depth % 8);
                right[0][depth / 8] ^= 0x80 >> (depth % 8);
                fork(self.take(shown, left, depth + 1)?, self.take(shown, right, depth + 1)?)
            }
            Shown::Hidden(hash) => {
                self.hidden.push(range);
                *hash
            }
            Shown::Other(tag, glue_hash) => {
                self.hidden.push([*tag; 2]);
                keyed(ENTRY, [tag, glue_hash])
            }
            Shown::Host(blind, glue) => {
                let (length, rest) = glue.split_first()?;
                let tag = tag_of(rest.get(..usize::from(*length))?);
                self.glue.extend(glue);
                keyed(ENTRY, [&tag, &keyed(GLUE, [blind, glue])])
            }
        })
    }
}

fn tag_of(host: &[u8]) -> Hash {
    keyed(TAG, [host, &[]])
}

fn bit(tag: &Hash, depth: usize) -> bool {
    tag[depth / 8] & (0x80 >> (depth % 8)) != 0
}

fn halves(hosts: &[Host], depth: usize) -> (&[Host], &[Host]) {
    hosts.split_at(hosts.partition_point(|host| !bit(&host.tag, depth)))
}

fn fork(left: Hash, right: Hash) -> Hash {
    keyed(FORK, [[left, right].as_flattened(), &[]])
}

/// That of `hosts`, whose tags agree in their first `depth` bits.
fn hash_of(hosts: &[Host], depth: usize) -> Hash {
    match hosts {
        [] => EMPTY_HASH,
        [host] => host.entry,
        _ => {
            let (left, right) = halves(hosts, depth);
            fork(hash_of(left, depth + 1), hash_of(right, depth + 1))
        }
    }
}
