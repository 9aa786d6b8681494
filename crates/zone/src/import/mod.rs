//! Imports an ordinary zone file, signed or not, as a trie of unsigned leaves.
//!
//! The text is read once, as a stream: `entry` finds the tokens, `scan` and `rdata` read them,
//! `reader` judges each record and packs it into a `table`, and `leaves` groups the records by
//! name and links the NSEC3 chain. The trie depends on the set of records alone, not on their
//! order or spelling, so sites that import the same zone agree on its root.

mod entry;
mod leaves;
mod rdata;
mod reader;
mod scan;
mod table;

use std::io::{self, BufRead};

use domain::base::iana::{Class, Rtype};
use domain::base::rdata::ComposeRecordData;

use self::entry::Entries;
use self::scan::{FileName, Tokens};
pub(crate) use self::table::labels;
use crate::draft::lower_case;
use crate::names::UnsafeName;
use crate::proof::Unprovable;
use crate::trie::Trie;
use crate::{Name, Owner, Record};

/// The name of an NSEC3 record is the origin and a label of 33 bytes.
const MAX_ORIGIN_BYTES: usize = 255 - 33;

/// A zone that is ready to be signed.
pub struct Imported {
    /// The leaves, with the NSEC3 chain and the seal's leaf, but with no DNSKEY or signature.
    pub trie: Trie,
    /// The serial of the file's SOA.
    pub serial: u32,
    /// How many zone cuts it has.
    pub delegations: u64,
}

/// Reads the zone `origin` from `input`. `owner_of` is asked about each delegation.
///
/// Duplicate records merge, and an RRset takes the lowest of its TTLs (RFC 2181 section 5.2).
/// What an earlier signer added is dropped: RRSIG, NSEC and NSEC3 records, an old seal, and the apex's
/// DNSKEY, NSEC3PARAM, CDS, CDNSKEY and ZONEMD. `file_name` is only for errors.
pub fn import(
    origin: &Name,
    file_name: &str,
    input: impl BufRead,
    owner_of: impl Fn(&Name) -> Owner + Sync,
) -> Result<Imported, ImportError> {
    let origin = lower_case(origin);
    let table = match origin.len() {
        ..=MAX_ORIGIN_BYTES => reader::read(&origin, input),
        _ => Err(Reason::Oversized { what: "the origin", max_bytes: MAX_ORIGIN_BYTES }.at(1)),
    };
    table
        .and_then(|table| leaves::build(&origin, table, &owner_of))
        .map_err(|Fault { line, reason }| ImportError { file: file_name.into(), line, reason })
}

/// One record of the zone `origin`, with its `data` read and judged as that of a zone file is.
/// Every name in `data` is absolute, with or without its final dot, as in `nsupdate`.
pub fn record(
    origin: &Name,
    name: &Name,
    ttl: u32,
    rtype: Rtype,
    data: &str,
) -> Result<Record, Reason> {
    if data.contains(['\n', '\r']) {
        return Err(Reason::syntax("a record's data must be on one line"));
    }
    let line = format!("$ORIGIN .\n{} {ttl} IN {rtype} {data}\n", name.fmt_with_dot());
    let mut table = reader::read(origin, line.as_bytes()).map_err(|fault| fault.reason)?;
    let run = table.sorted_runs().pop().ok_or(Reason::Type(rtype))?;
    let row = table.rows(&run).next().ok_or(Reason::Type(rtype))?;
    Ok(Record { name: lower_case(name), rtype, ttl: row.ttl, rdata: row.rdata.to_vec().into() })
}

/// The canonical wire form of a record's `data`, which is read as by [`record`] and not judged.
pub fn record_data(rtype: Rtype, data: &str) -> Result<Vec<u8>, Reason> {
    if data.contains(['\n', '\r']) {
        return Err(Reason::syntax("a record's data must be on one line"));
    }
    let (mut entries, root) = (Entries::new(data.as_bytes()), FileName::root_vec());
    let entry = entries.next().map_err(|fault| fault.reason)?;
    let entry = entry.ok_or_else(|| Reason::syntax("there is no data"))?;
    let mut wire = Vec::new();
    let Ok(()) =
        rdata::scan(rtype, &mut Tokens::new(entry, &root))?.compose_canonical_rdata(&mut wire);
    Ok(wire)
}

/// Why an import stopped, and where.
#[derive(Debug, thiserror::Error)]
#[error("{file}:{line}: {reason}")]
pub struct ImportError {
    /// As given to [`import`].
    pub file: String,
    /// The line on which the entry starts, from 1. Line 1 also stands for the whole file.
    pub line: u64,
    /// What is wrong there.
    pub reason: Reason,
}

/// What is wrong with a zone file.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum Reason {
    #[error("cannot read the file: {0}")]
    Read(io::Error),
    #[error("{0}")]
    Syntax(String),
    #[error("{what} is larger than the {max_bytes} bytes allowed")]
    Oversized { what: &'static str, max_bytes: usize },
    #[error(transparent)]
    Unprovable(#[from] Unprovable),
    #[error("the record has no TTL: give it one, or put $TTL before it")]
    NoTtl,
    #[error("{0} is not supported: expand it first, for example with named-compilezone")]
    Directive(&'static str),
    #[error("class {0} is not supported: only IN is")]
    Class(Class),
    #[error("{0} records are not supported: remove this one")]
    Type(Rtype),
    #[error("wildcards are not supported: remove the record")]
    Wildcard,
    #[error("the name _seal, and all below it, is reserved for the zone's seal")]
    SealName,
    #[error(transparent)]
    Name(#[from] UnsafeName),
    #[error("{name} is outside the zone {apex}: check the origin, or remove the record")]
    OutOfZone { name: String, apex: String },
    #[error("the file has no SOA record at the apex: check the origin")]
    NoSoa,
    #[error("a second SOA record, which differs from the one on line {first_line}")]
    SecondSoa { first_line: u64 },
    #[error("an SOA record below the apex: check the origin")]
    SoaBelowApex,
    #[error("the apex has no NS record")]
    NoApexNs,
    #[error("a DS record at the apex: it belongs in the parent zone")]
    DsAtApex,
    #[error("a DS record at a name that has no NS record")]
    DsWithoutNs,
    #[error("this {rtype} record is hidden by the delegation of {cut}: only glue may be there")]
    Occluded { rtype: Rtype, cut: String },
}

/// An [`ImportError`] that does not know its file yet.
struct Fault {
    line: u64,
    reason: Reason,
}

impl Reason {
    fn syntax(why: &str) -> Reason {
        Reason::Syntax(why.into())
    }

    fn at(self, line: u64) -> Fault {
        Fault { line, reason: self }
    }
}
