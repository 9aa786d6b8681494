//! Checking a proof, with nothing but the zone's name and public key.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, PoisonError, RwLock};

use bytes::Bytes;

use super::reading::Source;
use super::redacted::{Known, Redacted};
use super::{Proof, ProofError, ProvenLeaf, Reading, VotingKey, abridged, roster_digest};
use crate::answer::{Answerer, Leaves, Query, Reply, Shows, above_deepest_leaf};
use crate::draft::records_in;
use crate::leaf::{Part, hash::Outline};
use crate::trie::{Hash, Key};
use crate::{Fact, Leaf, Name, Seal, ZoneKey, nsec3, seal};

/// A few seconds of versions, which is more than sites that answer unmarked differ by.
const REMEMBERED_SEALS: usize = 256;

/// Checks the proofs of one zone. Share it: it verifies the signature of a recent seal only once.
pub struct Verifier {
    origin: Name,
    /// The hashes of the apex and of its wildcard.
    usual: [Key; 2],
    key: ZoneKey,
    /// By height. The lowest is forgotten first, so replaying old seals displaces nothing.
    seals: RwLock<BTreeMap<u64, Arc<Sealed>>>,
}

/// A seal that has been verified.
struct Sealed {
    seal: Seal,
    answerer: Answerer,
    /// What most proofs of its version repeat, once it has been found genuine.
    roster: OnceLock<Vec<VotingKey>>,
    roots: OnceLock<[Hash; 2]>,
    apex: OnceLock<ProvenLeaf>,
    wildcard_cover: OnceLock<ProvenLeaf>,
    books_entry: OnceLock<ProvenLeaf>,
}

impl Sealed {
    /// What `leaf` shows, if this seal covers it beside books with that root.
    fn open(
        &self,
        leaf: ProvenLeaf,
        books_root: Hash,
        [apex, wildcard]: &[Key; 2],
    ) -> Option<Opened> {
        let ProvenLeaf { key, value, path } = &leaf;
        let redacted = Redacted::decode(value);
        let has_sound_path = || {
            let hash = redacted.as_ref().map(|it| it.leaf_hash(key));
            let zone_root = match hash.or_else(|| abridged::leaf_hash(key, value)) {
                Some(hash) => path.root_above(key, hash),
                None => path.root(key, value),
            };
            let is_sealed = || seal::root(&zone_root, &books_root) == self.seal.claim.root;
            check_once(&self.roots, &[zone_root, books_root], is_sealed)
        };
        let is_sound = match key == apex {
            true => check_once(&self.apex, &leaf, has_sound_path),
            false => self.wildcard_cover.get() == Some(&leaf) || has_sound_path(),
        };
        if !(is_sound && self.roots.get().is_some_and(|[_, books]| *books == books_root)) {
            return None;
        }
        let (value, known) = match redacted {
            Some(redacted) => redacted.open().map(|(value, known)| (value, Some(known)))?,
            None => (Leaf::provable_part(value).to_vec(), None),
        };
        let opened = Opened { key: *key, value, known };
        if opened.covers(wildcard) {
            self.wildcard_cover.get_or_init(|| leaf);
        }
        Some(opened)
    }
}

/// Spares `check` for the first `value` that has passed it.
fn check_once<T: Clone + PartialEq>(
    passed: &OnceLock<T>,
    value: &T,
    check: impl FnOnce() -> bool,
) -> bool {
    let passes = passed.get() == Some(value) || check();
    if passes {
        passed.get_or_init(|| value.clone());
    }
    passes
}

impl Verifier {
    /// For the zone at `origin`, which is in lower case.
    pub fn new(origin: Name, key: ZoneKey) -> Verifier {
        let wildcard = [b"\x01*", origin.as_slice()].concat();
        Verifier {
            usual: [origin.as_slice(), &wildcard].map(nsec3::hash),
            origin,
            key,
            seals: RwLock::default(),
        }
    }

