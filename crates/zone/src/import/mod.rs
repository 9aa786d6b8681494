//! Imports an ordinary zone file, signed or not, as a trie of unsigned leaves.
//!
//! The text is read once, as a stream, in `pieces` on all cores: `entry` finds the tokens, `scan` and
//! `rdata` read them, and `reader` judges each record and packs it into a `table`. The tables wait in
//! a `spill`. Then `leaves` groups each table's records by name, and `links` sorts the leaves, makes
//! the NSEC3 chain and packs them. So the heap never holds more than a few parts of the zone.
//!
//! The trie depends on the set of records alone, not on their order or spelling, so sites that import
//! the same zone agree on its root. `chain` judges whether a signed file is whole, and `notes` says
//! what was not taken as it stood.

mod chain;
mod entry;
mod leaves;
mod links;
mod mnemonics;
mod notes;
mod pieces;
mod rdata;
mod reader;
mod scan;
mod signatures;
pub mod spill;
mod svcb;
mod swallowed;
mod table;

use std::io::{self, BufRead};

use domain::base::iana::{Class, Rtype};
use domain::base::rdata::ComposeRecordData;

use self::entry::Entries;
pub use self::notes::{Lines, Note};
use self::pieces::File;
use self::reader::{Contents, Context, Mnemonics, Rules};
use self::scan::{FileName, Tokens};
use self::spill::{InMemory, Scratch};
use self::table::Table;
use crate::draft::lower_case;
use crate::export::name_text;
use crate::frame::{Frame, Incomplete};
use crate::loadable::{self, Unloadable};
use crate::names::UnsafeName;
use crate::rules::TooLarge;
use crate::trie::Trie;
use crate::{Draft, Name, Owner, Record};

/// The name of an NSEC3 record is the origin and a label of 33 bytes.
const MAX_ORIGIN_BYTES: usize = 255 - 33;

/// A zone that is ready to be signed.
pub struct Imported {
    /// The leaves, with the NSEC3 chain and the seal's leaf, but with no DNSKEY or signature. They are
    /// packed, so read them with [`Trie::scan`].
    pub trie: Trie,
    /// The serial of the file's SOA.
    pub serial: u32,
    /// How many zone cuts it has.
    pub delegations: u64,
    /// Whether the file has a seal, as every export does.
    pub was_sealed: bool,
    /// Whether it is an export that shows no sign of an edit.
    pub is_as_exported: bool,
    /// Whether it is such an export of commit 9c93cd50, which has no count. There each name ends with
    /// its NSEC3 record and that one's signature, so any cut breaks the chain.
    pub is_frameless_export: bool,
    /// The name of the last record, if no line end or checksum shows that the record is whole.
    pub open_end: Option<Name>,
    /// What its comment lines show.
    pub frame: Frame,
    /// What to tell whoever imports it.
    pub notes: Vec<Note>,
    /// Empty, unless it comes from [`OnUnusable::List`].
    pub unusable: Vec<Unusable>,
}

/// A name with records that can be read, and that no zone may have. Its leaf is not to be relied on.
pub struct Unusable {
    /// That of a record, or of its delegation.
    pub name: Name,
    /// Where the record starts.
    pub line: u64,
    /// What is wrong with it.
    pub reason: Reason,
}

/// What an import does about an [`Unusable`] name.
#[derive(Clone, Copy, PartialEq)]
pub enum OnUnusable {
    /// It fails.
    Stop,
    /// It goes on, for a zone that is not to be served.
    List,
}

/// Reads the zone `origin` from `input`. `owner_of` is asked about each delegation.
///
/// Duplicate records merge, and an RRset takes the lowest of its TTLs (RFC 2181 section 5.2).
/// What an earlier signer added is dropped: RRSIG, NSEC and NSEC3 records, an old seal, and the apex's
/// DNSKEY, NSEC3PARAM, CDS, CDNSKEY and ZONEMD. `file_name` is only for errors.
///
/// A file that shows itself to be incomplete is refused, and so is one that is not [`loadable`],
/// unless it is an unchanged export.
pub fn import(
    origin: &Name,
    file_name: &str,
    input: impl BufRead,
    owner_of: impl Fn(&Name) -> Owner + Sync,
) -> Result<Imported, ImportError> {
    let (zone, flaw) = import_with_flaw(origin, file_name, input, owner_of)?;
    flaw.map_or(Ok(zone), Err)
}

