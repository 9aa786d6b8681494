//! The update section (RFC 2136 section 3.4): from its records to the delegations that they
//! leave behind. The zone is only read here.
//!
//! Whose a name is, and whether it is free, is judged on the zone as it was before the update.
//! All else is judged on the end result, so the order of NS and glue does not matter.

use super::{
    Refusal,
    records::{Record, Records},
    view::{Found, Standing, View, is_within, path},
    wire::Entry,
};
use domain::base::iana::{Class, Rtype};
use septet_zone::Owner;
use std::{collections::BTreeMap, rc::Rc};

/// What an update does to one delegation. Empty records mean that it does not exist.
pub(super) struct Edit<'a> {
    pub cut: &'a [u8],
    pub before: Rc<Records<'a>>,
    pub after: Records<'a>,
    /// The name is the sender's although it has no delegation. `before` is then its orphan glue.
    pub is_undelegated: bool,
}

/// Keyed by the cut.
type Edits<'a> = BTreeMap<&'a [u8], Edit<'a>>;

/// Works out the net change to each delegation, if `sender` may touch all that it names.
pub(super) fn edits<'a>(
    changes: impl Iterator<Item = Entry<'a>> + Clone,
    sender: Owner,
    zone: &mut View<'a>,
) -> Result<Vec<Edit<'a>>, Refusal> {
    changes.clone().try_for_each(|change| prescan(&change, zone.origin()))?;
    let mut edits = Edits::new();
    let mut unclaimed = Records::default();
    for change in changes {
        let allowed = [Rtype::NS, Rtype::DS, Rtype::A, Rtype::AAAA, Rtype::ANY];
        Refusal::ForbiddenType.unless(allowed.contains(&change.record.rtype))?;
        let found = zone.find(change.record.name);
        let records = match found.standing {
            Standing::Delegated { cut, owner } | Standing::Undelegated { top: cut, owner }
                if owner == sender =>
            {
                records_after(&mut edits, cut, found)
            }
            Standing::Delegated { .. } | Standing::Undelegated { .. } => {
                return Err(Refusal::NotOwner);
            }
            Standing::Registry => return Err(Refusal::RegistryName),
            Standing::AboveOthers | Standing::Free => &mut unclaimed,
        };
        perform(change, records);
    }
    claim(&unclaimed, &mut edits, zone)?;
    Ok(edits.into_values().filter(|edit| edit.after != *edit.before).collect())
}

/// Section 3.4.1.
fn prescan(Entry { class, record }: &Entry, origin: &[u8]) -> Result<(), Refusal> {
    let Record { name, rtype, ttl, rdata } = record;
    Refusal::OutsideZone.unless(is_within(name, origin))?;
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
fn perform<'a>(Entry { class, record }: Entry<'a>, records: &mut Records<'a>) {
    match (class, record.rtype) {
        (Class::ANY, Rtype::ANY) => records.delete_all(record.name, None),
        (Class::ANY, rtype) => records.delete_all(record.name, Some(rtype)),
        (Class::NONE, _) => records.delete(&record),
        _ => records.add(record),
    }
}

/// Makes new delegations of the records that were added outside all existing ones. Each record
/// goes to the highest NS at or above it.
fn claim<'a>(
    unclaimed: &Records<'a>,
    edits: &mut Edits<'a>,
    zone: &mut View<'a>,
) -> Result<(), Refusal> {
    for rrset in unclaimed.rrsets() {
        let cut = path(rrset[0].name, zone.origin())
            .find(|name| !unclaimed.rrset(name, Rtype::NS).is_empty())
            .ok_or(Refusal::WithoutNs)?;
        let found = zone.find(cut);
        Refusal::AboveOtherNames.unless(matches!(found.standing, Standing::Free))?;
        let records = records_after(edits, cut, found);
        rrset.iter().for_each(|record| records.add(*record));
    }
    Ok(())
}

fn records_after<'a, 'e>(
    edits: &'e mut Edits<'a>,
    cut: &'a [u8],
    Found { standing, records: before }: Found<'a>,
) -> &'e mut Records<'a> {
    let is_undelegated = matches!(standing, Standing::Undelegated { .. });
    &mut edits
        .entry(cut)
        .or_insert_with(|| Edit { cut, after: Records::clone(&before), before, is_undelegated })
        .after
}
