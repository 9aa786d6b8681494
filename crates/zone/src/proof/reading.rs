//! The leaves that one answer reads.
//!
//! Rule: a proof fits in a message, whatever registrars do. So it leaves out the names that a walk
//! only passes, and the optional addresses of hosts once it is large. Both ends compute that alike.

use std::cell::{Cell, RefCell};
use std::sync::LazyLock;

use blake3::hazmat::{HasherExt, hash_derive_key_context};
use domain::base::Rtype;

use super::abridged::abridge;
use super::redacted::{self, Redacted};
use super::size::{PATH_BYTES, ROOM_FOR_HOSTS_BYTES};
use super::{Proof, ProvenLeaf, VotingKey};
use crate::answer::{Answerer, Leaves, Query, QueryLeaves, Reply, Shows, above_deepest_leaf};
use crate::draft::records_in;
use crate::leaf::{Part, hash::rounded_bytes};
use crate::trie::{Hash, Key};
use crate::{Fact, Leaf, Snapshot, Trie};

/// A denial makes fewer lookups than this, repeats included.
const USUAL_READS: usize = 12;

/// Parts of leaves, each with its leaf's key.
type Parts = Vec<(Key, Part<Vec<u8>>)>;

/// Leaves of which a reading can be made: those of a version, or those of a proof.
pub(super) trait Source: Leaves {
    /// Whether their proofs are [redacted](super::redacted).
    fn is_salted(&self) -> bool;

    /// If so, the [rounded length](rounded_bytes) of a leaf that it has given.
    fn rounded_bytes(&self, key: &Key, value: &[u8]) -> usize;
}

impl Source for QueryLeaves<'_> {
    fn is_salted(&self) -> bool {
        self.snapshot.trie().salt().is_some()
    }

    fn rounded_bytes(&self, _: &Key, value: &[u8]) -> usize {
        rounded_bytes(value)
    }
}

/// The leaves behind the answer to one query, as it would be given over TCP. An answer that has
/// less room reads no others.
pub struct Reading<'a> {
    /// In the order of their keys.
    leaves: Vec<(&'a Key, &'a [u8])>,
    /// In order, and each once.
    facts: Vec<Fact>,
    /// The same for the parts that it reads. None unless the zone is salted.
    parts: Option<Parts>,
    shows: Shows,
    /// That of a denial, if the digest covers it.
    serial: Option<u32>,
    /// The answer may be a signature alone. The digest covers neither that nor the data that it signs.
    is_of_signature: bool,
    /// The hosts of an RRset before this index have their addresses looked up.
    pub(super) hosts: usize,
}

impl<'a> Reading<'a> {
    /// Answers `query` and notes what that reads. None if `leaves` lacks something.
    pub fn of(leaves: &'a QueryLeaves, query: &Query) -> Option<Reading<'a>> {
        Self::of_source(leaves.snapshot.answerer(), leaves, query)
    }

    pub(super) fn of_source(
        answerer: &Answerer,
        leaves: &'a impl Source,
        query: &Query,
    ) -> Option<Reading<'a>> {
        Self::within(ROOM_FOR_HOSTS_BYTES, answerer, leaves, query)
    }

    /// If the proof had no room for some hosts, the reading that has them all. A later version's
    /// proof may have room for them although none of this one's facts has changed.
    pub fn with_all_hosts(&self, leaves: &'a QueryLeaves, query: &Query) -> Option<Reading<'a>> {
        let answerer = leaves.snapshot.answerer();
        (self.hosts < usize::MAX).then(|| Self::within(usize::MAX, answerer, leaves, query))?
    }

    fn within(
        room_bytes: usize,
        answerer: &Answerer,
        leaves: &'a impl Source,
        query: &Query,
    ) -> Option<Reading<'a>> {
        let (read, facts) =
            (Vec::with_capacity(USUAL_READS).into(), Vec::with_capacity(USUAL_READS).into());
        let (lacked, hosts) = (Cell::default(), Cell::new(usize::MAX));
        let parts = leaves.is_salted().then(|| Vec::with_capacity(USUAL_READS).into());
        let recorder = Recorder { leaves, read, facts, parts, lacked, room_bytes, hosts };
        let mut reply = Reply::unwritten(query);
        answerer.answer(&recorder, &mut reply);
        let shows = reply.shows();
        let mut leaves = recorder.read.into_inner();
        leaves.sort_unstable_by_key(|(key, _)| *key);
        leaves.dedup_by_key(|(key, _)| *key);
        let mut facts = recorder.facts.into_inner();
        facts.sort_unstable();
        facts.dedup();
        let parts = recorder.parts.map(RefCell::into_inner).map(|mut parts| {
            parts.sort_unstable();
            parts.dedup();
            parts
        });
        let hosts = recorder.hosts.get();
        let serial = answerer.inexact_serial().filter(|_| shows == Shows::Denial);
        let is_of_signature = query.qtype() == Rtype::RRSIG;
        let reading = Reading { leaves, facts, parts, shows, serial, is_of_signature, hosts };
        (!recorder.lacked.get()).then_some(reading)
    }

