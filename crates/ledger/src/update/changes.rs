//! The update section (RFC 2136 section 3.4): from its records to the delegations that they
//! leave behind. The zone is only read here.
//!
//! Whose a name is, and whether it is free, is judged on the zone as it was before the update.
//! All else is judged on the end result, so the order of NS and glue does not matter.

use super::{
    Refusal,
    records::Records,
    view::{Standing, View, path},
    wire::Entry,
};
use bytes::Bytes;
use domain::base::iana::{Class, Rtype};
use septet_zone::{Name, Owner, Record};
use std::{collections::BTreeMap, rc::Rc};

/// What an update does to one delegation. Empty records mean that it does not exist.
pub(super) struct Edit {
    pub cut: Name,
    pub before: Rc<Records>,
    pub after: Records,
}

/// Keyed by the cut.
type Edits = BTreeMap<Bytes, Edit>;

/// Works out the net change to each delegation, if `sender` may touch all that it names.
pub(super) fn edits(
    changes: Vec<Entry>,
    sender: Owner,
    zone: &mut View,
) -> Result<Vec<Edit>, Refusal> {
    changes.iter().try_for_each(|change| prescan(change, zone.origin()))?;
    let mut edits = Edits::new();
    let mut unclaimed = Records::default();
    for change in changes {
        let allowed = [Rtype::NS, Rtype::DS, Rtype::A, Rtype::AAAA, Rtype::ANY];
        Refusal::ForbiddenType.unless(allowed.contains(&change.record.rtype))?;
        let found = zone.find(&change.record.name);
        let records = match found.standing {
            Standing::Delegated { cut, owner } if owner == sender => {
                records_after(&mut edits, cut, found.records)
            }
            Standing::Delegated { .. } => return Err(Refusal::NotOwner),
            Standing::Registry => return Err(Refusal::RegistryName),
            Standing::AboveOthers | Standing::Free => &mut unclaimed,
        };
        perform(change, records);
    }
    claim(&unclaimed, &mut edits, zone)?;
    Ok(edits.into_values().filter(|edit| edit.after != *edit.before).collect())
}

/// Section 3.4.1.
fn prescan(Entry { class, record }: &Entry, origin: &Name) -> Result<(), Refusal> {
    let Record { name, rtype, ttl, rdata } = record;
    Refusal::OutsideZone.unless(name.ends_with(origin))?;
    // RFC 6895 section 3.1 has more such types than RFC 2136 knew of.
    let is_meta = matches!(rtype.to_int(), 0 | 128..=255) || *rtype == Rtype::OPT;
    let lacks_data =
        rdata.is_empty() && matches!(*rtype, Rtype::NS | Rtype::DS | Rtype::A | Rtype::AAAA);
    Refusal::Malformed.unless(match *class {
        Class::IN => !is_meta && !lacks_data,
        Class::ANY => *ttl == 0 && rdata.is_empty() && (*rtype == Rtype::ANY || !is_meta),
        Class::NONE => *ttl == 0 && !is_meta && !lacks_data,
        _ => false,
    })
}

/// Section 3.4.2. Deleting what is not there is no error.
fn perform(Entry { class, record }: Entry, records: &mut Records) {
    match (class, record.rtype) {
        (Class::ANY, Rtype::ANY) => records.delete_name(&record.name),
        (Class::ANY, rtype) => records.delete_rrset(&record.name, rtype),
        (Class::NONE, _) => records.delete(&record),
        _ => records.add(record),
    }
}

/// Makes new delegations of the records that were added outside all existing ones. Each record
/// goes to the highest NS at or above it.
fn claim(unclaimed: &Records, edits: &mut Edits, zone: &mut View) -> Result<(), Refusal> {
    for rrset in unclaimed.rrsets() {
        let cut = path(&rrset.name, zone.origin())
            .find(|name| unclaimed.rrset(name, Rtype::NS).is_some())
            .ok_or(Refusal::WithoutNs)?;
        Refusal::AboveOtherNames.unless(matches!(zone.find(&cut).standing, Standing::Free))?;
        let records = records_after(edits, cut, Rc::default());
        rrset.records().for_each(|record| records.add(record));
    }
    Ok(())
}

fn records_after(edits: &mut Edits, cut: Name, before: Rc<Records>) -> &mut Records {
    let entry = edits.entry(cut.as_octets().clone());
    &mut entry.or_insert_with(|| Edit { cut, after: Records::clone(&before), before }).after
}
