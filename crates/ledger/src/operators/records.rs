//! Changes the registry's own records, its own delegations, and those that are locked.

use super::{Decision, Mandate, Objection, Office, notes::note_of};
use crate::{
    books,
    chain::Change,
    legacy, look_alikes,
    registry::registration::Registration,
    undelegated::{self, Entry},
};
use domain::base::{ToName, iana::Rtype};
use septet_zone::{
    Name, Owner, Place, Record, import, loadable, nsec3,
    rules::{self, parts},
};

/// The RRset in an order.
pub(crate) struct Rrset {
    pub name: Name,
    pub rtype: Rtype,
    pub records: Vec<Record>,
}

impl Rrset {
    pub fn read(
        origin: &Name,
        name: &str,
        rtype: &str,
        ttl: u32,
        data: &[String],
    ) -> Result<Self, Objection> {
        let name = books::parse_name(name).filter(|name| name.ends_with(origin));
        let (name, rtype) = name.zip(rtype.parse::<Rtype>().ok()).ok_or(Objection::Invalid)?;
        let kept_by_signing = [Rtype::DNSKEY, Rtype::NSEC3PARAM, Rtype::CDS, Rtype::CDNSKEY];
        Objection::Invalid.unless(!kept_by_signing.contains(&rtype))?;
        let read = |data: &String| import::record_of_any_name(origin, &name, ttl, rtype, data).ok();
        let records = data.iter().map(read).collect::<Option<_>>().ok_or(Objection::Invalid)?;
        Ok(Self { name, rtype, records })
    }

    pub fn replaces(&self, record: &Record) -> bool {
        record.rtype == self.rtype && record.name == self.name
    }

    /// The records of a leaf that had `old`, once this has replaced its like.
    pub fn in_place_of(&self, old: &[Record]) -> Vec<Record> {
        old.iter().filter(|record| !self.replaces(record)).chain(&self.records).cloned().collect()
    }
}

