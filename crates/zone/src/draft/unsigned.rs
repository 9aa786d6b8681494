//! One version's change to the zone, between execution and signing.

use domain::base::iana::Rtype;

use super::content::{changed_facts, unsigned_node};
use crate::leaf::{Signature, Signer};
use crate::trie::{Changes, Key, Trie};
use crate::{Fact, Leaf, Name, Node, Validity};

/// The leaves that a version changes, and the messages whose signatures they wait for.
#[derive(Clone, Debug)]
pub struct Unsigned {
    validity: Validity,
    leaves: Vec<Waiting>,
    messages: Vec<Vec<u8>>,
    touched: Vec<Fact>,
}

#[derive(Clone, Debug)]
struct Waiting {
    key: Key,
    /// None removes the leaf.
    node: Option<Node>,
    /// The RRsets, NSEC3 included, that have a message, in the order of the messages.
    to_sign: Vec<Rtype>,
}

/// What it takes to turn an RRset of this zone into a message.
pub(super) struct Signing<'a> {
    pub origin: &'a Name,
    pub signer: Signer,
    pub nsec3_ttl: u32,
}

impl Unsigned {
    /// The bytes to sign: by leaf, and within a leaf by type, with the NSEC3 record last.
    pub fn messages(&self) -> &[Vec<u8>] {
        &self.messages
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
        let mut fresh =
            signatures.iter().map(|&bytes| Signature { validity: self.validity, bytes });
        let mut sign = |waiting: &Waiting| {
            let mut node = waiting.node.clone()?;
            let old = previous.get(&waiting.key).map(Leaf::new);
            let mut signature = |rtype| match rtype {
                _ if waiting.to_sign.contains(&rtype) => fresh.next(),
                Rtype::NSEC3 => old?.nsec3_signature(),
                _ => old?.rrset(rtype)?.signature(),
            };
            node.rrsets.iter_mut().for_each(|rrset| rrset.signature = signature(rrset.rtype));
            node.nsec3_signature = signature(Rtype::NSEC3);
            Some(node.encode())
        };
        self.leaves.iter().map(|waiting| (waiting.key, sign(waiting))).collect()
    }

    pub(super) fn new(validity: Validity) -> Unsigned {
        Unsigned { validity, leaves: Vec::new(), messages: Vec::new(), touched: Vec::new() }
    }

    pub(super) fn touch(&mut self, facts: impl Iterator<Item = Fact>) {
        self.touched.extend(facts);
    }

    /// Adds a leaf, and a message for each of its RRsets that `old` does not have just so.
    pub(super) fn push(
        &mut self,
        key: Key,
        node: Option<Node>,
        old: Option<&Node>,
        signing: &Signing,
    ) {
        let mut to_sign = Vec::new();
        if let Some(node) = &node {
            for rrset in node.rrsets.iter().filter(|rrset| node.signs(rrset.rtype)) {
                if old.and_then(|old| old.rrset(rrset.rtype)) != Some(rrset) {
                    self.messages.push(signing.signer.message(&node.name, rrset, self.validity));
                    to_sign.push(rrset.rtype);
                }
            }
            let nsec3 = node.nsec3(signing.nsec3_ttl);
            if old.is_none_or(|old| old.nsec3(signing.nsec3_ttl) != nsec3) {
                let name = node.nsec3_name(signing.origin);
                self.messages.push(signing.signer.message(&name, &nsec3, self.validity));
                to_sign.push(Rtype::NSEC3);
            }
        }
        self.leaves.push(Waiting { key, node, to_sign });
    }
}

/// The same list as [`Unsigned::touched`], for a version that was fetched and not executed.
/// `changes` must have been checked against a seal.
pub fn touched(previous: &Trie, changes: &Changes) -> Vec<Fact> {
    let changed = |key: &Key, new: Option<&[u8]>| {
        let (old, new) = (previous.get(key).map(unsigned_node), new.map(unsigned_node));
        changed_facts(*key, old.as_ref(), new.as_ref())
    };
    changes.iter().flat_map(|(key, new)| changed(key, new.as_deref())).collect()
}
