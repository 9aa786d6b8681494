//! Changes the registry's own records, and the delegations that it holds itself.

use super::Objection;
use crate::{books, history::Change};
use domain::base::iana::Rtype;
use septet_zone::{Delegation, Draft, Name, Owner, Place, Record, import, nsec3, proof};

/// Keeps every answer within one message.
const MAX_BYTES_AT_NAME: usize = 32 << 10;

/// Replaces one RRset. Gives the name, or the delegation, that has changed.
pub(super) fn set(
    zone: &mut Draft,
    name: &str,
    rtype: &str,
    ttl: u32,
    data: &[String],
) -> Result<(Name, Change), Objection> {
    let origin = zone.origin().clone();
    let name = books::parse_name(name).filter(|name| name.ends_with(&origin));
    let (name, rtype) = name.zip(rtype.parse::<Rtype>().ok()).ok_or(Objection::Invalid)?;
    let kept_by_signing = [Rtype::DNSKEY, Rtype::NSEC3PARAM, Rtype::CDS, Rtype::CDNSKEY];
    Objection::Invalid.unless(!kept_by_signing.contains(&rtype))?;
    let read = |data: &String| import::record(&origin, &name, ttl, rtype, data).ok();
    let new: Vec<Record> =
        data.iter().map(read).collect::<Option<_>>().ok_or(Objection::Invalid)?;

    let (leaf, is_cut, old) = match zone.find(&name) {
        Place::Delegation { cut, delegation } => {
            Objection::NotTheRegistrys.unless(delegation.owner == Owner::REGISTRY)?;
            (cut, true, delegation.records)
        }
        Place::Registry(records) => (name.clone(), false, records),
        Place::EmptyNonTerminal => (name.clone(), false, Vec::new()),
        Place::Absent => (name.clone(), rtype == Rtype::NS, Vec::new()),
    };
    let is_kept = |record: &&Record| record.rtype != rtype || record.name != name;
    let records: Vec<Record> = old.iter().filter(is_kept).cloned().chain(new).collect();
    let bytes: usize = records.iter().map(|r| r.name.len() + 10 + r.rdata.len()).sum();
    let parts = records.iter().map(|it| (it.name.as_slice(), it.rtype, &it.rdata[..]));
    let fits = bytes <= MAX_BYTES_AT_NAME && proof::check_size(is_cut, parts).is_ok();
    Objection::TooManyRecords.unless(fits || data.is_empty())?;

    let change = Change::between(!old.is_empty(), !records.is_empty());
    if is_cut {
        check_delegation(&leaf, &records)?;
        let delegation =
            (!records.is_empty()).then_some(Delegation { owner: Owner::REGISTRY, records });
        zone.set_delegation(&leaf, delegation);
    } else {
        match leaf == origin {
            true => check_apex(&old, &records)?,
            false => Objection::BadShape.unless(![Rtype::NS, Rtype::DS].contains(&rtype))?,
        }
        zone.set_records(&leaf, records);
    }
    Ok((leaf, change))
}

fn check_delegation(cut: &Name, records: &[Record]) -> Result<(), Objection> {
    let belongs = |record: &Record| match record.rtype {
        Rtype::NS | Rtype::DS => record.name == *cut,
        rtype => [Rtype::A, Rtype::AAAA].contains(&rtype),
    };
    let has_ns = records.iter().any(|record| record.rtype == Rtype::NS);
    Objection::BadShape.unless(records.is_empty() || has_ns && records.iter().all(belongs))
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
