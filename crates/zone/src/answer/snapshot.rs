//! One sealed version of the zone, as query threads see it.

use std::sync::OnceLock;

use super::lookup::one_label_longer;
use super::{Answerer, Leaves, Query, Reply};
use crate::key::ZoneKey;
use crate::seal::Seal;
use crate::trie::{Arena, Hash, Key, PREFETCH_KEYS, Path, Trie};
use crate::{Name, nsec3};

/// An immutable version of the zone with its seal. Making one costs a few microseconds.
pub struct Snapshot {
    key: ZoneKey,
    trie: Trie,
    seal: Seal,
    answerer: Answerer,
    /// Copies of the two leaves that nearly every denial needs.
    apex: Option<(Key, Vec<u8>)>,
    wildcard_cover: Option<(Key, Vec<u8>)>,
    /// Their paths, once a proof has needed them.
    paths: [OnceLock<Option<Path>>; 2],
    /// Its exports have this stamp, which must not be later than the version.
    pub stamp: Option<crate::stamp::Stamp>,
}

impl Snapshot {
    /// The caller has checked that `seal` covers `trie`.
    pub fn new(origin: Name, key: ZoneKey, trie: Trie, seal: Seal) -> Snapshot {
        let answerer = Answerer::new(origin, &key, &seal);
        let arena = Arena::default();
        let copy = |hash| trie.in_ring(hash, &arena).map(|(key, value)| (*key, value.to_vec()));
        let apex = copy(&answerer.apex.hash);
        let wildcard_cover = copy(&answerer.apex.wildcard_hash);
        Snapshot {
            key,
            trie,
            seal,
            answerer,
            apex,
            wildcard_cover,
            paths: Default::default(),
            stamp: None,
        }
    }

    /// The zone's name.
    pub fn origin(&self) -> &Name {
        &self.answerer.origin
    }

    /// The zone's public key.
    pub fn key(&self) -> &ZoneKey {
        &self.key
    }

    /// The zone's leaves.
    pub fn trie(&self) -> &Trie {
        &self.trie
    }

    /// This version's seal.
    pub fn seal(&self) -> &Seal {
        &self.seal
    }

    /// For answering through other [`Leaves`] that wrap this snapshot's.
    pub fn answerer(&self) -> &Answerer {
        &self.answerer
    }

    /// The key of the first leaf that the answer to `message` reads. In a zone of delegations that is the
    /// only one which is not at hand. It is the same in every version.
    #[inline]
    pub fn first_key(&self, message: &[u8]) -> Option<Key> {
        let (query, origin_bytes) =
            (Query::parse_question(message)?, self.origin().as_slice().len());
        let name = Some(query.name()).filter(|name| name.len() > origin_bytes)?;
        Some(nsec3::hash(one_label_longer(name, origin_bytes)))
    }

    /// Makes the answers with these [first keys](Self::first_key) faster, if they are given next.
    pub fn prefetch(&self, first_keys: impl Iterator<Item = Key>) {
        self.prefetch_for(first_keys, true);
    }

    /// The same. Unless the caller `writes_denials`, it fetches only what shows that a name is missing.
    pub fn prefetch_for(&self, first_keys: impl Iterator<Item = Key>, writes_denials: bool) {
        let (mut keys, mut count) = ([Key::default(); PREFETCH_KEYS], 0);
        for (place, key) in keys.iter_mut().zip(first_keys) {
            (*place, count) = (key, count + 1);
        }
        self.trie.prefetch_for(&keys[..count], writes_denials);
    }

    /// As [`Trie::prove`].
    pub(crate) fn prove(&self, key: &Key) -> Option<Path> {
        let mut usual = [&self.apex, &self.wildcard_cover].into_iter();
        match usual.position(|it| it.as_ref().is_some_and(|(own, _)| own == key)) {
            Some(at) => self.paths[at].get_or_init(|| self.trie.prove(key)).clone(),
            None => self.trie.prove(key),
        }
    }

    /// Its leaves, for one query.
    #[inline]
    pub fn leaves(&self) -> QueryLeaves<'_> {
        QueryLeaves { snapshot: self, unpacked: Arena::default() }
    }

    /// Fills in the reply to a query of [`Kind::Question`](super::Kind::Question). What that unpacks
    /// lasts as long as the snapshot, so a server answers from [`Self::leaves`].
    pub fn answer<'a>(&'a self, reply: &mut Reply<'a>) {
        self.answerer.answer(&self.trie, reply);
    }
}

/// The leaves of a snapshot. It keeps those that it has had to unpack.
pub struct QueryLeaves<'a> {
    /// Whose they are.
    pub snapshot: &'a Snapshot,
    unpacked: Arena,
}

impl Leaves for QueryLeaves<'_> {
    #[inline]
    fn at_or_covering(&self, hash: &Key) -> Option<(&Key, &[u8])> {
        let Snapshot { answerer, trie, apex, wildcard_cover, .. } = self.snapshot;
        let copy = if *hash == answerer.apex.hash {
            apex
        } else if *hash == answerer.apex.wildcard_hash {
            wildcard_cover
        } else {
            return trie.in_ring(hash, &self.unpacked);
        };
        copy.as_ref().map(|(key, value)| (key, value.as_slice()))
    }

    fn hash_of_large(&self, hash: &Key) -> Option<Hash> {
        self.snapshot.trie.hash_of_large(hash)
    }
}

impl Leaves for Trie {
    fn at_or_covering(&self, hash: &Key) -> Option<(&Key, &[u8])> {
        self.at_or_before(hash).or_else(|| self.last())
    }
}
