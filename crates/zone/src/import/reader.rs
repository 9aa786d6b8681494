//! Reads a zone file's directives and records, and judges each record by itself: keep it, drop
//! it as a leftover of an earlier signing, or stop the import.

use std::collections::BTreeMap;
use std::str::FromStr;

use domain::base::iana::{Class, Rtype};
use domain::base::name::ToName;
use domain::base::scan::Scanner;

use super::chain::Chain;
use super::entry::{Entries, Entry};
use super::scan::{FileName, Tokens};
use super::signatures::Signatures;
use super::table::{Row, Tables};
use super::{Fault, OnUnusable, Reason, Unusable, rdata, swallowed};
use crate::names::labels;
use crate::seal::SEAL_LABEL;
use crate::{Name, loadable, names};

/// Where BIND keeps the state of its signing.
const SIGNING_STATE: Rtype = Rtype::from_int(65534);

/// What a file holds, or a piece of one.
#[derive(Default)]
pub(super) struct Contents {
    pub table: Tables,
    /// Not kept up for a file whose frame will tell whether it is whole.
    pub chain: Chain,
    pub dropped: BTreeMap<Rtype, u64>,
    /// The first record that other servers would not load.
    pub unloadable: Option<Fault>,
    /// The first entry that has taken in another.
    pub swallowed: Option<Fault>,
    /// The line of each NS record at the apex, by its data.
    pub server_lines: BTreeMap<Vec<u8>, u64>,
    pub signatures: Signatures,
    pub unusable: Vec<Unusable>,
    /// Where the last entry starts.
    pub last_line: u64,
}

/// Whether an algorithm may be given by name, and any SVCB key by number.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Mnemonics {
    Read,
    Refuse,
}

impl Contents {
    /// Adds what the next piece holds, but for its tables below the apex.
    pub fn append(&mut self, later: Self) {
        self.table.apex.extend(later.table.apex);
        self.table.last_owner = later.table.last_owner.or(self.table.last_owner.take());
        self.chain.append(later.chain);
        for (rtype, count) in later.dropped {
            *self.dropped.entry(rtype).or_default() += count;
        }
        self.unloadable = self.unloadable.take().or(later.unloadable);
        self.swallowed = self.swallowed.take().or(later.swallowed);
        self.server_lines.extend(later.server_lines);
        self.signatures.append(later.signatures);
        self.unusable.extend(later.unusable);
        self.last_line = self.last_line.max(later.last_line);
    }
}

/// How a file is to be read.
#[derive(Clone, Copy)]
pub(super) struct Rules<'a> {
    pub apex: &'a Name,
    pub mnemonics: Mnemonics,
    pub on_unusable: OnUnusable,
}

/// What earlier lines mean for later ones.
#[derive(Clone)]
pub(super) struct Context {
    origin: FileName,
    /// The labels of the last owner name that lie below the apex, in lower case and wire form.
    owner: Option<Vec<u8>>,
    default_ttl: Option<u32>,
    last_ttl: Option<u32>,
    is_export: bool,
}

/// The result of parsing some lines, up to the first fault.
pub(super) struct Parsed {
    pub contents: Contents,
    pub outcome: Result<(), Fault>,
    /// As it is after them.
    pub context: Context,
    pub records: Vec<Seen>,
    /// These two are as in [`Entries`].
    pub lines_read: u64,
    pub unclosed_line: Option<u64>,
    /// Its first record states its TTL, so that of any earlier one does not matter.
    starts_with_ttl: bool,
}

/// What a file's frame wants to know of a record.
pub(super) struct Seen {
    pub last_line: u64,
    pub is_soa: bool,
    pub is_at_apex: bool,
}

