//! Changes the registry's own records, its own delegations, and those that are locked.

use super::{Decision, Objection, Office};
use crate::{
    Level, books,
    history::Change,
    registry::registration::Registration,
    undelegated::{self, Entry},
    update::records_bytes,
};
use domain::base::{ToName, iana::Rtype};
use septet_zone::{
    Delegation, Name, Owner, Place, Record, import, loadable, nsec3, proof,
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
        level: Level,
    ) -> Result<Self, Objection> {
        let name = books::parse_name(name).filter(|name| name.ends_with(origin));
        let (name, rtype) = name.zip(rtype.parse::<Rtype>().ok()).ok_or(Objection::Invalid)?;
        let kept_by_signing = [Rtype::DNSKEY, Rtype::NSEC3PARAM, Rtype::CDS, Rtype::CDNSKEY];
        Objection::Invalid.unless(!kept_by_signing.contains(&rtype))?;
        let record = if level >= Level::V8 { import::record_of_any_name } else { import::record };
        let read = |data: &String| record(origin, &name, ttl, rtype, data).ok();
        let records = data.iter().map(read).collect::<Option<_>>().ok_or(Objection::Invalid)?;
        Ok(Self { name, rtype, records })
    }

    pub fn replaces(&self, record: &Record) -> bool {
        record.rtype == self.rtype && record.name == self.name
    }
}

impl Office<'_> {
    /// Replaces one RRset. Gives the name, or the delegation, that has changed.
    pub(super) fn set_records(
        &mut self,
        name: &str,
        rtype: &str,
        ttl: u32,
        data: &[String],
    ) -> Result<(Name, Change), Objection> {
        let mut new = Rrset::read(self.zone.origin(), name, rtype, ttl, data, self.progress.level)?;
        if self.progress.level >= Level::V7 {
            // An escape can spell a capital, and the books know names only in lower case.
            new.name = new.name.to_canonical_name();
        }
        let (leaf, is_cut, old) = self.place_of(&new)?;
        let kept = old.iter().filter(|record| !new.replaces(record));
        let records: Vec<Record> = kept.chain(&new.records).cloned().collect();
        let level = self.progress.level;
        Objection::TooManyRecords.unless(match level >= Level::V8 {
            true => rules::check_change(is_cut, parts(&old), parts(&records)).is_ok(),
            false => data.is_empty() || fits_below_level_8(is_cut, [&old, &records], level),
        })?;

        if is_cut {
            check_delegation(&leaf, &records, level)?;
        } else if leaf == *self.zone.origin() {
            check_apex(&old, &records)?;
            let mut servers = new.records.iter().filter(|it| it.rtype == Rtype::NS);
            let is_held =
                |it: &Record| undelegated::held_above(self.books, &it.rdata, &leaf).is_some();
            Objection::ServerOnHold.unless(!servers.any(is_held))?;
        } else {
            Objection::BadShape.unless(![Rtype::NS, Rtype::DS].contains(&new.rtype))?;
        }
        let change = Change::between(!old.is_empty(), !records.is_empty());
        if level < Level::V7 {
            self.write_leaf(&leaf, is_cut, records);
        } else if !(old.is_empty() && records.is_empty()) {
            let is_loadable = |it: &Record| loadable::check_data(it.rtype, &it.rdata).is_ok();
            Objection::Invalid.unless(new.records.iter().all(is_loadable))?;
            Objection::TooManyRecords
                .unless(data.is_empty() || loadable::check_counts(&records).is_ok())?;
            let marked = self.held_or_locked(&leaf);
            let has_ns = records.iter().any(|record| record.rtype == Rtype::NS);
            Objection::BadShape
                .unless(has_ns || marked.as_ref().is_none_or(|it| !it.1.holds.any()))?;
            self.unless_a_server_loses_its_address(|office| match marked {
                Some((_, old)) => office.replace(&leaf, &old, Registration { records, ..old }),
                None => office.write_and_keep(&leaf, is_cut, records),
            })?;
            if level >= Level::V8 && leaf == *self.zone.origin() {
                let servers = old.iter().filter(|it| it.rtype == Rtype::NS);
                servers
                    .for_each(|it| undelegated::serve_held_glue(self.books, self.zone, &it.rdata));
            }
        }
        Ok((leaf, change))
    }

    /// The leaf that `new` belongs in, whether that is a delegation, and the records that it has.
    pub(super) fn place_of(&self, new: &Rrset) -> Result<(Name, bool, Vec<Record>), Objection> {
        let (name, is_ns) = (new.name.clone(), new.rtype == Rtype::NS);
        if let Some((cut, Registration { owner, records, .. })) = self.held_or_locked(&name) {
            let (entry, level) = (Entry::read(self.books, cut.as_slice()), self.progress.level);
            Objection::NotTheRegistrys.unless(entry.marks.is_locked || owner == Owner::REGISTRY)?;
            Objection::NotDelegable.unless(
                level < Level::V8 || crate::legacy::names::is_delegable(level, &entry, self.zone),
            )?;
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
                Objection::NotDelegable.unless(crate::legacy::names::lists_all(
                    self.progress.level,
                    &entry,
                    self.zone,
                ))?;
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

    fn write_leaf(&mut self, leaf: &Name, is_cut: bool, records: Vec<Record>) {
        if is_cut {
            let delegation =
                (!records.is_empty()).then_some(Delegation { owner: Owner::REGISTRY, records });
            undelegated::set_delegation(self.books, self.zone, leaf, delegation);
        } else {
            self.zone.set_records(leaf, records);
        }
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

fn fits_below_level_8(is_cut: bool, [old, new]: [&[Record]; 2], level: Level) -> bool {
    const MAX_BYTES_AT_NAME: usize = 32 << 10;
    let fits = |records| {
        records_bytes(records) <= MAX_BYTES_AT_NAME
            && proof::check_size(is_cut, parts(records)).is_ok()
    };
    // An imported delegation may have more glue than fits. It can be changed, and gains none.
    let stays_large = || {
        let [before, after] = [old, new].map(|it| it.iter().filter(|it| is_address(it)).count());
        level >= Level::V7
            && is_cut
            && !fits(old)
            && after <= before
            && proof::check_large_delegation(parts(new)).is_ok()
    };
    fits(new) || stays_large()
}

pub(super) fn is_address(record: &Record) -> bool {
    [Rtype::A, Rtype::AAAA].contains(&record.rtype)
}

fn check_delegation(cut: &Name, records: &[Record], level: Level) -> Result<(), Objection> {
    let belongs = |it: &Record| rules::fits_delegation(it.rtype, it.name == *cut);
    Objection::BadShape.unless(match records.iter().any(|record| record.rtype == Rtype::NS) {
        true => records.iter().all(belongs),
        false => records.iter().all(|record| level >= Level::V7 && is_address(record)),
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
