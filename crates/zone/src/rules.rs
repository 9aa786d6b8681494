//! What may exist at one name, or in one delegation with its glue.
//!
//! The import, the operators' orders and registrars' updates all ask here, so whatever one of them
//! lets in, the others can read and change. [`names`](crate::names) has the rule for the name itself.
//!
//! Execution depends on these verdicts, so a change to one needs a new level.

use domain::base::iana::Rtype;

use crate::draft::is_address;
use crate::proof::{self, Unprovable};
use crate::{Draft, Record, answer::is_within, undelegated::MAX_HOSTS};

/// For all records of one leaf, uncompressed: a provider's 900 hosts with six addresses each.
pub const MAX_RECORDS_BYTES: usize = 500_000;
/// Type, class, TTL and length.
const RECORD_FIELD_BYTES: usize = 10;

/// A record's name in wire form, its type and its data.
pub type Part<'a> = (&'a [u8], Rtype, &'a [u8]);

/// Why so many records cannot be at one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum TooLarge {
    #[error(transparent)]
    ForGuards(#[from] Unprovable),
    #[error(
        "the data of this name, glue included, is larger than the {MAX_RECORDS_BYTES} bytes or \
         {MAX_HOSTS} records allowed"
    )]
    ForUpdates,
}

/// The limits on one name's records. They are the default, but at earlier levels.
#[derive(Clone, Copy)]
pub struct Limits {
    /// See [`MAX_RECORDS_BYTES`].
    pub max_bytes: usize,
    /// What lets a change pass that ends beyond a limit.
    pub excuse: Excuse,
}

/// See [`Limits::excuse`].
#[derive(Clone, Copy)]
pub enum Excuse {
    /// What is beyond its limit does not grow.
    NoGrowth,
    /// The bytes do not grow, whatever becomes of the number of records.
    NoMoreBytes,
}

impl Default for Limits {
    fn default() -> Self {
        Self { max_bytes: MAX_RECORDS_BYTES, excuse: Excuse::NoGrowth }
    }
}

/// Whether a record of this type may be at a zone cut, or else below one.
pub fn fits_delegation(rtype: Rtype, is_at_cut: bool) -> bool {
    is_address(rtype) || is_at_cut && matches!(rtype, Rtype::NS | Rtype::DS)
}

/// Whether one of the zone's own name servers is at or below the lower-case `name`. Whoever controls
/// such a name draws the zone's queries, so no update changes it, and nothing puts it on hold.
pub fn covers_name_server(zone: &Draft, name: &[u8]) -> bool {
    zone.apex().rrset(Rtype::NS).is_some_and(|it| it.rdatas().any(|server| is_within(server, name)))
}

/// The size of a record in a message without compression.
pub fn record_bytes(name: &[u8], rdata: &[u8]) -> usize {
    name.len() + RECORD_FIELD_BYTES + rdata.len()
}

/// `records` as the checks take them.
pub fn parts(records: &[Record]) -> impl Iterator<Item = Part<'_>> + Clone {
    records.iter().map(|it| (it.name.as_slice(), it.rtype, &it.rdata[..]))
}

/// Checks all records of a delegation, or else of a name outside all delegations.
pub fn check_size<'a>(
    is_cut: bool,
    records: impl Iterator<Item = Part<'a>> + Clone,
) -> Result<(), TooLarge> {
    check_change(is_cut, std::iter::empty(), records, Limits::default())
}

/// As [`check_size`], for records that take the place of those `before`.
///
/// Rule: what an earlier release has let in beyond a limit can be changed, shrunk and deleted. It
/// only cannot grow.
pub fn check_change<'a>(
    is_cut: bool,
    before: impl Iterator<Item = Part<'a>> + Clone,
    after: impl Iterator<Item = Part<'a>> + Clone,
    Limits { max_bytes, excuse }: Limits,
) -> Result<(), TooLarge> {
    let (new, old) = (Size::of(is_cut, after), || Size::of(is_cut, before.clone()));
    if let Some(why) = new.unprovable
        && old().unprovable.is_none_or(|old| why.bytes > old.bytes)
    {
        return Err(why.into());
    }
    let is_excused = |old: Size| match excuse {
        Excuse::NoGrowth => {
            new.bytes <= max_bytes.max(old.bytes) && new.records <= MAX_HOSTS.max(old.records)
        }
        Excuse::NoMoreBytes => new.bytes <= old.bytes,
    };
    let fits = (new.bytes <= max_bytes && new.records <= MAX_HOSTS) || is_excused(old());
    fits.then_some(()).ok_or(TooLarge::ForUpdates)
}

#[derive(Default)]
struct Size {
    bytes: usize,
    records: usize,
    unprovable: Option<Unprovable>,
}

impl Size {
    fn of<'a>(is_cut: bool, records: impl Iterator<Item = Part<'a>> + Clone) -> Self {
        if is_cut && records.clone().all(|it| it.1 != Rtype::NS) {
            // This is orphan glue, of which each host has a leaf of its own.
            return Self::default();
        }
        // Signing adds these to the apex after the import has judged it, and has limits of its own.
        let is_apex = !is_cut && records.clone().any(|it| it.1 == Rtype::SOA);
        let is_key = |rtype| matches!(rtype, Rtype::DNSKEY | Rtype::CDS | Rtype::CDNSKEY);
        let records = records.filter(|it| !(is_apex && is_key(it.1)));
        let provable = match proof::check_size(is_cut, records.clone()) {
            Err(_) if is_cut && records.clone().any(|it| is_address(it.1)) => {
                proof::check_large_delegation(records.clone())
            }
            verdict => verdict,
        };
        let bytes = records.clone().map(|(name, _, rdata)| record_bytes(name, rdata)).sum();
        Self { bytes, records: records.count(), unprovable: provable.err() }
    }
}
