//! One version's change to the zone, between execution and signing.

use std::cell::LazyCell;
use std::ops::Range;

use bytes::Bytes;
use domain::base::iana::Rtype;
use rayon::prelude::*;

use super::content::changed_facts;
use super::slab::Slab;
use crate::leaf::{Signatures, Signer, edit};
use crate::trie::{Changes, Key, PREFETCH_KEYS, Trie};
use crate::{Fact, KeyId, Leaf, Validity, key::name_key};

/// About half a millisecond of work for one core.
const LEAVES_PER_TASK: usize = 256;

/// The leaves that a version changes, and the messages whose signatures they wait for.
#[derive(Clone, Debug)]
pub struct Unsigned {
    validity: Validity,
    /// Empty if the cluster key signs, and is not named.
    keys: Vec<KeyId>,
    leaves: Vec<Waiting>,
    messages: Vec<Vec<u8>>,
    /// The type of each message's RRset, for one key.
    covered: Vec<Rtype>,
    touched: Vec<Fact>,
}

#[derive(Clone, Debug)]
struct Waiting {
    key: Key,
    /// None removes the leaf. Any signatures in it mean nothing.
    value: Option<Bytes>,
    /// Which of the messages are this leaf's.
    messages: Range<usize>,
}

/// What it takes to turn an RRset of this zone into a message.
pub(super) struct Signing {
    pub signer: Signer,
    pub nsec3_ttl: u32,
}

impl Unsigned {
    /// The bytes to sign: by key, then by leaf, and within a leaf by type, with the NSEC3 record last.
    pub fn messages(&self) -> &[Vec<u8>] {
        &self.messages
    }

    /// How many leaves are written, removed or renewed.
    pub fn leaf_count(&self) -> usize {
        self.leaves.len()
    }

    /// The facts that change, in the order of their keys.
    pub fn touched(&self) -> &[Fact] {
        &self.touched
    }

    /// The changes that turn `previous`, the signed zone of the version before, into this one's.
    ///
    /// # Panics
    /// Unless there is one signature for each message.
    pub fn signed(&self, previous: &Trie, signatures: &[[u8; 64]]) -> Changes {
        assert_eq!(signatures.len(), self.messages.len(), "one signature for each message");
        let sign = |waiting: &Waiting, out: &mut Vec<u8>, slab: &mut Slab| {
            let leaf = Leaf::new(waiting.value.as_ref()?);
            let old = LazyCell::new(|| previous.read(&waiting.key));
            let old = || old.as_deref().map(Leaf::new);
            let signature =
                |rtype| match waiting.messages.clone().find(|at| self.covered[*at] == rtype) {
                    Some(at) => Some(self.of_rrset(at, signatures)),
                    None if rtype == Rtype::NSEC3 => {
                        old()?.nsec3_signature().map(Signatures::owned)
                    }
                    None if rtype == Rtype::NS && leaf.is_delegation() => None,
                    None => old()?.rrset(rtype)?.signature().map(Signatures::owned),
                };
            out.clear();
            edit::put_with_signatures(out, &leaf, signature);
            Some(slab.keep(out))
        };
        let prefetch = |group: &&[Waiting]| {
            previous.prefetch(&group.iter().map(|waiting| waiting.key).collect::<Vec<_>>());
        };
        let sign_all = |leaves: &[Waiting]| {
            let count = leaves.len();
            let leaves = leaves.chunks(PREFETCH_KEYS).inspect(prefetch).flatten();
            let (mut buffer, mut slab) = Default::default();
            let mut signed = Vec::with_capacity(count);
            signed.extend(leaves.map(|it| (it.key, sign(it, &mut buffer, &mut slab))));
            signed
        };
        if self.leaves.len() < 4 * LEAVES_PER_TASK {
            return sign_all(&self.leaves).into_iter().collect();
        }
        let parts: Vec<_> = self.leaves.par_chunks(LEAVES_PER_TASK).map(sign_all).collect();
        parts.into_iter().flatten().collect()
    }