/// As [`import`], but a file that is incomplete or not loadable gives its zone, beside the first
/// such flaw. This is for a zone whose digest a genesis has fixed already.
pub fn import_with_flaw(
    origin: &Name,
    file_name: &str,
    input: impl BufRead,
    owner_of: impl Fn(&Name) -> Owner + Sync,
) -> Result<(Imported, Option<ImportError>), ImportError> {
    import_with(origin, file_name, input, owner_of, OnUnusable::Stop, &InMemory)
}

/// As [`import_with_flaw`], for a zone of any size. The result lies in what `scratch` has kept.
pub fn import_with(
    origin: &Name,
    file_name: &str,
    input: impl BufRead,
    owner_of: impl Fn(&Name) -> Owner + Sync,
    on_unusable: OnUnusable,
    scratch: &dyn Scratch,
) -> Result<(Imported, Option<ImportError>), ImportError> {
    let origin = lower_case(origin);
    let in_file = |Fault { line, reason }| ImportError { file: file_name.into(), line, reason };
    let rules = Rules { apex: &origin, mnemonics: Mnemonics::Read, on_unusable };
    let file = match origin.len() {
        ..=MAX_ORIGIN_BYTES => pieces::read(rules, input, scratch),
        _ => Err(Reason::Oversized { what: "the origin", max_bytes: MAX_ORIGIN_BYTES }.at(1)),
    };
    let (zone, flaw) =
        file.and_then(|it| build(&origin, it, scratch, &owner_of, on_unusable)).map_err(in_file)?;
    Ok((zone, flaw.map(in_file)))
}

