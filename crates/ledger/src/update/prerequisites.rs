//! The prerequisite section (RFC 2136 section 3.2).
//!
//! Any name in the zone may be tested, whoever owns it: all of it is public. Glue counts as in
//! use. An empty non-terminal does not (section 2.4.4).

use super::{Refusal, records::Records, view::View, wire::Entry};
use domain::base::iana::{Class, Rtype};

/// Follows the pseudocode of section 3.2.5, so that the first failure is the one reported.
pub(super) fn check(prerequisites: Vec<Entry>, zone: &mut View) -> Result<(), Refusal> {
    let mut required = Records::default();
    for Entry { class, record } in prerequisites {
        Refusal::Malformed.unless(record.ttl == 0)?;
        Refusal::OutsideZone.unless(record.name.ends_with(zone.origin()))?;
        if class == Class::IN {
            required.add(record);
            continue;
        }
        Refusal::Malformed.unless(record.rdata.is_empty())?;
        let (records, is_seal) = (zone.find(&record.name).records, zone.is_seal(&record.name));
        let in_use = is_seal || records.rrsets_at(&record.name).next().is_some();
        let exists = (is_seal && record.rtype == Rtype::TXT)
            || records.rrset(&record.name, record.rtype).is_some();
        match (class, record.rtype) {
            (Class::ANY, Rtype::ANY) => Refusal::NameNotInUse.unless(in_use)?,
            (Class::ANY, _) => Refusal::RrsetMissing.unless(exists)?,
            (Class::NONE, Rtype::ANY) => Refusal::NameInUse.unless(!in_use)?,
            (Class::NONE, _) => Refusal::RrsetExists.unless(!exists)?,
            _ => return Err(Refusal::Malformed),
        }
    }
    required.rrsets().try_for_each(|wanted| {
        let records = zone.find(&wanted.name).records;
        let found = records.rrset(&wanted.name, wanted.rtype).ok_or(Refusal::RrsetMissing)?;
        Refusal::RrsetDiffers.unless(found.rdatas == wanted.rdatas)?;
        // The serial rises once for a whole block. After the block's first change no serial
        // describes the zone, so of the updates that require one serial only one changes it.
        Refusal::SerialChanged.unless(wanted.rtype != Rtype::SOA || !zone.is_changed())
    })
}
