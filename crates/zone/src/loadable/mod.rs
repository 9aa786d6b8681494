//! What BIND, Knot and NSD demand of a zone before they load it, from a file or by transfer.
//!
//! A secondary that refuses one record refuses the whole transfer, and so misses every later
//! update. The import and the operators' orders therefore pass these checks before anything is
//! signed. Registrars' updates have stricter rules of their own.
//!
//! Execution depends on these verdicts, so a change to one needs a new level.

mod naptr;
mod rdata;
mod svcb;

use std::collections::{BTreeMap, BTreeSet};

use domain::base::iana::Rtype;

use crate::draft::is_address;
use crate::{Draft, Name, Place, Record};

/// BIND's default `max-records-per-type`.
pub const MAX_RRSET_RECORDS: usize = 100;
/// BIND's default `max-types-per-name`.
const MAX_RRSETS_AT_NAME: usize = 100;
/// BIND counts the signatures of each type as an RRset, and signing adds three types to the apex.
const MAX_TYPES_AT_NAME: usize = MAX_RRSETS_AT_NAME / 2 - 3;

/// Why other name servers would refuse the zone.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum Unloadable {
    #[error("bad {rtype} record, which other name servers would not load: {why}")]
    Data { rtype: Rtype, why: &'static str },
    #[error(
        "{} has more than {MAX_RRSET_RECORDS} {rtype} records, and BIND would not load the zone: \
         remove some", .name.fmt_with_dot()
    )]
    TooManyRecords { name: Name, rtype: Rtype },
    #[error(
        "{} has records of more than {MAX_TYPES_AT_NAME} types, and BIND would not load the signed \
         zone: remove some", .0.fmt_with_dot()
    )]
    TooManyTypes(Name),
    #[error(
        "the zone's name server {} is inside the zone and has no address (A or AAAA), so other \
         name servers would not load the zone: check the NS record's final dot, or give the server \
         an address first", .0.fmt_with_dot()
    )]
    NoAddress(Name),
}

/// Checks the data of one record, in uncompressed wire form.
pub fn check_data(rtype: Rtype, rdata: &[u8]) -> Result<(), Unloadable> {
    rdata::check(rtype, rdata).map_err(|why| Unloadable::Data { rtype, why })
}

/// Checks how many records one name, or one delegation with its glue, has.
pub fn check_counts(records: &[Record]) -> Result<(), Unloadable> {
    if records.len() <= MAX_TYPES_AT_NAME {
        return Ok(());
    }
    let mut names = BTreeMap::<_, BTreeMap<_, BTreeSet<_>>>::new();
    for Record { name, rtype, rdata, .. } in records {
        names.entry(name).or_default().entry(*rtype).or_default().insert(rdata);
    }
    for (name, mut rrsets) in names {
        if let Some((&rtype, _)) = rrsets.iter().find(|(_, set)| set.len() > MAX_RRSET_RECORDS) {
            return Err(Unloadable::TooManyRecords { name: name.clone(), rtype });
        }
        rrsets.retain(|rtype, _| ![Rtype::DNSKEY, Rtype::CDS, Rtype::CDNSKEY].contains(rtype));
        if rrsets.len() > MAX_TYPES_AT_NAME {
            return Err(Unloadable::TooManyTypes(name.clone()));
        }
    }
    Ok(())
}

/// The apex's name servers for which the zone is authoritative and has no address. Each is an
/// [`Unloadable::NoAddress`].
pub fn servers_without_address(zone: &Draft) -> Vec<Name> {
    let servers = zone.apex().rrset(Rtype::NS).into_iter().flat_map(|rrset| rrset.rdatas());
    let servers = servers.flat_map(|wire| Name::from_octets(wire.to_vec().into()));
    let lacks_address = |server: &Name| match zone.find(server) {
        Place::Delegation { .. } => false,
        Place::Registry(records) => !records.iter().any(|record| is_address(record.rtype)),
        _ => server.ends_with(zone.origin()),
    };
    servers.filter(lacks_address).collect()
}
