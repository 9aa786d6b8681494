//! The update section (RFC 2136 section 3.4): from its records to the delegations that they
//! leave behind. The zone is only read here.
//!
//! Whose a name is, and whether it is free, is judged on the zone as it was before the update.
//! All else is judged on the end result, so the order of NS and glue does not matter.

use super::{
    Refusal,
    directive::{Authority, Directive},
    edit::Edit,
    records::{Record, Records},
    view::{Found, Standing, View},
    wire::Entry,
};
use crate::{chain::Parts, legacy, registry::Role};
use domain::base::iana::{Class, Rtype};
use septet_zone::{Owner, answer::is_within, names::path};
use std::collections::{BTreeMap, BTreeSet};

/// Keyed by the cut.
type Edits<'a> = BTreeMap<&'a [u8], Edit<'a>>;

/// The names that an update speaks of, whether it changes them or not.
#[derive(Default)]
pub(super) struct Mentions<'a> {
    /// Those that may get a page in the history.
    pub for_pages: BTreeSet<&'a [u8]>,
    /// The others, which are free, and at which it deletes records.
    pub free: BTreeSet<&'a [u8]>,
}

/// Works out the net change to each delegation, if `sender` may touch all that it names.
pub(super) fn edits<'a>(
    changes: impl Iterator<Item = Entry<'a>> + Clone,
    sender: Authority,
    zone: &mut View<'a>,
    mentions: &mut Mentions<'a>,
) -> Result<Vec<Edit<'a>>, Refusal> {
    changes.clone().try_for_each(|change| prescan(&change, zone.origin()))?;
    let mut edits = Edits::new();
    let mut unclaimed = Records::default();
    let mut directives = Vec::new();
    for change in changes {
        let (Record { name, rtype, .. }, directive) =
            (change.record, sender.directive(&change.record));
        let allowed = [Rtype::NS, Rtype::DS, Rtype::A, Rtype::AAAA, Rtype::ANY];
        Refusal::DsOnly.unless(sender.role != Role::DsOnly || rtype == Rtype::DS)?;
        Refusal::ForbiddenType.unless(allowed.contains(&rtype) || directive.is_some())?;
        let found = zone.find(name);
        Refusal::RegistryName.unless(!matches!(found.standing, Standing::Registry))?;
        let records = match found.registered() {
            Some((cut, owner)) => {
                Refusal::NotOwner
                    .unless(owner == sender.owner || sender.role != Role::Registrar)?;
                Refusal::Locked.unless(!found.marks.is_locked)?;
                mentions.for_pages.insert(cut);
                let asked = match &directive {
                    _ if legacy::updates::notes_no_parts(sender.level) => Parts::ALL,
                    Some(Directive::Hold(_)) => Parts::HOLDS,
                    Some(Directive::Owner(_)) => Parts::OWNER,
                    Some(_) => Parts::ALL,
                    None if rtype == Rtype::ANY && name == cut => {
                        Parts::NS.with(Parts::DS).with(Parts::GLUE)
                    }
                    None => Parts::of(rtype),
                };
                records_after(&mut edits, cut, (owner, asked), found)
            }
            None => {
                // Any other key could push the whole history out with names that cost it nothing.
                let names = match sender.role {
                    Role::Backend => &mut mentions.for_pages,
                    _ => &mut mentions.free,
                };
                names.extend((change.class != Class::IN).then_some(name));
                &mut unclaimed
            }
        };
        match directive {
            Some(directive) => directives.push((name, change.class, directive)),
            None => perform(change, records),
        }
    }
    let undelegated = || directives.iter().filter(|it| it.2 == Directive::Undelegated);
    Refusal::ForbiddenType.unless(undelegated().count() == 0 || sender.role == Role::Backend)?;
    let undelegated = undelegated().filter(|it| it.1 == Class::IN).map(|it| it.0).collect();
    claim(&unclaimed, &undelegated, sender.owner, &mut edits, zone)?;
    // Only now is it known which delegations the update creates.
    for (name, class, directive) in directives {
        let (edit, rank) = (edits.get_mut(name).ok_or(Refusal::NoSuchDelegation)?, sender.holder());
        match (class, directive) {
            (Class::IN, Directive::Hold(holder)) => edit.hold(holder.unwrap_or(rank), rank)?,
            (_, Directive::Hold(holder)) => edit.release(holder, rank)?,
            (Class::IN, Directive::Owner(registrar)) => {
                let owner = sender.directory.owner(zone.books, &registrar);
                Refusal::NotBackend
                    .unless(sender.role == Role::Backend || owner == Ok(sender.owner))?;
                edit.owner = owner?;
            }
            (Class::IN, Directive::Undelegated) => edit.undelegates = true,
            (_, Directive::Undelegated) => edit.disowns = edit.is_undelegated,
            (
                _,
                Directive::Owner(_)
                | Directive::NoHold(_)
                | Directive::Free
                | Directive::UntouchedSince(..),
            ) => {
                return Err(Refusal::ForbiddenType);
            }
        }
    }
    Ok(edits.into_values().filter(Edit::changes_anything).collect())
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
/// goes to the highest name at or above it that has an NS, or is to be registered as `undelegated`.
fn claim<'a>(
    unclaimed: &Records<'a>,
    undelegated: &BTreeSet<&'a [u8]>,
    sender: Owner,
    edits: &mut Edits<'a>,
    zone: &mut View<'a>,
) -> Result<(), Refusal> {
    let rrsets = unclaimed.rrsets().map(|rrset| (rrset[0].name, rrset));
    for (name, rrset) in rrsets.chain(undelegated.iter().map(|name| (*name, &[][..]))) {
        if rrset.is_empty() && edits.contains_key(name) {
            continue;
        }
        let cut = path(name, zone.origin())
            .find(|name| !unclaimed.rrset(name, Rtype::NS).is_empty() || undelegated.contains(name))
            .ok_or(Refusal::WithoutNs)?;
        let found = zone.find(cut);
        Refusal::Reserved.unless(!matches!(found.standing, Standing::Reserved))?;
        Refusal::AboveOtherNames.unless(matches!(found.standing, Standing::Free))?;
        let records = records_after(edits, cut, (sender, Parts::ALL), found);
        rrset.iter().for_each(|record| records.add(*record));
    }
    Ok(())
}

fn records_after<'a, 'e>(
    edits: &'e mut Edits<'a>,
    cut: &'a [u8],
    (owner, asked): (Owner, Parts),
    Found { standing, records: before, marks }: Found<'a>,
) -> &'e mut Records<'a> {
    let unchanged = || Edit {
        cut,
        after: Records::clone(&before),
        before,
        is_undelegated: matches!(standing, Standing::Undelegated { .. }),
        is_new: matches!(standing, Standing::Free),
        undelegates: false,
        disowns: false,
        owner_before: owner,
        owner,
        marks,
        holds: marks.holds,
        neighbour: None,
        asked,
    };
    let edit = edits.entry(cut).or_insert_with(unchanged);
    edit.asked = edit.asked.with(asked);
    &mut edit.after
}