    /// What the answer says of the zone.
    pub fn facts(&self) -> &[Fact] {
        &self.facts
    }

    /// What the answer tells besides those.
    pub fn shows(&self) -> Shows {
        self.shows
    }

    /// The parts that it reads of the leaf at `key`, if the zone is salted.
    fn parts_of(&self, key: &Key) -> Option<Vec<Part<&[u8]>>> {
        let own = self.parts.as_ref()?.iter().filter(|(of, _)| of == key);
        Some(own.map(|(_, part)| part.map(Vec::as_slice)).collect())
    }

    /// A length which a proof of the leaves exceeds.
    pub fn size_bytes(&self) -> usize {
        let shown = |value| match self.parts {
            Some(_) => Leaf::new(value).encoded_nsec3(),
            None => value,
        };
        self.leaves.iter().map(|(_, value)| shown(value).len()).sum()
    }

    /// The hash of the facts. It changes only when one of them is [touched](crate::touched), and
    /// so not with the serial or a renewed signature. What the proof hides does not count.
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
                (Fact::Records(key), Some(leaf)) => match self.parts_of(key) {
                    Some(parts) => add(4, &redacted::records_in(leaf, &parts)),
                    None => add(1, &records_in(leaf)),
                },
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
        !self.is_of_signature && (self.shows == Shows::Leaves || self.serial.is_some())
    }

    /// The proof of the leaves. None unless `snapshot` has them.
    pub fn prove(&self, snapshot: &Snapshot, books: Hash, roster: &[VotingKey]) -> Option<Proof> {
        let leaves = self.leaves.iter().map(|&(key, value)| {
            let whole = if Leaf::is_large(value) { snapshot.trie().get(key)? } else { value };
            let value = match snapshot.trie().salt().zip(self.parts_of(key)) {
                Some((salt, parts)) => {
                    let large = Trie::is_large(whole).then(|| snapshot.trie().hash_of_large(key));
                    Redacted::encode(&salt, (key, large.flatten()), whole, &parts)
                }
                None => abridge(whole).unwrap_or_else(|| whole.to_vec()),
            };
            Some(ProvenLeaf { key: *key, value, path: snapshot.prove(key)? })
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
    parts: Option<RefCell<Parts>>,
    lacked: Cell<bool>,
    room_bytes: usize,
    hosts: Cell<usize>,
}

impl<L: Source> Leaves for Recorder<'_, L> {
    fn at_or_covering(&self, hash: &Key) -> Option<(&Key, &[u8])> {
        self.facts.borrow_mut().push(Fact::Records(*hash));
        let found =
            self.leaves.at_or_covering(hash).map(|(key, it)| (key, Leaf::provable_part(it)));
        match found {
            Some(entry) => self.read.borrow_mut().push(entry),
            None => self.lacked.set(true),
        }
        found.filter(|(key, _)| *key != hash || self.has(hash, Part::Name))
    }

    fn has(&self, hash: &Key, part: Part<&[u8]>) -> bool {
        let Some(parts) = &self.parts else { return true };
        parts.borrow_mut().push((*hash, part.map(|host| host.to_vec())));
        // By the keys a guard tells whether an earlier SOA [fits](crate::SignedSerial::fits).
        let has = self.leaves.has(hash, part)
            && (part != Part::Rrset(Rtype::SOA) || self.has(hash, Part::Rrset(Rtype::DNSKEY)));
        self.lacked.set(self.lacked.get() || !has);
        has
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
        let counted_bytes = |key: &Key, value: &[u8]| match &self.parts {
            None => value.len(),
            Some(parts) if parts.borrow().iter().all(|(of, _)| of != key) => 0,
            Some(_) => self.leaves.rounded_bytes(key, value),
        };
        let bytes: usize = read.iter().map(|(key, it)| counted_bytes(key, it) + PATH_BYTES).sum();
        if bytes > self.room_bytes {
            self.hosts.set(self.hosts.get().min(index));
        }
        index < self.hosts.get()
    }
}
