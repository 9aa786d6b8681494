//! The leaves that one answer reads.

use std::cell::{Cell, RefCell};

use super::{Identity, Proof, ProvenLeaf};
use crate::Snapshot;
use crate::answer::{Answerer, Leaves, Query, Reply, Shows};
use crate::draft::content_of;
use crate::trie::{Hash, Key};

/// The leaves behind the answer to one query, as it would be given over TCP. An answer that has
/// less room reads no others.
pub struct Reading<'a> {
    /// In the order of their keys.
    leaves: Vec<(&'a Key, &'a [u8])>,
    shows: Shows,
}

impl<'a> Reading<'a> {
    /// Answers `query` and notes what that reads. None if `leaves` lacks something.
    pub fn of(answerer: &Answerer, leaves: &'a impl Leaves, query: &Query) -> Option<Reading<'a>> {
        let recorder = Recorder { leaves, read: RefCell::default(), lacked: Cell::new(false) };
        let mut reply = Reply::unwritten(query);
        answerer.answer(&recorder, &mut reply);
        let shows = reply.shows();
        let mut leaves = recorder.read.into_inner();
        leaves.sort_unstable_by_key(|(key, _)| *key);
        leaves.dedup_by_key(|(key, _)| *key);
        (!recorder.lacked.get()).then_some(Reading { leaves, shows })
    }

    /// The keys of the leaves.
    pub fn keys(&self) -> impl Iterator<Item = &'a Key> {
        self.leaves.iter().map(|(key, _)| *key)
    }

    /// What the answer tells besides their content.
    pub fn shows(&self) -> Shows {
        self.shows
    }

    /// The length of the leaves, which a proof of them exceeds.
    pub fn size_bytes(&self) -> usize {
        self.leaves.iter().map(|(_, value)| value.len()).sum()
    }

    /// The hash of their content. It changes exactly when one of them is
    /// [touched](crate::touched), and so not with the serial or a renewed signature.
    pub fn digest(&self) -> Hash {
        let mut hasher = blake3::Hasher::new_derive_key("septet leaves digest 1");
        for (key, value) in &self.leaves {
            let content = content_of(value);
            hasher.update(*key).update(&(content.len() as u32).to_le_bytes()).update(&content);
        }
        hasher.finalize().into()
    }

    /// Their proof. None unless `snapshot` has them.
    pub fn prove(&self, snapshot: &Snapshot, books: Hash, roster: &[Identity]) -> Option<Proof> {
        let leaves = self.leaves.iter().map(|&(key, value)| {
            Some(ProvenLeaf { key: *key, value: value.to_vec(), path: snapshot.trie().prove(key)? })
        });
        Some(Proof {
            seal: snapshot.seal().clone(),
            books_root: books,
            roster: roster.to_vec(),
            leaves: leaves.collect::<Option<_>>()?,
        })
    }
}

struct Recorder<'a, L> {
    leaves: &'a L,
    read: RefCell<Vec<(&'a Key, &'a [u8])>>,
    lacked: Cell<bool>,
}

impl<L: Leaves> Leaves for Recorder<'_, L> {
    fn at_or_covering(&self, hash: &Key) -> Option<(&Key, &[u8])> {
        let found = self.leaves.at_or_covering(hash);
        match found {
            Some(entry) => self.read.borrow_mut().push(entry),
            None => self.lacked.set(true),
        }
        found
    }
}
