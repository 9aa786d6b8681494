//! The prerequisite section (RFC 2136 section 3.2).
//!
//! Any name in the zone may be tested, whoever owns it: all of it is public. Glue counts as in
//! use. An empty non-terminal does not (section 2.4.4).

use super::{
    Refusal,
    records::{Record, Records},
    view::{View, is_within},
    wire::Entry,
};
use domain::base::iana::{Class, Rtype};

/// Follows the pseudocode of section 3.2.5, so that the first failure is the one reported.
pub(super) fn check<'a>(
    prerequisites: impl Iterator<Item = Entry<'a>>,
    zone: &mut View<'a>,
) -> Result<(), Refusal> {
    let mut required = Records::default();
    for Entry { class, record } in prerequisites {
        Refusal::Malformed.unless(record.ttl == 0)?;
        Refusal::OutsideZone.unless(is_within(record.name, zone.origin()))?;
        if class == Class::IN {
            required.add(record);
            continue;
        }
        Refusal::Malformed.unless(record.rdata.is_empty())?;
        let (records, is_seal) = (zone.find(record.name).records, zone.is_seal(record.name));
        let in_use = is_seal || records.has_name(record.name);
        let exists = (is_seal && record.rtype == Rtype::TXT)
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