/// Makes the zone, and judges it as a whole.
fn build(
    origin: &Name,
    File { contents, frame, below }: File,
    scratch: &dyn Scratch,
    owner_of: &(dyn Fn(&Name) -> Owner + Sync),
    on_unusable: OnUnusable,
) -> Result<(Imported, Option<Fault>), Fault> {
    let Contents { table, chain, dropped, last_line, .. } = contents;
    let last_name = [&table.last_owner.unwrap_or_default(), origin.as_slice()].concat();
    // No accident takes every signature and leaves the end.
    let is_stripped = frame.is_closed_in_place() && !dropped.contains_key(&Rtype::RRSIG);
    let gap = frame.check().err().filter(|_| !is_stripped);
    let mut gap = gap.map(|why| Reason::from(why).at(last_line));
    // An unchanged export is judged below, as a backup.
    let on_unusable =
        if frame.is_export() && !frame.is_changed() { OnUnusable::Stop } else { on_unusable };
    let built =
        leaves::build(origin, (Table { bytes: table.apex }, below), scratch, owner_of, on_unusable);
    let (mut zone, remarks) = built.map_err(|fault| match fault.reason {
        Reason::SecondSoa { .. } | Reason::Scratch(_) => fault,
        _ => gap.take().unwrap_or(fault),
    })?;
    scratch.show("checking the zone", None);
    let draft = Draft::new(origin.clone(), zone.trie.clone());

    zone.unusable = contents.unusable.into_iter().chain(remarks.unusable).collect();
    zone.unusable.sort_by_key(|it| it.line);
    zone.was_sealed = dropped.contains_key(&Rtype::TXT);
    zone.notes = notes::of_signing(dropped, chain.has_opt_out);
    zone.notes.extend(remarks.duplicates.map(Note::Duplicates));
    zone.notes.extend(remarks.lowered_ttls.map(Note::LoweredTtls));
    zone.notes.extend(notes::of_orphan_glue(&draft));
    zone.notes.extend(notes::of_lame_delegations(&draft));
    zone.notes.extend(draft.all_collisions().iter().map(|cut| Note::Collision(shown(cut))));
    zone.notes.extend((frame.is_changed() && !frame.is_edited()).then_some(Note::ChangedExport));
    zone.is_as_exported =
        zone.was_sealed && (frame.is_export() || chain.is_signed()) && !frame.is_changed();

    let open_entry = frame.ends_in_mid_line().then_some(last_line);
    zone.open_end = open_entry.and(Name::from_octets(last_name.clone().into()).ok());
    let is_signed = chain.is_signed() || open_entry.is_some_and(|line| chain.breaks_off_on(line));
    // An export without a frame ends with a signature, unless records were appended.
    let ends_as_export = frame.is_export() || chain.whole_signature_line == last_line;
    let is_in_export_order = frame.starts_with_soa() && ends_as_export && chain.ends_with_nsec3();
    // The chain promises the records that were left out.
    let is_excused = !zone.unusable.is_empty() && frame.is_proven_whole();
    if gap.is_none() && is_signed && !is_excused && !frame.is_export() && !frame.is_edited() {
        // An export has each name's glue before its NSEC3 record.
        let may_lack_glue = chain.is_among_records && !zone.was_sealed && !frame.is_proven_whole();
        match chain.check(&draft, open_entry) {
            Ok(has_additions) => zone.is_as_exported &= !has_additions,
            Err(fault) => gap = Some(fault),
        }
        if gap.is_none() && may_lack_glue {
            gap = chain::check_last_glue(&draft, &last_name, last_line).err();
        }
    }
    zone.is_frameless_export = zone.is_as_exported && !frame.is_export() && is_in_export_order;
    if zone.is_as_exported {
        let hidden = contents.signatures.signed_glue(&draft);
        zone.notes.extend(hidden.map(|(cut, host)| Note::HiddenAddress { cut, host }));
    }
    let lame = loadable::servers_without_address(&draft).into_iter().next().map(|server| {
        let line = contents.server_lines[server.as_slice()];
        Reason::from(Unloadable::NoAddress(server)).at(line)
    });
    let (mut unloadable, mut hidden) =
        (contents.unloadable.or(remarks.unloadable).or(lame), remarks.hidden);
    hidden.sort_by_key(|(_, fault)| fault.line);
    let is_flawed = unloadable.is_some() || remarks.too_large.is_some() || !hidden.is_empty();
    // Rule: every backup can be restored. A cluster may hold such records from a lower level.
    if is_flawed && zone.is_as_exported && contents.signatures.cover(&draft, ends_as_export) {
        let kept = unloadable.take().into_iter().chain(remarks.too_large);
        zone.notes
            .extend(kept.map(|it| Note::Unloadable { line: it.line, why: it.reason.to_string() }));
        zone.notes.extend(hidden.into_iter().map(|(cut, it)| Note::Hidden {
            cut,
            line: it.line,
            why: it.reason.to_string(),
        }));
    } else if let Some(fault) =
        hidden.into_iter().map(|it| it.1).chain(remarks.too_large).min_by_key(|it| it.line)
    {
        return Err(gap.unwrap_or(fault));
    }
    Ok((Imported { frame, ..zone }, gap.or(contents.swallowed).or(unloadable)))
}

/// The DNSKEY records of `origin` in a zone file, with their lines. A malformed one has no data.
pub fn apex_dnskeys(
    origin: &Name,
    file_name: &str,
    input: impl BufRead,
) -> Result<Vec<(u64, Record)>, ImportError> {
    // Key files have no TTL.
    let input = io::Read::chain(&b"$TTL 0\n"[..], input);
    let in_file =
        |Fault { line, reason }| ImportError { file: file_name.into(), line: line - 1, reason };
    let rules = Rules { apex: origin, mnemonics: Mnemonics::Read, on_unusable: OnUnusable::Stop };
    let contents = pieces::read(rules, input, &InMemory).map_err(in_file)?.contents;
    let record = |rdata: Vec<u8>| Record {
        name: origin.clone(),
        rtype: Rtype::DNSKEY,
        ttl: 0,
        rdata: rdata.into(),
    };
    Ok(contents.signatures.dnskeys.into_iter().map(|(line, it)| (line - 1, record(it))).collect())
}

/// One record of an order for the zone `origin`, as execution reads it below level 8. Every name
/// in `data` is absolute, with or without its final dot, as in `nsupdate`.
pub fn record(
    origin: &Name,
    name: &Name,
    ttl: u32,
    rtype: Rtype,
    data: &str,
) -> Result<Record, Reason> {
    read_record(origin, (name, &name.fmt_with_dot()), ttl, rtype, data, Mnemonics::Refuse)
}