impl Rules<'_> {
    /// Parses `text`, which follows so many lines of its file.
    pub fn parse(self, text: &[u8], lines_before: u64, context: Context) -> Parsed {
        let (contents, records, rdata) = Default::default();
        let mut reader = Reader {
            rules: self,
            context,
            rdata,
            last_type: None,
            starts_with_ttl: false,
            records,
            contents,
        };
        let mut entries = Entries::new(text, lines_before);
        let outcome = reader.entries(&mut entries);
        let Reader { mut context, starts_with_ttl, records, contents, .. } = reader;
        let Entries { lines_read, unclosed_line, entry, .. } = entries;
        context.is_export |= entry.is_in_export;
        Parsed { contents, outcome, context, records, lines_read, unclosed_line, starts_with_ttl }
    }
}

impl Parsed {
    /// Whether what was parsed under `guess` would be the same under `truth`. A guess has no owner,
    /// so text that needs one has a fault.
    pub fn holds(&self, guess: &Context, truth: &Context) -> bool {
        let needs_last_ttl = truth.default_ttl.is_none() && !self.starts_with_ttl;
        self.outcome.is_ok()
            && guess.origin.as_slice() == truth.origin.as_slice()
            && (guess.default_ttl, guess.is_export) == (truth.default_ttl, truth.is_export)
            && (!needs_last_ttl || guess.last_ttl == truth.last_ttl)
    }
}

impl Context {
    /// That of a file's first line.
    pub fn first(apex: &Name) -> Self {
        let origin = apex.to_vec();
        Self { origin, owner: None, default_ttl: None, last_ttl: None, is_export: false }
    }

    /// A guess, from what directives set in this one and from all else in an `earlier` one.
    pub fn completed_by(&self, &Self { last_ttl, is_export, .. }: &Self) -> Self {
        Self { owner: None, last_ttl, is_export, ..self.clone() }
    }

    /// Takes the context that the next piece has ended with.
    pub fn go_on_to(&mut self, later: Self) {
        *self = Self { owner: later.owner.or(self.owner.take()), ..later };
    }

    /// Obeys whatever looks like a directive in `text`.
    pub fn follow_directives(&mut self, text: &[u8]) {
        for at in memchr::memchr_iter(b'$', text).filter(|at| *at == 0 || text[at - 1] == b'\n') {
            if let Ok(Some(entry)) = Entries::new(&text[at..], 0).next() {
                let _found_again_by_the_reader = self.directive(entry);
            }
        }
    }

    fn directive(&mut self, entry: &Entry) -> Result<(), Reason> {
        let origin = self.origin.clone();
        let mut tokens = Tokens::new(entry, &origin);
        let directive = tokens.take()?;
        match directive.text.to_ascii_uppercase().as_slice() {
            b"$ORIGIN" => self.origin = tokens.scan_name()?,
            b"$TTL" => self.default_ttl = Some(tokens.scan_seconds()?),
            b"$INCLUDE" => return Err(Reason::Directive("$INCLUDE")),
            b"$GENERATE" => return Err(Reason::Directive("$GENERATE")),
            _ => return Err(directive.invalid("is not a directive")),
        }
        tokens.expect_end()
    }
}

struct Reader<'a> {
    rules: Rules<'a>,
    context: Context,
    rdata: Vec<u8>,
    /// That of the last entry, if it was a record.
    last_type: Option<Rtype>,
    starts_with_ttl: bool,
    records: Vec<Seen>,
    contents: Contents,
}

