//! The prerequisite section (RFC 2136 section 3.2).
//!
//! Any name in the zone may be tested, whoever owns it. Glue counts as in use, and so do the records
//! of a held name. An empty non-terminal does not (section 2.4.4).

use super::{
    Refusal,
    directive::{Authority, Directive},
    records::{Record, Records},
    view::{Standing, View},
    wire::Entry,
};
use domain::base::iana::{Class, Rtype};
use septet_zone::answer::is_within;

/// Follows the pseudocode of section 3.2.5, so that the first failure is the one reported.
pub(super) fn check<'a>(
    prerequisites: impl Iterator<Item = Entry<'a>>,
    sender: Authority,
    zone: &mut View<'a>,
) -> Result<(), Refusal> {
    let mut required = Records::default();
    for Entry { class, record } in prerequisites {
        Refusal::Malformed.unless(record.ttl == 0)?;
        Refusal::OutsideZone.unless(is_within(record.name, zone.origin()))?;
        if class == Class::IN {
            match is_met(&record, sender, zone) {
                Some(is_met) => Refusal::StatusDiffers.unless(is_met)?,
                None => required.add(record),
            }
            continue;
        }
        Refusal::Malformed.unless(record.rdata.is_empty())?;
        let (found, is_seal) = (zone.find(record.name), zone.is_seal(record.name));
        let is_held =
            found.marks.holds.any() && found.registered().is_some_and(|it| it.0 == record.name);
        let records = found.records;
        let in_use = is_seal || records.has_name(record.name);
        let exists = ((is_seal || is_held) && record.rtype == Rtype::TXT)
            || !records.rrset(record.name, record.rtype).is_empty();
        match (class, record.rtype) {
            (Class::ANY, Rtype::ANY) => Refusal::NameNotInUse.unless(in_use)?,
            (Class::ANY, _) => Refusal::RrsetMissing.unless(exists)?,
            (Class::NONE, Rtype::ANY) => Refusal::NameInUse.unless(!in_use)?,
            (Class::NONE, _) => Refusal::RrsetExists.unless(!exists)?,
            _ => return Err(Refusal::Malformed),
        }
    }
    required.rrsets().try_for_each(|wanted| {
        let Record { name, rtype, .. } = wanted[0];
        let records = zone.find(name).records;
        let found = records.rrset(name, rtype);
        Refusal::RrsetMissing.unless(!found.is_empty())?;
        let is_same = found.iter().map(|it| it.rdata).eq(wanted.iter().map(|it| it.rdata));
        Refusal::RrsetDiffers.unless(is_same)?;
        // The serial rises once for a whole block or period. After its first change no serial
        // describes the zone, so of the updates that require one serial only one changes it.
        Refusal::SerialChanged.unless(rtype != Rtype::SOA || zone.is_exact())
    })
}

/// If `record` is a directive: whether its name meets it. Those of holds and owners are directives only
/// at a registered name.
fn is_met<'a>(record: &Record<'a>, sender: Authority, zone: &mut View<'a>) -> Option<bool> {
    let directive = sender.directive(record)?;
    let found = zone.find(record.name);
    let owner = found.registered().filter(|(cut, _)| *cut == record.name).map(|it| it.1);
    Some(match directive {
        Directive::Free => owner.is_none(),
        Directive::UntouchedSince(count, deleter) => {
            sender.asked.borrow_mut().push(record.name.into());
            sender.recorder.is_untouched_since(zone.books, record.name, count, deleter)
        }
        _ if owner.is_none() => return None,
        Directive::Hold(None) => found.marks.holds.any(),
        Directive::Hold(Some(holder)) => found.marks.holds.has(holder),
        Directive::NoHold(holder) => !found.marks.holds.has(holder),
        Directive::Owner(name) => sender.directory.owner(zone.books, &name).ok() == owner,
        Directive::Undelegated => matches!(found.standing, Standing::Undelegated { .. }),
    })
}