impl Office<'_> {
    /// Replaces one RRset.
    pub(super) fn set_records(
        &mut self,
        order: &Mandate,
        name: &str,
        rtype: &str,
        ttl: u32,
        data: &[String],
    ) -> Decision {
        let mut new = Rrset::read(self.zone.origin(), name, rtype, ttl, data)?;
        // An escape can spell a capital, and the books know names only in lower case.
        new.name = new.name.to_canonical_name();
        let level = self.progress.level;
        Objection::Invalid.unless(!legacy::orders::refuses_look_alike(level, &new, self.zone))?;
        let (leaf, is_cut, old) = self.place_of(&new)?;
        let is_taken = old.is_empty() && look_alikes::collides(self.zone, leaf.as_slice());
        Objection::NotDelegable.unless(!is_taken || new.records.is_empty())?;
        let records = new.in_place_of(&old);
        let limits = legacy::work::size_limits(level).unwrap_or_default();
        Objection::TooManyRecords
            .unless(rules::check_change(is_cut, parts(&old), parts(&records), limits).is_ok())?;
        self.check_shape(&new, (&leaf, is_cut), [&old, &records])?;
        // Rule: the chain has glue under the name that it belongs to, even if that has no NS records.
        let is_glue = !is_cut && [Rtype::A, Rtype::AAAA].contains(&new.rtype) && old != records;
        let mut above = leaf.iter_suffixes().skip(1);
        let top = above.find(|it| Entry::read(self.books, it.as_slice()).owner.is_some());
        let (noted, change) = match top {
            Some(top) if is_glue && !legacy::orders::notes_lone_hosts(level) => {
                (top, Change::Changed)
            }
            _ => (leaf.clone(), Change::between(!old.is_empty(), !records.is_empty())),
        };
        let before = self.look_at(&noted).0;
        if !(old.is_empty() && records.is_empty()) {
            self.write_records(&new, (&leaf, is_cut), records.clone())?;
            if leaf == *self.zone.origin() {
                let servers = old.iter().filter(|it| it.rtype == Rtype::NS);
                servers
                    .for_each(|it| undelegated::serve_held_glue(self.books, self.zone, &it.rdata));
            }
        }
        self.note(
            order,
            note_of(&noted, change, [(before, old), (self.look_at(&noted).0, records)]),
        );
        Ok(())
    }

    /// Whether `leaf` may have `records`, which `new` has made of `old`.
    pub(crate) fn check_shape(
        &self,
        new: &Rrset,
        (leaf, is_cut): (&Name, bool),
        [old, records]: [&[Record]; 2],
    ) -> Decision {
        if is_cut {
            check_delegation(leaf, records)
        } else if leaf == self.zone.origin() {
            check_apex(old, records)?;
            let mut servers = new.records.iter().filter(|it| it.rtype == Rtype::NS);
            let is_held =
                |it: &Record| undelegated::held_above(self.books, &it.rdata, leaf).is_some();
            Objection::ServerOnHold.unless(!servers.any(is_held))
        } else {
            Objection::BadShape.unless(![Rtype::NS, Rtype::DS].contains(&new.rtype))
        }
    }

    /// Gives `leaf` these `records`, if other servers would load them.
    pub(crate) fn write_records(
        &mut self,
        new: &Rrset,
        (leaf, is_cut): (&Name, bool),
        records: Vec<Record>,
    ) -> Decision {
        let is_loadable = |it: &Record| loadable::check_data(it.rtype, &it.rdata).is_ok();
        Objection::Invalid.unless(new.records.iter().all(is_loadable))?;
        Objection::TooManyRecords
            .unless(new.records.is_empty() || loadable::check_counts(&records).is_ok())?;
        let marked = self.held_or_locked(leaf);
        let has_ns = records.iter().any(|record| record.rtype == Rtype::NS);
        Objection::BadShape.unless(has_ns || marked.as_ref().is_none_or(|it| !it.1.holds.any()))?;
        self.unless_a_server_loses_its_address(|office| match marked {
            Some((_, old)) => office.replace(leaf, &old, Registration { records, ..old }),
            None => office.write_and_keep(leaf, is_cut, records),
        })
    }

    /// The leaf that `new` belongs in, whether that is a delegation, and the records that it has.
    pub(crate) fn place_of(&self, new: &Rrset) -> Result<(Name, bool, Vec<Record>), Objection> {
        let (name, is_ns) = (new.name.clone(), new.rtype == Rtype::NS);
        if let Some((cut, Registration { owner, records, .. })) = self.held_or_locked(&name) {
            let is_locked = Entry::read(self.books, cut.as_slice()).marks.is_locked;
            Objection::NotTheRegistrys.unless(is_locked || owner == Owner::REGISTRY)?;
            Objection::NotDelegable.unless(self.may_be_served(&cut))?;
            return Ok((cut, true, records));
        }
        let mut owners =
            new.name.iter_suffixes().filter_map(|it| Entry::read(self.books, it.as_slice()).owner);
        Objection::NotTheRegistrys.unless(owners.all(|owner| owner == Owner::REGISTRY))?;
        let entry = Entry::read(self.books, name.as_slice());
        Ok(match self.zone.find(&name) {
            Place::Delegation { cut, delegation } => {
                Objection::NotTheRegistrys.unless(delegation.owner == Owner::REGISTRY)?;
                (cut, true, delegation.records)
            }
            _ if is_ns && entry.below > 0 => return Err(Objection::NotDelegable),
            _ if is_ns && entry.owner.is_some() => {
                let lists_all = legacy::names::lists_all(self.progress.level, &entry, self.zone);
                Objection::NotDelegable.unless(lists_all)?;
                (name, true, entry.records(self.zone))
            }
            Place::Registry(records) => (name, false, records),
            Place::EmptyNonTerminal => (name, false, Vec::new()),
            Place::Absent => (name, is_ns, Vec::new()),
        })
    }

    /// The name at or above `name` that is held, or that is a registrar's and locked.
    fn held_or_locked(&self, name: &Name) -> Option<(Name, Registration)> {
        name.iter_suffixes().find_map(|top| {
            let marks = Entry::read(self.books, top.as_slice()).marks;
            (marks.holds.any() || marks.is_locked).then_some(())?;
            let found = Registration::read(self.books, self.zone, &top)?;
            (found.holds.any() || found.owner != Owner::REGISTRY).then_some((top, found))
        })
    }

    /// Rule: a name that is the registry's stays so when its records go.
    fn write_and_keep(&mut self, leaf: &Name, is_cut: bool, records: Vec<Record>) {
        if is_cut {
            return undelegated::rewrite(self.books, self.zone, leaf, Owner::REGISTRY, records);
        }
        let is_gone = records.is_empty();
        self.zone.set_records(leaf, records);
        undelegated::note_host(self.books, self.zone, leaf);
        let origin = self.zone.origin();
        if is_gone && !undelegated::is_covered(self.books, leaf, origin) {
            undelegated::set_owner(self.books, leaf, origin, Some(Owner::REGISTRY));
        }
    }

    fn unless_a_server_loses_its_address(&mut self, write: impl FnOnce(&mut Self)) -> Decision {
        let before = loadable::servers_without_address(self.zone);
        self.all_or_nothing(|office| {
            write(office);
            let after = loadable::servers_without_address(office.zone);
            Objection::ServerWithoutAddress.unless(after.iter().all(|it| before.contains(it)))
        })
    }
}

pub(crate) fn is_address(record: &Record) -> bool {
    [Rtype::A, Rtype::AAAA].contains(&record.rtype)
}

fn check_delegation(cut: &Name, records: &[Record]) -> Result<(), Objection> {
    let belongs = |it: &Record| rules::fits_delegation(it.rtype, it.name == *cut);
    Objection::BadShape.unless(match records.iter().any(|record| record.rtype == Rtype::NS) {
        true => records.iter().all(belongs),
        false => records.iter().all(is_address),
    })
}

fn check_apex(old: &[Record], new: &[Record]) -> Result<(), Objection> {
    let count = |rtype| new.iter().filter(|record| record.rtype == rtype).count();
    Objection::BadShape.unless(count(Rtype::SOA) == 1 && count(Rtype::NS) > 0)?;
    let negative_ttl = |records: &[Record]| {
        let soa = records.iter().find(|record| record.rtype == Rtype::SOA)?;
        Some(nsec3::negative_ttl(soa.ttl, &soa.rdata))
    };
    Objection::NegativeTtl.unless(negative_ttl(old) == negative_ttl(new))
}