impl Reader<'_> {
    fn entries(&mut self, entries: &mut Entries) -> Result<(), Fault> {
        while let Some(entry) = entries.next()? {
            self.context.is_export |= entry.is_in_export;
            let is_directive = entry.token(0).is_some_and(|token| token.text.starts_with(b"$"));
            match is_directive && !entry.indented {
                true => self.context.directive(entry),
                false if is_tsig(entry) => {
                    swallowed::check(Rtype::TSIG, &Tokens::new(entry, &self.context.origin))
                }
                false => self.record(entry),
            }
            .map_err(|reason| reason.at(entry.line))?;
            self.contents.last_line = entry.line;
            if let Some(rtype) = self.last_type.take() {
                let is_at_apex = self.context.owner.as_ref().is_some_and(Vec::is_empty);
                let (last_line, is_soa) = (entries.lines_read, rtype == Rtype::SOA);
                self.records.push(Seen { last_line, is_soa, is_at_apex });
            }
        }
        Ok(())
    }

    fn record(&mut self, entry: &Entry) -> Result<(), Reason> {
        let (Rules { apex, mnemonics, on_unusable }, context) = (self.rules, &mut self.context);
        let mut tokens = Tokens::new(entry, &context.origin);
        if !entry.indented {
            context.owner = Some(below_apex(tokens.scan_name()?, apex)?);
        }
        let Some(owner) = &context.owner else {
            return Err(Reason::syntax("the first record is indented, and so has no name"));
        };
        let (ttl, rtype) = ttl_and_type(&mut tokens)?;
        (context.last_ttl, self.last_type) = (ttl.or(context.last_ttl), Some(rtype));
        self.starts_with_ttl |= self.records.is_empty() && ttl.is_some();
        let (contents, line) = (&mut self.contents, entry.line);
        if let Err(reason) = swallowed::check(rtype, &tokens) {
            contents.swallowed.get_or_insert(reason.at(line));
        }
        if is_leftover(owner, rtype) {
            *contents.dropped.entry(rtype).or_default() += 1;
            contents.signatures.take(line, owner, apex, rtype, tokens.clone());
            if !context.is_export {
                contents.chain.take(&[owner, apex.as_slice()].concat(), rtype, &mut tokens, line);
            }
            return Ok(());
        }
        // Rule: only an entry that can be read to its end is passed over. Any other may hold further records.
        let is_lenient = on_unusable == OnUnusable::List;
        let unusable = |reason| {
            let name = Name::from_octets([owner, apex.as_slice()].concat().into());
            Unusable { name: name.expect("it was read as a name"), line, reason }
        };
        match check_supported(owner, rtype).and_then(|()| Ok(names::check(owner, apex.len())?)) {
            Err(reason) if is_lenient => {
                tokens.allow_all_spellings(rtype);
                rdata::scan(rtype, &mut tokens)?;
                contents.unusable.push(unusable(reason));
                return Ok(());
            }
            verdict => verdict?,
        }
        if mnemonics == Mnemonics::Read {
            tokens.allow_all_spellings(rtype);
        }
        self.rdata.clear();
        match rdata::read(rtype, &mut tokens, &mut self.rdata) {
            // Registrants type these. The data is there once it has been read.
            Err(reason) if is_lenient && rtype == Rtype::DS && !self.rdata.is_empty() => {
                contents.unusable.push(unusable(reason));
                return Ok(());
            }
            verdict => verdict?,
        }
        if rtype == Rtype::SOA && context.last_ttl.or(context.default_ttl).is_none() {
            // Files older than $TTL (RFC 2308 section 4) rely on the SOA's last field.
            context.last_ttl = self.rdata.last_chunk().copied().map(u32::from_be_bytes);
        }
        let ttl = ttl.or(context.default_ttl).or(context.last_ttl).ok_or(Reason::NoTtl)?;
        if let Err(why) = loadable::check_data(rtype, &self.rdata) {
            match is_lenient && !context.is_export {
                true => contents.unusable.push(unusable(why.into())),
                false => _ = contents.unloadable.get_or_insert(Reason::from(why).at(line)),
            }
        }
        if rtype == Rtype::NS && owner.is_empty() {
            contents.server_lines.insert(self.rdata.clone(), line);
        }
        contents.chain.take_kept_record();
        contents.table.push(owner, Row { line, rtype, ttl, rdata: &self.rdata });
        Ok(())
    }
}

/// dig prints the TSIG of each message of a transfer among the zone's records.
fn is_tsig(entry: &Entry) -> bool {
    let is = |at, word: &[u8]| entry.token(at).is_some_and(|it| it.text.eq_ignore_ascii_case(word));
    is(2, b"ANY") && is(3, b"TSIG")
}