/// As [`record`], for what a person has typed: `data` is read and judged as that of a zone file is.
pub fn typed_record(
    origin: &Name,
    name: &Name,
    ttl: u32,
    rtype: Rtype,
    data: &str,
) -> Result<Record, Reason> {
    let text = name_text(name.as_slice());
    let record = read_record(origin, (name, &text), ttl, rtype, data, Mnemonics::Read)?;
    loadable::check_data(rtype, &record.rdata)?;
    Ok(record)
}

/// As [`record`], and as execution reads it from level 8 on: `name` may have any bytes.
pub fn record_of_any_name(
    origin: &Name,
    name: &Name,
    ttl: u32,
    rtype: Rtype,
    data: &str,
) -> Result<Record, Reason> {
    read_record(origin, (name, &name_text(name.as_slice())), ttl, rtype, data, Mnemonics::Refuse)
}

fn read_record(
    origin: &Name,
    (name, name_text): (&Name, &dyn std::fmt::Display),
    ttl: u32,
    rtype: Rtype,
    data: &str,
    mnemonics: Mnemonics,
) -> Result<Record, Reason> {
    if data.contains(['\n', '\r']) {
        return Err(Reason::syntax("a record's data must be on one line"));
    }
    let line = format!("$ORIGIN .\n{name_text} {ttl} IN {rtype} {data}\n");
    let rules = Rules { apex: origin, mnemonics, on_unusable: OnUnusable::Stop };
    let parsed = rules.parse(line.as_bytes(), 0, Context::first(origin));
    parsed.outcome.map_err(|it| it.reason)?;
    let Contents { table, .. } = parsed.contents;
    let table = Table { bytes: table.below.into_values().next().unwrap_or(table.apex) };
    let run = table.sorted_runs().pop().ok_or(Reason::Type(rtype))?;
    let row = table.rows(&run).next().ok_or(Reason::Type(rtype))?;
    Ok(Record { name: lower_case(name), rtype, ttl: row.ttl, rdata: row.rdata.to_vec().into() })
}

/// The canonical wire form of a record's `data`, which is read as by [`typed_record`] and not judged.
pub fn record_data(rtype: Rtype, data: &str) -> Result<Vec<u8>, Reason> {
    if data.contains(['\n', '\r']) {
        return Err(Reason::syntax("a record's data must be on one line"));
    }
    let (mut entries, root) = (Entries::new(data.as_bytes(), 0), FileName::root_vec());
    let entry = entries.next().map_err(|fault| fault.reason)?;
    let entry = entry.ok_or_else(|| Reason::syntax("there is no data"))?;
    let (mut tokens, mut wire) = (Tokens::new(entry, &root), Vec::new());
    tokens.allow_all_spellings(rtype);
    let Ok(()) = rdata::scan(rtype, &mut tokens)?.compose_canonical_rdata(&mut wire);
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
    #[error("cannot use a scratch file: {0}")]
    Scratch(io::Error),
    #[error("{0}")]
    Syntax(String),
    #[error("{what} is larger than the {max_bytes} bytes allowed")]
    Oversized { what: &'static str, max_bytes: usize },
    #[error(transparent)]
    TooLarge(#[from] TooLarge),
    #[error(transparent)]
    Unloadable(#[from] Unloadable),
    #[error(transparent)]
    Incomplete(#[from] Incomplete),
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

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Reason::Scratch(error).at(1)
    }
}

impl Fault {
    fn keep_if_first(self, first: &mut Option<Fault>) {
        *first = first.take().into_iter().chain([self]).min_by_key(|fault| fault.line);
    }
}

/// A name of the zone, from its wire form.
fn shown(name: &[u8]) -> String {
    domain::base::Name::from_slice(name).expect("a leaf holds names").fmt_with_dot().to_string()
}

impl Reason {
    fn syntax(why: &str) -> Reason {
        Reason::Syntax(why.into())
    }

    fn at(self, line: u64) -> Fault {
        Fault { line, reason: self }
    }
}
