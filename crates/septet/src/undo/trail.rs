//! What one registrar has done to one name, and how much of that can be taken back.
//!
//! Rule: a part of a name either stays, or gets the last value that had nothing of the registrar's changes
//! in it. It stays if another has built on them.

#[cfg(test)]
mod tests;

use crate::sync::zone::{is_glue, sorted};
use domain::base::iana::Rtype;
use septet_ledger::{
    chain::{Author, Change, Entry, Parts},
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

    /// Forgets these `rrsets` of `name`. Its name servers may rest on the glue as it is.
    fn leave(&mut self, name: &Name, rrsets: &BTreeSet<Rrset>) {
        let has_servers = rrsets.contains(&(name.clone(), Rtype::NS));
        self.rrsets.retain(|it, _| !rrsets.contains(it) && (!has_servers || it.1 == Rtype::DS));
    }

    /// The same for whole `parts`. A name keeps its owner only with all else.
    fn leave_parts(&mut self, parts: Parts) {
        if parts.has(Parts::OWNER) && self.owner.is_some() {
            *self = Self::default();
        }
        let parts = if parts.has(Parts::NS) { parts.with(Parts::GLUE) } else { parts };
        self.rrsets.retain(|it, _| !parts.has(Parts::of(it.1)));
        self.holds.take_if(|_| parts.has(Parts::HOLDS));
    }

    fn restore(&self, now: &Found) -> Found {
        let mut found = Found { owner: self.owner.unwrap_or(now.owner), ..now.clone() };
        found.marks.holds = self.holds.unwrap_or(now.marks.holds);
        found.records.retain(|it| !self.rrsets.contains_key(&rrset_of(it)));
        found.records.extend(self.rrsets.values().flatten().cloned());
        if found.owner.is_none() {
            (found.records, found.marks.holds) = (Vec::new(), Holds::NONE);
        }
        Found { records: sorted(found.records), ..found }
    }
}

fn rrset_of(record: &Record) -> Rrset {
    (record.name.clone(), record.rtype)
}

fn rrsets(entry: &Entry) -> BTreeSet<Rrset> {
    entry.before.records.iter().chain(&entry.after.records).map(rrset_of).collect()
}

/// Whether every record that `entry` keeps in `rrset` is among the `rightful` ones, whatever its TTL.
fn keeps_only(entry: &Entry, rrset: &Rrset, rightful: &[Record]) -> bool {
    let has = |all: &[Record], record: &Record| {
        all.iter().any(|it| it.rdata == record.rdata && rrset_of(it) == *rrset)
    };
    let mut after = entry.after.records.iter().filter(|it| rrset_of(it) == *rrset);
    after.all(|it| !has(&entry.before.records, it) || has(rightful, it))
}

#[derive(Default)]
pub(super) struct Trail {
    /// Before all of the registrar's changes.
    all: Earlier,
    /// As each part last was with nothing of those changes in it.
    rightful: Earlier,
    /// Those of the `rightful` parts that can be put back, since nobody has built on the change.
    free: Earlier,
    /// The name's owner after the last change.
    owner: Option<Owner>,
    /// The number of the registrar's first deletion, unless another has created the name since.
    pub deleted_at: Option<u64>,
    /// The last other author.
    pub other: Option<String>,
}

impl Trail {
    /// So many changes have come before `entry` as its `number` says.
    pub fn note_own(&mut self, entry: &Entry, number: u64) {
        let Self { all, rightful, free, .. } = self;
        [&mut *all, rightful, free].into_iter().for_each(|it| it.note(entry));
        if entry.what[0] != Some(Change::Confirmed) {
            self.owner = entry.after.owner;
            self.deleted_at = self.deleted_at.or(self.owner.is_none().then_some(number));
        }
        // What this change has replaced may be the registrar's own doing, on which another has built.
        let is_own = |rrset: &Rrset| free.rrsets.get(rrset) != rightful.rrsets.get(rrset);
        let own = BTreeSet::from_iter(rrsets(entry).into_iter().filter(is_own));
        let has_own_holds = free.holds.take_if(|it| Some(*it) != rightful.holds).is_some();
        if entry.before.owner != entry.after.owner
            && (free.owner != rightful.owner || has_own_holds || !own.is_empty())
        {
            *free = Earlier::default();
        }
        free.leave(&entry.name, &own);
    }

    /// `is_ds_only` tells the role of the `author`, which matters only if `entry` does not say what was
    /// asked for.
    ///
    /// Rule: what another has asked for stays, even if it was so already. Where the chain does not tell
    /// what that was, it is all that it could be.
    pub fn note_other(&mut self, entry: &Entry, author: String, is_ds_only: bool) {
        self.other = Some(author);
        let has_changed = entry.what[0] != Some(Change::Confirmed);
        if has_changed {
            self.note_change(entry);
        }
        self.free.leave_parts(match entry.by {
            Author::Registrar(_) if is_ds_only => Parts::DS,
            Author::Registrar(_) => entry.asked,
            // An order asks for one thing.
            Author::Operators(_) if has_changed => Parts::NONE,
            // Only `disown` could have asked for more, and it would have changed such a name.
            Author::Operators(_) if self.owner.is_some_and(|it| it != Owner::REGISTRY) => {
                Parts::HOLDS
            }
            Author::Operators(_) => Parts::ALL,
        });
    }

    fn note_change(&mut self, entry @ Entry { name, before, after, what, .. }: &Entry) {
        let (changed, Self { rightful, free, .. }) = (rrsets(entry), &mut *self);
        let has_new_holds = before.marks.holds != after.marks.holds;
        let is_moved = before.owner != after.owner || matches!(what[0], Some(Change::MovedTo(_)));
        // A name that the registrar has created cannot go without taking the other's change along.
        if is_moved || free.owner == Some(None) && (!changed.is_empty() || has_new_holds) {
            *free = Earlier::default();
        }
        free.holds.take_if(|_| has_new_holds);
        free.leave(name, &changed);

        let mut kept = after.marks.holds.iter().filter(|it| before.marks.holds.has(*it));
        rightful.holds.take_if(|holds| has_new_holds && kept.all(|it| holds.has(it)));
        rightful.owner.take_if(|_| is_moved);
        rightful.rrsets.retain(|it, old| !changed.contains(it) || !keeps_only(entry, it, old));
        if before.owner.is_some() != after.owner.is_some() {
            (self.rightful, self.deleted_at) = (Earlier::default(), None);
        }
        if !is_of_lone_host(entry) {
            self.owner = after.owner;
        }
    }

    /// What is to become of the name, and whether that takes back all of the registrar's changes.
    pub fn undo(&self, now: &Found) -> (Found, bool) {
        let undone = self.free.restore(now);
        let is_all = undone == self.all.restore(now);
        (undone, is_all)
    }
}

/// Whether it is an order for a host of a name without NS records. Level 9 has noted that under the host.
pub(super) fn is_of_lone_host(Entry { before, after, .. }: &Entry) -> bool {
    let mut records = before.records.iter().chain(&after.records).peekable();
    before.owner.or(after.owner).is_none() && records.peek().is_some() && records.all(is_glue)
}
