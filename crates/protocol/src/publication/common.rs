//! The facts that all denials of a zone carry.
//!
//! A block that changes one of them is not fenced early, so that no denial waits for ordering
//! unless its own name or a neighbour changes.

use septet_server::Served;
use septet_zone::{Fact, Name, answer::Leaves as _, nsec3, trie::Key};

pub struct CommonFacts {
    apex: Key,
    wildcard: Key,
}

impl CommonFacts {
    pub fn new(origin: &Name) -> Self {
        let origin = origin.as_slice().to_ascii_lowercase();
        Self {
            apex: nsec3::hash(&origin),
            wildcard: nsec3::hash(&[b"\x01*", &origin[..]].concat()),
        }
    }

    /// Whether a block that has `touched` these facts changes one of those of `zone`.
    pub fn are_among(&self, touched: &[Fact], zone: &Served) -> bool {
        let covering = zone.snapshot.leaves().at_or_covering(&self.wildcard).map(|(key, _)| *key);
        let is_common = |fact: &Fact| match fact {
            Fact::Nsec3(key) if Some(*key) == covering => true,
            _ => [self.apex, self.wildcard].contains(fact.key()),
        };
        touched.iter().any(is_common)
    }
}
