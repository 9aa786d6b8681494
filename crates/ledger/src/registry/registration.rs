//! A name with its owner and its records, whether those are in the DNS or on hold.
//!
//! The books keep a held name's records. To the zone it is a [name without a
//! delegation](crate::undelegated), whose orphan glue is the part of its glue that others use. So
//! signing, answers, proofs and transfers need not know of holds.

use crate::{
    glue_queue,
    undelegated::{self, Entry},
};
use domain::base::iana::Rtype;
use septet_zone::{
    Delegation, Draft, Name, Owner, Place, Record, Replacement, marks::Holds, trie::Overlay,
};
use std::{cell::LazyCell, collections::BTreeSet};

#[derive(Clone)]
pub(crate) struct Registration {
    pub owner: Owner,
    /// Only a name with NS records can have any.
    pub holds: Holds,
    /// A delegation, or else orphan glue, or nothing.
    pub records: Vec<Record>,
}

impl Registration {
    /// That of this very name.
    pub fn read(books: &Overlay, zone: &Draft, name: &Name) -> Option<Self> {
        let entry = Entry::read(books, name.as_slice());
        let (owner, records) = match zone.find(name) {
            Place::Delegation { cut, delegation } if cut == *name => {
                (delegation.owner, delegation.records)
            }
            _ => match undelegated::held(books, name.as_slice()) {
                Some(leaf) => (entry.owner?, Delegation::decode(leaf).records),
                None => (entry.owner?, entry.records(zone)),
            },
        };
        Some(Self { owner, holds: entry.marks.holds, records })
    }

    pub fn has_ns(&self) -> bool {
        self.records.iter().any(|record| record.rtype == Rtype::NS)
    }
}

/// What becomes of one name.
pub(crate) struct Write {
    pub name: Name,
    /// With none, the name has no owner any more.
    pub after: Option<Registration>,
    /// It has had an owner and no delegation in the DNS.
    pub was_undelegated: bool,
}

/// A [`Write`] for which all has been done that no other can affect.
pub(crate) enum Prepared {
    /// It [is plain](is_plain).
    Delegation(Name, Replacement),
    Other(Write),
}

/// Whether a name is a delegation in the DNS or is free, both before and after a [`Write`]. `after` has its
/// holds, and whether it has NS records.
pub(crate) fn is_plain(was_undelegated: bool, after: Option<(Holds, bool)>) -> bool {
    !was_undelegated && after.is_none_or(|(holds, has_ns)| has_ns && !holds.any())
}

impl Prepared {
    pub fn apply(self, books: &mut Overlay, zone: &mut Draft) {
        match self {
            Self::Delegation(cut, new) => undelegated::replace(books, zone, &cut, new),
            Self::Other(write) => write.apply_outside_dns(books, zone),
        }
    }
}

impl Write {
    pub fn apply(self, books: &mut Overlay, zone: &mut Draft) {
        if !is_plain(self.was_undelegated, self.after.as_ref().map(|it| (it.holds, it.has_ns()))) {
            return self.apply_outside_dns(books, zone);
        }
        let new = self.after.map(|it| Delegation { owner: it.owner, records: it.records });
        undelegated::set_delegation(books, zone, &self.name, new);
    }

    fn apply_outside_dns(self, books: &mut Overlay, zone: &mut Draft) {
        let Self { name, after, was_undelegated } = self;
        let held_before = undelegated::held(books, name.as_slice()).map(Delegation::decode);
        if was_undelegated {
            undelegated::set_held(books, &name, zone.origin(), None);
        }
        match after {
            Some(Registration { owner, holds, records }) if holds.any() => {
                let is_address = |it: &&Record| matches!(it.rtype, Rtype::A | Rtype::AAAA);
                let glue = records.iter().filter(is_address);
                let old_glue = held_before.iter().flat_map(|it| &it.records).filter(is_address);
                // Whoever adds to a queued host pays for that, so it need not wait. A deletion must bring
                // nothing into the zone, since a site at its memory limit votes for it.
                let grown = LazyCell::new(|| {
                    let (old, new) = (old_glue.collect(), BTreeSet::from_iter(glue.clone()));
                    BTreeSet::from_iter(new.difference(&old).map(|it| it.name.as_slice()))
                });
                let is_served = |host| match glue_queue::has(books, host) && !grown.contains(host) {
                    true => zone.leaf(host).is_some_and(|it| !it.is_empty_non_terminal()),
                    false => undelegated::is_served(books, zone, host),
                };
                let served =
                    glue.clone().filter(|it| is_served(it.name.as_slice())).cloned().collect();
                undelegated::rewrite(books, zone, &name, owner, served);
                undelegated::set_held(
                    books,
                    &name,
                    zone.origin(),
                    Some((holds, Delegation { owner, records })),
                );
            }
            Some(after) => undelegated::rewrite(books, zone, &name, after.owner, after.records),
            None => {
                undelegated::rewrite(books, zone, &name, Owner::REGISTRY, Vec::new());
                undelegated::set_owner(books, &name, zone.origin(), None);
            }
        }
    }
}