    fn check(&self, seal: Seal) -> Result<Arc<Sealed>, ProofError> {
        let height = seal.claim.height;
        let known = self.seals.read().unwrap_or_else(PoisonError::into_inner).get(&height).cloned();
        if let Some(known) = known.filter(|known| known.seal == seal) {
            return Ok(known);
        }
        if !seal.claim.whole || !seal.verify(&self.origin, &self.key) {
            return Err(ProofError::BadSeal);
        }
        let answerer = Answerer::new(self.origin.clone(), &self.key, &seal);
        let (roster, roots, apex, wildcard_cover, books_entry) = Default::default();
        let sealed =
            Arc::new(Sealed { seal, answerer, roster, roots, apex, wildcard_cover, books_entry });
        let mut seals = self.seals.write().unwrap_or_else(PoisonError::into_inner);
        seals.insert(height, sealed.clone());
        if seals.len() > REMEMBERED_SEALS {
            seals.pop_first();
        }
        Ok(sealed)
    }
}

impl Proof {
    /// Checks that the zone key sealed these leaves, and that the answer to `query` needs no
    /// others. The seal's height, age and expiry are the caller's to judge.
    pub fn verify(self, verifier: &Verifier, query: &Query) -> Result<Proven, ProofError> {
        let Proof { seal, books_root, roster, leaves } = self;
        let sealed = verifier.check(seal)?;
        let is_its_roster = || roster_digest(&roster) == sealed.seal.claim.roster;
        if !roster.is_empty() && !check_once(&sealed.roster, &roster, is_its_roster) {
            return Err(ProofError::BadRoster);
        }
        if !leaves.is_sorted_by(|a, b| a.key < b.key) {
            return Err(ProofError::Malformed);
        }
        let books = (!leaves.is_empty()).then_some(books_root);
        let opened = leaves.into_iter().map(|leaf| sealed.open(leaf, books_root, &verifier.usual));
        let leaves = Checked(opened.collect::<Option<_>>().ok_or(ProofError::BadPath)?);
        let reading = Reading::of_source(&sealed.answerer, &leaves, query);
        let (reading, books_root) = (reading.ok_or(ProofError::Omission)?, books);
        let (digest, shows, hosts) = (reading.digest(), reading.shows(), reading.hosts);
        let is_all_in_digest = reading.is_all_in_digest();
        Ok(Proven { sealed, roster, books_root, leaves, hosts, digest, shows, is_all_in_digest })
    }
}

/// A proof that has been verified for one query.
pub struct Proven {
    sealed: Arc<Sealed>,
    roster: Vec<VotingKey>,
    /// None if the proof had no leaf: only a path ties it to the seal.
    books_root: Option<Hash>,
    leaves: Checked,
    /// See [`Reading::hosts`].
    hosts: usize,
    digest: Hash,
    shows: Shows,
    is_all_in_digest: bool,
}

impl Proven {
    /// The version's seal.
    pub fn seal(&self) -> &Seal {
        &self.sealed.seal
    }

    /// The version's voting keys by site, if the proof had them.
    pub fn roster(&self) -> Option<&[VotingKey]> {
        (!self.roster.is_empty()).then_some(&self.roster)
    }

