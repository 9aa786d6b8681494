//! Orders for lists of names: holds, locks, reservations and moves.

use super::{Decision, Mandate, NameObjection, Objection, Office, Verb, records::is_address};
use crate::{
    Usage, books,
    chain::Change,
    legacy, look_alikes,
    registry::registration::{Registration, Write},
    undelegated::{self, Entry},
    update::{Growth, glue_leaves, held_bytes, records_bytes},
};
use domain::base::iana::Rtype;
use septet_zone::{
    Name, Owner, Place, Record,
    answer::is_within,
    marks::{Holder, Holds, Marks},
    names, rules,
};

/// The glue of the names that one order holds or releases may take so many leaves, each of which
/// costs signatures. Its first name may have any number.
const MAX_GLUE_LEAVES: usize = 8192;

impl Office<'_> {
    /// Does it for all `names`, or for none. A name that is already as ordered is no objection.
    pub(super) fn for_names(&mut self, order: &Mandate, verb: &Verb, names: &[String]) -> Decision {
        Objection::Invalid.unless((1..=Verb::MAX_NAMES).contains(&names.len()))?;
        let to = match verb {
            Verb::Move { to } => self.owner_named(to.as_deref())?,
            _ => Owner::REGISTRY,
        };
        let confirms = !legacy::orders::confirms_nothing(self.progress.level);
        self.all_or_nothing(|office| {
            let mut leaves = 0;
            for (text, index) in names.iter().zip(0..) {
                let object = |why| Objection::OfName { index, why };
                let name = Verb::name(text, office.zone.origin()).map_err(object)?;
                let mut change = |office: &mut Self| match verb {
                    Verb::Hold | Verb::Release | Verb::ReleaseOwn => {
                        office.set_holds(verb, &name, &mut leaves)
                    }
                    Verb::Lock | Verb::Unlock => office.lock(&name, *verb == Verb::Lock),
                    Verb::Reserve | Verb::Unreserve => {
                        office.reserve(&name, *verb == Verb::Reserve)
                    }
                    Verb::Move { .. } => office.move_name(&name, to).map(Some),
                    Verb::Disown if confirms && office.is_nobodys(&name) => Ok(None),
                    Verb::Disown => office.disown(&name).map(Some),
                };
                let unchanged = confirms.then_some(Change::Confirmed);
                office.noting(order, &name, |it| Ok(change(it)?.or(unchanged))).map_err(object)?;
            }
            Ok(())
        })
    }

    /// `leaves` counts towards [`MAX_GLUE_LEAVES`].
    fn set_holds(
        &mut self,
        verb: &Verb,
        name: &Name,
        leaves: &mut usize,
    ) -> Result<Option<Change>, NameObjection> {
        // Among the records of a name of the registry's may be those of a delegation below it.
        let is_cut = |it: &Record| it.rtype == Rtype::NS && it.name == *name;
        let old = Registration::read(self.books, self.zone, name);
        let old = old.filter(|old| old.records.iter().any(is_cut));
        let old = old.ok_or(NameObjection::NoSuchDelegation)?;
        let holds = match verb {
            Verb::Hold => old.holds.with(Holder::Operators),
            Verb::ReleaseOwn => old.holds.without(Holder::Operators),
            _ => Holds::NONE,
        };
        if holds == old.holds {
            return Ok(None);
        }
        if holds.any() && rules::covers_name_server(self.zone, name.as_slice()) {
            return Err(NameObjection::CoversNameServer);
        }
        let collides = look_alikes::collides(self.zone, name.as_slice());
        if !holds.any() && (collides || !self.may_be_served(name)) {
            return Err(NameObjection::NotDelegable);
        }
        let (origin, is_first) = (self.zone.origin().as_slice(), *leaves == 0);
        let hosts = old
            .records
            .iter()
            .map(|it| if it.rtype == Rtype::NS { &it.rdata[..] } else { it.name.as_slice() });
        *leaves += glue_leaves(origin, hosts.filter(|host| is_within(host, origin)));
        if *leaves > MAX_GLUE_LEAVES && !is_first {
            return Err(NameObjection::TooMuchGlue);
        }
        self.replace(name, &old, Registration { holds, ..old.clone() });
        Ok(Some(Change::Holds(holds)))
    }

    /// Whether the held or locked `name` would hide no other as a delegation.
    pub(super) fn may_be_served(&self, name: &Name) -> bool {
        legacy::orders::may_hide_names(self.progress.level)
            || Entry::read(self.books, name.as_slice()).is_delegable(self.zone)
    }

    fn lock(&mut self, name: &Name, is_locked: bool) -> Result<Option<Change>, NameObjection> {
        Registration::read(self.books, self.zone, name).ok_or(NameObjection::NoSuchDelegation)?;
        Ok(self.mark(name, |marks| Marks { is_locked, ..marks }, Change::Locked(is_locked)))
    }

    fn reserve(&mut self, name: &Name, is_reserved: bool) -> Result<Option<Change>, NameObjection> {
        let is_registered = |above: Name| {
            let entry = Entry::read(self.books, above.as_slice());
            entry.marks.holds.any() || entry.owner.is_some_and(|it| it != Owner::REGISTRY)
        };
        let is_inside = matches!(self.zone.find(name), Place::Delegation { cut, .. } if cut != *name)
            || name.iter_suffixes().skip(1).any(is_registered);
        if is_reserved && is_inside {
            return Err(NameObjection::InsideAnother);
        }
        Ok(self.mark(name, |marks| Marks { is_reserved, ..marks }, Change::Reserved(is_reserved)))
    }

    /// Gives `change` unless the marks stay as they are.
    fn mark(
        &mut self,
        name: &Name,
        new: impl Fn(Marks) -> Marks,
        change: Change,
    ) -> Option<Change> {
        let old = Entry::read(self.books, name.as_slice()).marks;
        (new(old) != old).then(|| {
            undelegated::set_marks(self.books, name, self.zone.origin(), new(old));
            change
        })
    }

    /// Its holds and its lock go with it.
    pub(super) fn move_name(&mut self, name: &Name, owner: Owner) -> Result<Change, NameObjection> {
        let entry = Entry::read(self.books, name.as_slice());
        let Some(old) = Registration::read(self.books, self.zone, name) else {
            return self.allot(name, &entry, owner);
        };
        let new = Registration { owner, ..old.clone() };
        if entry.owner.is_none() || old.holds.any() {
            self.replace(name, &old, new);
            return Ok(Change::MovedTo(owner));
        }
        let is_delegable = legacy::names::is_delegable(self.progress.level, &entry, self.zone)
            && old.records.iter().all(is_address);
        if !is_delegable && owner != Owner::REGISTRY {
            return Err(NameObjection::NotDelegable);
        }
        undelegated::set_owner(self.books, name, self.zone.origin(), Some(owner));
        self.charge(name, &old, &new);
        Ok(Change::MovedTo(owner))
    }

    /// Gives a reserved name its first owner, so that nobody else can take it once it is unreserved.
    fn allot(&mut self, name: &Name, entry: &Entry, owner: Owner) -> Result<Change, NameObjection> {
        if !entry.marks.is_reserved {
            return Err(NameObjection::NoSuchDelegation);
        }
        let (wire, origin) = (name.as_slice(), self.zone.origin().as_slice());
        let is_unsafe = names::check(&wire[..wire.len() - origin.len()], origin.len()).is_err()
            || look_alikes::collides(self.zone, wire)
            || legacy::updates::refuses_look_alike(self.progress.level, wire, origin);
        if is_unsafe || entry.below > 0 || self.zone.find(name) != Place::Absent {
            return Err(NameObjection::NotDelegable);
        }
        undelegated::set_owner(self.books, name, self.zone.origin(), Some(owner));
        self.count(name, owner, &[], 1);
        Ok(Change::MovedTo(owner))
    }

    fn is_nobodys(&self, name: &Name) -> bool {
        matches!(self.zone.find(name), Place::Absent | Place::EmptyNonTerminal)
            && !undelegated::is_covered(self.books, name, self.zone.origin())
    }

    pub(super) fn disown(&mut self, name: &Name) -> Result<Change, NameObjection> {
        let entry = Entry::read(self.books, name.as_slice());
        let records = entry.records(self.zone);
        // Nobody can register a name such as `co`. This opens it for new names below it.
        let is_above_others = records.iter().all(|record| record.name != *name)
            && !(legacy::names::lists_all(self.progress.level, &entry, self.zone)
                && records.iter().all(is_address));
        let is_empty = (records.is_empty() || is_above_others) && !entry.marks.holds.any();
        let owner = entry.owner.filter(|_| is_empty).ok_or(NameObjection::NotUndelegated)?;
        self.count(name, owner, &[], -1);
        undelegated::set_owner(self.books, name, self.zone.origin(), None);
        self.mark(name, |marks| Marks { is_locked: false, ..marks }, Change::Deleted);
        Ok(Change::Deleted)
    }

    /// Writes `new` in the place of `old`, and counts it against its owner's quota, even beyond that.
    pub(super) fn replace(&mut self, name: &Name, old: &Registration, new: Registration) {
        self.charge(name, old, &new);
        let was_undelegated = Entry::read(self.books, name.as_slice()).owner.is_some();
        Write { name: name.clone(), after: Some(new), was_undelegated }
            .apply(self.books, self.zone);
    }

    fn charge(&mut self, name: &Name, old: &Registration, new: &Registration) {
        // In this order old glue that stays takes nothing.
        self.count(name, new.owner, &new.records, 1);
        self.count(name, old.owner, &old.records, -1);
    }

    /// Adds a name to the usage of `owner`, or takes it off. It counts even without records.
    fn count(&mut self, name: &Name, owner: Owner, records: &[Record], sign: i64) {
        let least = usize::from(!legacy::orders::has_free_empty_names(self.progress.level));
        let (cut, origin) = (name.as_slice(), self.zone.origin().as_slice());
        let (hosts, bytes) = (records.iter().map(|it| it.name.as_slice()), records_bytes(records));
        let bytes = held_bytes(self.progress.level, [cut, origin], hosts, bytes.max(least));
        let mut growth = Growth::default();
        growth.add(bytes, sign);
        Usage::change(self.books, owner, |usage| usage.grow(growth));
    }

    /// Whose the name in an order is, or the delegation that it lies in.
    pub(crate) fn owner_of(&self, name: &str) -> Option<Owner> {
        let name = books::parse_name(name)?;
        match self.zone.find(&name) {
            Place::Delegation { delegation, .. } => Some(delegation.owner),
            _ => Entry::read(self.books, name.as_slice()).owner,
        }
    }
}