fn below_apex(name: FileName, apex: &Name) -> Result<Vec<u8>, Reason> {
    if !name.ends_with(apex) {
        let (name, apex) = (name.fmt_with_dot().to_string(), apex.fmt_with_dot().to_string());
        return Err(Reason::OutOfZone { name, apex });
    }
    let mut labels = name.into_octets();
    labels.truncate(labels.len() - apex.len());
    labels.make_ascii_lowercase();
    Ok(labels)
}

/// The TTL and the class are optional, and come in either order before the type.
fn ttl_and_type(tokens: &mut Tokens) -> Result<(Option<u32>, Rtype), Reason> {
    let (mut ttl, mut has_class) = (None, false);
    loop {
        let first_byte = tokens.peek().and_then(|token| token.text.first());
        if ttl.is_none() && first_byte.is_some_and(u8::is_ascii_digit) {
            ttl = Some(tokens.scan_seconds()?);
            continue;
        }
        let token = tokens.take()?;
        let word = str::from_utf8(token.text).ok().filter(|word| word.is_ascii());
        let word = word.unwrap_or_default();
        match Class::from_str(word) {
            Ok(Class::IN) if !has_class => has_class = true,
            Ok(class) if !has_class => return Err(Reason::Class(class)),
            _ => {
                let rtype = Rtype::from_str(word);
                return Ok((ttl, rtype.map_err(|_| token.invalid("is not a record type"))?));
            }
        }
    }
}

/// What an earlier signer added, or what speaks of its keys and would now be false.
fn is_leftover(owner: &[u8], rtype: Rtype) -> bool {
    match rtype {
        Rtype::RRSIG | Rtype::NSEC | Rtype::NSEC3 => true,
        Rtype::DNSKEY | Rtype::NSEC3PARAM => owner.is_empty(),
        Rtype::CDS | Rtype::CDNSKEY | Rtype::ZONEMD | SIGNING_STATE => owner.is_empty(),
        Rtype::TXT => owner == SEAL_LABEL,
        _ => false,
    }
}

fn check_supported(owner: &[u8], rtype: Rtype) -> Result<(), Reason> {
    if labels(owner).any(|label| label == b"\x01*") {
        return Err(Reason::Wildcard);
    }
    if labels(owner).last() == Some(SEAL_LABEL) {
        return Err(Reason::SealName);
    }
    match rtype {
        Rtype::SOA if !owner.is_empty() => Err(Reason::SoaBelowApex),
        Rtype::DS if owner.is_empty() => Err(Reason::DsAtApex),
        // Aliases would need their own rules for answers.
        Rtype::CNAME | Rtype::DNAME => Err(Reason::Type(rtype)),
        // Obsolete or rare, with names inside that validators put in lower case and we cannot find.
        Rtype::AFSDB | Rtype::RT | Rtype::SIG | Rtype::PX | Rtype::NXT | Rtype::KX | Rtype::A6 => {
            Err(Reason::Type(rtype))
        }
        // Obsolete, and validators disagree on its canonical form.
        Rtype::NSAPPTR => Err(Reason::Type(rtype)),
        // Means nothing below the apex (RFC 8976 section 2.1).
        Rtype::ZONEMD => Err(Reason::Type(rtype)),
        // Below the apex no signer has added them, and they would pass for a zone's.
        Rtype::DNSKEY | Rtype::NSEC3PARAM => Err(Reason::Type(rtype)),
        // Not zone data (RFC 1035 section 3.3.4, RFC 6895 section 3.1).
        Rtype::MD | Rtype::MF | Rtype::OPT => Err(Reason::Type(rtype)),
        _ if matches!(rtype.to_int(), 0 | 128..=255) => Err(Reason::Type(rtype)),
        _ => Ok(()),
    }
}