    /// The value of `entry`, if it proves that the version's books have that under `key`.
    pub fn in_books<'a>(&self, key: &Key, entry: &'a ProvenLeaf) -> Option<&'a [u8]> {
        let root = self.books_root.filter(|_| entry.key == *key)?;
        let has_sound_path = || entry.path.root(key, &entry.value) == root;
        check_once(&self.sealed.books_entry, entry, has_sound_path).then_some(&entry.value)
    }

    /// What an [`Attestation`](super::Attestation) of the same leaves says.
    pub fn digest(&self) -> Hash {
        self.digest
    }

    /// Otherwise equal digests do not make the answer fresh, and only heights count.
    pub fn is_all_in_digest(&self) -> bool {
        self.is_all_in_digest
    }

    /// What the answer tells.
    pub fn shows(&self) -> Shows {
        self.shows
    }

    /// The leaf of `name`, if the proof has it. What the proof hides is blank. That of a denial
    /// or of the SOA has the apex, with its SOA and its keys.
    pub fn leaf(&self, name: &Name) -> Option<&[u8]> {
        let mut values = self.leaves.0.iter().map(|leaf| &leaf.value[..]);
        values.find(|value| Leaf::new(value).name() == name.as_slice())
    }

    /// The hash of each name whose [records](Fact::Records) the answer to `query` tells, and what it
    /// tells if the name exists.
    pub fn records_told(&self, query: &Query) -> Vec<(Key, Option<Told<'_>>)> {
        let reading = Reading::of_source(&self.sealed.answerer, &self.leaves, query);
        let facts = reading.iter().flat_map(Reading::facts);
        Vec::from_iter(facts.filter_map(|fact| {
            let Fact::Records(key) = *fact else { return None };
            Some((key, self.leaves.get(&key).map(Opened::told)))
        }))
    }

    /// Fills in the reply to the query. Another query gets SERVFAIL if it needs other leaves.
    pub fn answer<'a>(&'a self, reply: &mut Reply<'a>) {
        self.sealed.answerer.answer(self, reply);
    }
}

impl Leaves for Proven {
    fn at_or_covering(&self, hash: &Key) -> Option<(&Key, &[u8])> {
        self.leaves.at_or_covering(hash)
    }

    fn has(&self, hash: &Key, part: Part<&[u8]>) -> bool {
        self.leaves.has(hash, part)
    }

    fn walk_start(&self, name: &[u8], origin_bytes: usize) -> usize {
        above_deepest_leaf(&self.leaves, name, origin_bytes)
    }

    fn has_room_for_host(&self, index: usize) -> bool {
        index < self.hosts
    }
}

/// Some leaves of a sealed version, in the order of their keys.
struct Checked(Vec<Opened>);

impl Checked {
    fn get(&self, key: &Key) -> Option<&Opened> {
        self.0.iter().find(|leaf| leaf.key == *key)
    }
}

impl Source for Checked {
    fn is_salted(&self) -> bool {
        self.0.iter().any(|leaf| leaf.known.is_some())
    }

    fn rounded_bytes(&self, key: &Key, _: &[u8]) -> usize {
        self.get(key).and_then(|leaf| leaf.known.as_ref()).map_or(0, |it| it.rounded_bytes)
    }
}

impl Leaves for Checked {
    /// The nearest leaf in hand need not be the nearest in the zone. Its link tells.
    fn at_or_covering(&self, hash: &Key) -> Option<(&Key, &[u8])> {
        let not_above = &self.0[..self.0.partition_point(|leaf| leaf.key <= *hash)];
        let leaf = not_above.last().or(self.0.last())?;
        leaf.covers(hash).then_some((&leaf.key, &leaf.value))
    }

    fn has(&self, hash: &Key, part: Part<&[u8]>) -> bool {
        self.get(hash).is_some_and(|leaf| leaf.known.as_ref().is_none_or(|it| it.has(part)))
    }
}

/// What a proof tells of a name that exists.
pub struct Told<'a> {
    /// What the proof hides is blank.
    pub leaf: Leaf<'a>,
    /// They differ between two versions if the name's [records](Fact::Records) do, hidden or not, and
    /// otherwise only if one version is salted and the other is not.
    pub records: Bytes,
}

/// A leaf whose path has been checked.
struct Opened {
    key: Key,
    value: Vec<u8>,
    /// None if it is whole.
    known: Option<Known>,
}

impl Opened {
    fn told(&self) -> Told<'_> {
        let records = match self.known.as_ref().and_then(|it| it.outline.as_ref()) {
            Some(outline) => Outline::new(outline).records().into(),
            None => records_in(&self.value),
        };
        Told { leaf: Leaf::new(&self.value), records }
    }

    /// Whether it is the leaf of `hash`, or denies that.
    fn covers(&self, hash: &Key) -> bool {
        let (key, next) = (&self.key, &Leaf::new(&self.value).next());
        match key < next {
            true => key <= hash && hash < next,
            // The last link leads back to the first leaf (RFC 5155 §3.1.7).
            false => key <= hash || hash < next,
        }
    }
}
