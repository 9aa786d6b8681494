//! How large a leaf may be, so that every proof fits in a message.
//!
//! The largest proofs are of two kinds. A denial has the apex, the closest encloser, and two leaves
//! that may be delegations. An answer with hosts has [`ROOM_FOR_HOSTS_BYTES`], and for its last host
//! an encloser and one more leaf.

use std::collections::BTreeSet;

use domain::base::iana::Rtype;

use crate::draft::is_address;

/// No further host is looked up once the leaves and their paths take this much.
pub(super) const ROOM_FOR_HOSTS_BYTES: usize = 27 << 10;
/// What a path is taken to cost: twice its length in a zone of 16 million names.
pub(super) const PATH_BYTES: usize = 1_536;

/// For a delegation. One that is within the counts for updates has at most 18,835.
const MAX_DELEGATION_BYTES: usize = 19_000;
/// For the own records of a larger one. With the leaf's header and one more record they are within
/// the part that an [abridged](super::abridged) proof shows, however short their names.
const MAX_OWN_BYTES: usize = 14_000;
const MAX_APEX_BYTES: usize = 5_000;
/// For any other name.
const MAX_NAME_BYTES: usize = 11_500;
/// What each record counts besides its data, and besides its name if it is glue.
const RECORD_BYTES: usize = 8;
/// What each type counts at a name that is no delegation: a signature, and its place in the bitmap.
const TYPE_BYTES: usize = 120;

/// A leaf that would make some proof too large.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this name's records, glue included, count as {bytes} bytes, and guards can be shown only \
     {max_bytes}: remove some"
)]
pub struct Unprovable {
    pub(crate) bytes: usize,
    max_bytes: usize,
}

/// Checks the size of one leaf. Each of its `records` is a name, a type and data.
pub fn check_size<'a>(
    is_delegation: bool,
    records: impl Iterator<Item = (&'a [u8], Rtype, &'a [u8])>,
) -> Result<(), Unprovable> {
    let (bytes, is_apex) = counted_bytes(is_delegation, records);
    within(
        bytes,
        match is_delegation {
            true => MAX_DELEGATION_BYTES,
            false if is_apex => MAX_APEX_BYTES,
            false => MAX_NAME_BYTES,
        },
    )
}

/// Checks a delegation that is too large for [`check_size`]. The glue of hosts that are not its own
/// name servers does not count.
pub fn check_large_delegation<'a>(
    records: impl Iterator<Item = (&'a [u8], Rtype, &'a [u8])>,
) -> Result<(), Unprovable> {
    let records = Vec::from_iter(records);
    let servers = BTreeSet::from_iter(records.iter().filter(|it| it.1 == Rtype::NS).map(|it| it.2));
    let own = records.into_iter().filter(|it| !is_address(it.1) || servers.contains(it.0));
    within(counted_bytes(true, own).0, MAX_OWN_BYTES)
}

/// Also tells whether there is an SOA.
fn counted_bytes<'a>(
    is_delegation: bool,
    records: impl Iterator<Item = (&'a [u8], Rtype, &'a [u8])>,
) -> (usize, bool) {
    let mut types = BTreeSet::new();
    let bytes = records.map(|(name, rtype, rdata)| {
        let extra = match is_delegation {
            true => name.len() * usize::from(is_address(rtype)),
            false => TYPE_BYTES * usize::from(types.insert(rtype)),
        };
        RECORD_BYTES + rdata.len() + extra
    });
    (bytes.sum(), types.contains(&Rtype::SOA))
}

fn within(bytes: usize, max_bytes: usize) -> Result<(), Unprovable> {
    if bytes <= max_bytes { Ok(()) } else { Err(Unprovable { bytes, max_bytes }) }
}