    fn of_rrset(&self, at: usize, signatures: &[[u8; 64]]) -> Signatures {
        let by_each = signatures[at..].iter().step_by(self.covered.len());
        match self.keys.is_empty() {
            true => Signatures::by_cluster_key(self.validity, &signatures[at]),
            false => Signatures::by_keys(self.validity, self.keys.iter().copied().zip(by_each)),
        }
    }

    /// Turns the cluster key's messages into those of `keys`, if there are any.
    pub(super) fn by(mut self, keys: &[KeyId]) -> Unsigned {
        let count = self.messages.len();
        (1..keys.len()).for_each(|_| self.messages.extend_from_within(..count));
        for (index, message) in self.messages.iter_mut().enumerate().take(count * keys.len()) {
            name_key(message, keys[index / count]);
        }
        Unsigned { keys: keys.to_vec(), ..self }
    }

    /// With room for so many `leaves`.
    pub(super) fn new(validity: Validity, leaves: usize) -> Unsigned {
        Unsigned {
            validity,
            keys: Vec::new(),
            leaves: Vec::with_capacity(leaves),
            messages: Vec::with_capacity(leaves + leaves / 4),
            covered: Vec::with_capacity(leaves + leaves / 4),
            touched: Vec::new(),
        }
    }

    /// One of all `parts`, of which there is at least one. They are in order, and are for one key.
    pub(super) fn join(parts: Vec<Unsigned>) -> Unsigned {
        let append = |mut all: Unsigned, part: Unsigned| {
            let shift = |range: Range<usize>| {
                all.messages.len() + range.start..all.messages.len() + range.end
            };
            all.leaves.extend(
                part.leaves.into_iter().map(|it| Waiting { messages: shift(it.messages), ..it }),
            );
            all.messages.extend(part.messages);
            all.covered.extend(part.covered);
            all.touched.extend(part.touched);
            all
        };
        parts.into_iter().reduce(append).expect("there is a part")
    }

    pub(super) fn touch(&mut self, facts: impl Iterator<Item = Fact>) {
        self.touched.extend(facts);
    }

    /// Adds a leaf, and a message for each of its RRsets that `old` does not have just so.
    pub(super) fn push(
        &mut self,
        key: Key,
        value: Option<Bytes>,
        old: Option<Leaf>,
        Signing { signer, nsec3_ttl }: &Signing,
    ) {
        let first = self.messages.len();
        if let Some(leaf) = value.as_deref().map(Leaf::new) {
            // The zone does not sign the NS of a delegation (RFC 4035 §2.2).
            for rrset in leaf.rrsets().filter(|it| it.rtype != Rtype::NS || !leaf.is_delegation()) {
                let old = old.and_then(|old| old.rrset(rrset.rtype));
                if old.is_none_or(|old| old.content() != rrset.content()) {
                    self.messages.push(signer.rrset_message(leaf.name(), &rrset, self.validity));
                    self.covered.push(rrset.rtype);
                }
            }
            if old.is_none_or(|old| old.link() != leaf.link()) {
                self.messages.push(signer.nsec3_message(
                    &key,
                    *nsec3_ttl,
                    leaf.link(),
                    self.validity,
                ));
                self.covered.push(Rtype::NSEC3);
            }
        }
        self.leaves.push(Waiting { key, value, messages: first..self.messages.len() });
    }
}

/// The same list as [`Unsigned::touched`], for a version that was fetched and not executed.
/// `changes` must have been checked against a seal.
pub fn touched(previous: &Trie, changes: &Changes) -> Vec<Fact> {
    let changed = |(key, new): (&Key, &Option<Bytes>)| {
        changed_facts(*key, previous.read(key).as_deref(), new.as_deref())
    };
    changes.iter().flat_map(changed).collect()
}

/// The facts in which two zones differ, however far apart they are.
pub fn differences(one: &Trie, other: &Trie) -> Vec<Fact> {
    one.diff(other)
        .flat_map(|(key, [old, new])| changed_facts(key, old.as_deref(), new.as_deref()))
        .collect()
}
