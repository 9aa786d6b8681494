//! The leaves that one answer reads.
//!
//! Rule: a proof fits in a message, whatever registrars do. So it leaves out the names that a walk
//! only passes, and the optional addresses of hosts once it is large. Both ends compute that alike.

use std::cell::{Cell, RefCell};
use std::sync::LazyLock;

use blake3::hazmat::{HasherExt, hash_derive_key_context};

use super::abridged::abridge;
use super::size::{PATH_BYTES, ROOM_FOR_HOSTS_BYTES};
use super::{Proof, ProvenLeaf, VotingKey};
use crate::answer::{Answerer, Leaves, Query, Reply, Shows, above_deepest_leaf};
use crate::draft::records_in;
use crate::trie::{Hash, Key};
use crate::{Fact, Leaf, Snapshot};

/// A denial makes fewer lookups than this, repeats included.
const USUAL_READS: usize = 12;

/// The leaves behind the answer to one query, as it would be given over TCP. An answer that has
/// less room reads no others.
pub struct Reading<'a> {
    /// In the order of their keys.
    leaves: Vec<(&'a Key, &'a [u8])>,
    /// In order, and each once.
    facts: Vec<Fact>,
    shows: Shows,
    /// That of a denial, if the digest covers it.
    serial: Option<u32>,
    /// The hosts of an RRset before this index have their addresses looked up.
    pub(super) hosts: usize,
}

impl<'a> Reading<'a> {
    /// Answers `query` and notes what that reads. None if `leaves` lacks something.
    pub fn of(answerer: &Answerer, leaves: &'a impl Leaves, query: &Query) -> Option<Reading<'a>> {
        Self::within(ROOM_FOR_HOSTS_BYTES, answerer, leaves, query)
    }

    /// If the proof had no room for some hosts, the reading that has them all. A later version's
    /// proof may have room for them although none of this one's facts has changed.
    pub fn with_all_hosts(
        &self,
        answerer: &Answerer,
        leaves: &'a impl Leaves,
        query: &Query,
    ) -> Option<Reading<'a>> {
        (self.hosts < usize::MAX).then(|| Self::within(usize::MAX, answerer, leaves, query))?
    }

    fn within(
        room_bytes: usize,
        answerer: &Answerer,
        leaves: &'a impl Leaves,
        query: &Query,
    ) -> Option<Reading<'a>> {
        let (read, facts) =
            (Vec::with_capacity(USUAL_READS).into(), Vec::with_capacity(USUAL_READS).into());
        let (lacked, hosts) = (Cell::default(), Cell::new(usize::MAX));
        let recorder = Recorder { leaves, read, facts, lacked, room_bytes, hosts };
        let mut reply = Reply::unwritten(query);
        answerer.answer(&recorder, &mut reply);
        let shows = reply.shows();
        let mut leaves = recorder.read.into_inner();
        leaves.sort_unstable_by_key(|(key, _)| *key);
        leaves.dedup_by_key(|(key, _)| *key);
        let mut facts = recorder.facts.into_inner();
        facts.sort_unstable();
        facts.dedup();
        let hosts = recorder.hosts.get();
        let serial = answerer.inexact_serial().filter(|_| shows == Shows::Denial);
        (!recorder.lacked.get()).then_some(Reading { leaves, facts, shows, serial, hosts })
    }

    /// What the answer says of the zone.
    pub fn facts(&self) -> &[Fact] {
        &self.facts
    }

    /// What the answer tells besides those.
    pub fn shows(&self) -> Shows {
        self.shows
    }

    /// The length of the leaves, which a proof of them exceeds.
    pub fn size_bytes(&self) -> usize {
        self.leaves.iter().map(|(_, value)| value.len()).sum()
    }

    /// The hash of the facts. It changes exactly when one of them is [touched](crate::touched), and
    /// so not with the serial or a renewed signature. Glue that no proof shows does not count.
    ///
    /// In a version that is not exact, a denial's digest covers its serial too. Sites that are some
    /// versions apart then still agree on all that it says.
    pub fn digest(&self) -> Hash {
        static CONTEXT: LazyLock<[u8; 32]> =
            LazyLock::new(|| hash_derive_key_context("septet leaves digest 1"));
        let mut input = Vec::with_capacity(self.size_bytes() + 64 * self.facts.len());
        for fact in &self.facts {
            let found = self.leaves.binary_search_by_key(&fact.key(), |(key, _)| key);
            let mut add = |kind: u8, content: &[u8]| {
                let length = (content.len() as u32).to_le_bytes();
                for part in [&[kind][..], fact.key(), &length, content] {
                    input.extend_from_slice(part);
                }
            };
            match (fact, found.ok().map(|at| self.leaves[at].1)) {
                (_, None) => add(0, &[]),
                (Fact::Records(_), Some(leaf)) => add(1, &records_in(leaf)),
                (Fact::Nsec3(_), Some(leaf)) => add(2, Leaf::new(leaf).link()),
            }
        }
        if let Some(serial) = self.serial {
            input.push(3);
            input.extend(serial.to_le_bytes());
        }
        blake3::Hasher::new_from_context_key(&CONTEXT).update(&input).finalize().into()
    }

    /// Whether two answers with the same digest say the same.
    pub fn is_all_in_digest(&self) -> bool {
        self.shows == Shows::Leaves || self.serial.is_some()
    }

    /// The proof of the leaves. None unless `snapshot` has them.
    pub fn prove(&self, snapshot: &Snapshot, books: Hash, roster: &[VotingKey]) -> Option<Proof> {
        let leaves = self.leaves.iter().map(|&(key, value)| {
            let whole = if Leaf::is_large(value) { snapshot.trie().get(key)? } else { value };
            let value = abridge(whole).unwrap_or_else(|| whole.to_vec());
            Some(ProvenLeaf { key: *key, value, path: snapshot.trie().prove(key)? })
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
    facts: RefCell<Vec<Fact>>,
    lacked: Cell<bool>,
    room_bytes: usize,
    hosts: Cell<usize>,
}

impl<L: Leaves> Leaves for Recorder<'_, L> {
    fn at_or_covering(&self, hash: &Key) -> Option<(&Key, &[u8])> {
        self.facts.borrow_mut().push(Fact::Records(*hash));
        let found =
            self.leaves.at_or_covering(hash).map(|(key, it)| (key, Leaf::provable_part(it)));
        match found {
            Some(entry) => self.read.borrow_mut().push(entry),
            None => self.lacked.set(true),
        }
        found
    }

    fn note_nsec3(&self, hash: &Key) {
        self.facts.borrow_mut().push(Fact::Nsec3(*hash));
    }

    fn walk_start(&self, name: &[u8], origin_bytes: usize) -> usize {
        above_deepest_leaf(self.leaves, name, origin_bytes)
    }

    fn has_room_for_host(&self, index: usize) -> bool {
        let read = &mut *self.read.borrow_mut();
        read.sort_unstable_by_key(|(key, _)| *key);
        read.dedup_by_key(|(key, _)| *key);
        let bytes: usize = read.iter().map(|(_, value)| value.len() + PATH_BYTES).sum();
        if bytes > self.room_bytes {
            self.hosts.set(self.hosts.get().min(index));
        }
        index < self.hosts.get()
    }
}
