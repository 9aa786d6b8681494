//! What marked answers have shown. Only liars may have their versions, so those raise no floor for all
//! names, or two liars could end the guard's answers for the rest of an outage.
//!
//! Rule: once a marked answer has told of a name, be it only in glue, an earlier version may tell only
//! the same of it. If the names are forgotten, as at a restart, that version may tell nothing at all.

use super::relay::lock;
use crate::RollbackDetector;
use septet_zone::{
    Name,
    answer::{Query, Shows},
    nsec3,
    proof::{Proven, Told},
    trie::Key,
};
use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    sync::Mutex,
};

/// Two for each name, in about 9 MB.
const MAX_ENTRIES: usize = 400_000;

pub(super) struct MarkedAnswers {
    origin: Name,
    hasher: RandomState,
    heights: Mutex<Heights>,
}

struct Heights {
    /// The highest version that has shown each subject, and each statement about one, by their hashes.
    shown: HashMap<u64, u64>,
    /// The highest of those that have been forgotten.
    forgotten: u64,
}

impl MarkedAnswers {
    pub fn open(origin: Name, rollbacks: &RollbackDetector) -> Self {
        let heights = Heights { shown: HashMap::new(), forgotten: rollbacks.marked_floor.height() };
        Self { origin, hasher: RandomState::new(), heights: heights.into() }
    }

    /// To be called before `proof` goes out, as the version at `height`.
    pub fn note(&self, query: &Query, proof: &Proven, height: u64, rollbacks: &RollbackDetector) {
        let exposed = rollbacks.exposed_floor.height().max(rollbacks.stored_height());
        if height <= exposed || proof.shows() == Shows::Version {
            return;
        }
        let heights = &mut *lock(&self.heights);
        let highest = rollbacks.marked_floor.height();
        if highest <= exposed || heights.shown.len() >= MAX_ENTRIES {
            *heights = Heights { shown: HashMap::new(), forgotten: highest };
        }
        for hash in self.statements(query, proof).into_iter().flatten() {
            heights.shown.entry(hash).and_modify(|it| *it = height.max(*it)).or_insert(height);
        }
        rollbacks.marked_floor.raise(height);
    }

    /// Whether `proof` may lack a change that has been shown.
    pub fn goes_back(&self, query: &Query, proof: &Proven, rollbacks: &RollbackDetector) -> bool {
        let height = proof.seal().claim.height;
        height < rollbacks.marked_floor.height() && proof.shows() != Shows::Version && {
            let statements = self.statements(query, proof);
            let Heights { shown, forgotten } = &*lock(&self.heights);
            statements.iter().any(|hashes| {
                let [subject, statement] = hashes.map(|it| *shown.get(&it).unwrap_or(&0));
                height.max(statement) < subject.max(*forgotten)
            })
        }
    }

    /// For each thing that the answer says, the hash of its subject and that of the statement.
    fn statements(&self, query: &Query, proof: &Proven) -> Vec<[u64; 2]> {
        let mut hashes = Vec::new();
        let mut say = |subject: Subject, content: Content| {
            hashes.push([self.hasher.hash_one(&subject), self.hasher.hash_one((subject, content))]);
        };
        for (key, told) in proof.records_told(query) {
            let Some(Told { leaf, records }) = told else {
                say(Subject::Name(key), Content::Absent);
                continue;
            };
            if leaf.is_delegation() {
                say(Subject::Name(key), Content::Records(&records));
            } else {
                say(Subject::Name(key), Content::Undelegated);
                say(Subject::RecordsOfUndelegated(key), Content::Records(&records));
            }
            // A proof leaves out the ancestors, since a leaf implies that they are no cuts.
            let mut name = leaf.name();
            while let Some(parent) = name.get(1 + usize::from(name[0])..)
                && parent.len() > self.origin.len()
            {
                say(Subject::Name(nsec3::hash(parent)), Content::Undelegated);
                name = parent;
            }
        }
        hashes
    }
}

#[derive(Hash)]
enum Subject {
    Name(Key),
    RecordsOfUndelegated(Key),
}

#[derive(Hash)]
enum Content<'a> {
    Absent,
    Undelegated,
    Records(&'a [u8]),
}
