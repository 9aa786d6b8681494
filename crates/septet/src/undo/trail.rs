//! What one registrar has done to one name, and how much of that can be taken back.
//!
//! Rule: what another has changed stays as that one left it. Only the registrar's changes after that go.

use crate::sync::zone::{is_glue, sorted};
use domain::base::iana::Rtype;
use septet_ledger::{
    chain::{Change, Entry},
    names_proof::Found,
};
use septet_zone::{Name, Owner, Record, marks::Holds};
use std::collections::{BTreeMap, BTreeSet};

type Rrset = (Name, Rtype);

/// The parts of a name that some changes have touched, as they were before those.
#[derive(Default)]
struct Earlier {
    owner: Option<Option<Owner>>,
    holds: Option<Holds>,
    rrsets: BTreeMap<Rrset, Vec<Record>>,
}

impl Earlier {
    fn note(&mut self, entry @ Entry { before, after, .. }: &Entry) {
        if before.owner != after.owner {
            self.owner.get_or_insert(before.owner);
        }
        if before.marks.holds != after.marks.holds {
            self.holds.get_or_insert(before.marks.holds);
        }
        for rrset in rrsets(entry) {
            let old =
                Vec::from_iter(before.records.iter().filter(|it| rrset_of(it) == rrset).cloned());
            self.rrsets.entry(rrset).or_insert(old);
        }
    }

    fn restore(&self, now: &Found) -> Found {
        let mut found = Found { owner: self.owner.unwrap_or(now.owner), ..now.clone() };
        found.marks.holds = self.holds.unwrap_or(now.marks.holds);
        found.records.retain(|it| !self.rrsets.contains_key(&rrset_of(it)));
        found.records.extend(self.rrsets.values().flatten().cloned());
        Found { records: sorted(found.records), ..found }
    }
}

fn rrset_of(record: &Record) -> Rrset {
    (record.name.clone(), record.rtype)
}

fn rrsets(entry: &Entry) -> BTreeSet<Rrset> {
    entry.before.records.iter().chain(&entry.after.records).map(rrset_of).collect()
}

#[derive(Default)]
pub(super) struct Trail {
    /// Before all of the registrar's changes.
    all: Earlier,
    /// Before those that nobody has built on.
    free: Earlier,
    /// The last other author.
    pub other: Option<String>,
}

impl Trail {
    pub fn note_own(&mut self, entry: &Entry) {
        self.all.note(entry);
        self.free.note(entry);
    }

    pub fn note_other(
        &mut self,
        entry @ Entry { name, before, after, .. }: &Entry,
        author: String,
    ) {
        let (changed, free) = (rrsets(entry), &mut self.free);
        self.other = Some(author);
        // A confirmation does not say which records its author has asked for.
        let claims_all = before.owner != after.owner || entry.what[0] == Some(Change::Confirmed);
        // A name that the registrar has created cannot go without taking the other's change along.
        let has_new_holds = before.marks.holds != after.marks.holds;
        if claims_all || free.owner == Some(None) && (!changed.is_empty() || has_new_holds) {
            *free = Earlier::default();
        }
        free.holds.take_if(|_| has_new_holds);
        // New name servers may rest on the glue as it then was.
        let has_new_servers = changed.contains(&(name.clone(), Rtype::NS));
        free.rrsets
            .retain(|it, _| !changed.contains(it) && (!has_new_servers || it.1 == Rtype::DS));
    }

    /// What is to become of the name, and whether that takes back all of the registrar's changes.
    pub fn undo(&self, now: &Found) -> (Found, bool) {
        let undone = self.free.restore(now);
        let is_all = undone == self.all.restore(now);
        (undone, is_all)
    }
}

/// Whether it is an order for a host of a name without NS records. The chain has that under the host.
pub(super) fn is_of_lone_host(Entry { before, after, .. }: &Entry) -> bool {
    let mut records = before.records.iter().chain(&after.records).peekable();
    before.owner.or(after.owner).is_none() && records.peek().is_some() && records.all(is_glue)
}
