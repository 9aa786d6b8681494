//! Writes a sealed version as a standard zone file (RFC 1035 section 5).
//!
//! One record a line, with absolute names. The apex comes first, then the other names in the
//! order of the NSEC3 chain. Common types are written in their own notation, and the rest in the
//! generic one of RFC 3597, which every reader must accept. Comment lines, the
//! [`frame`](crate::frame), let the import tell whether a copy is whole, and of which version.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Write as _};
use std::io::{self, Write};
use std::net::{Ipv4Addr, Ipv6Addr};
use std::time::{Duration, UNIX_EPOCH};

use base64::display::Base64Display;
use base64::prelude::BASE64_STANDARD;
use domain::base::iana::Rtype;
use rayon::prelude::*;

use crate::frame::{OPENING, Sum, VERSION, Version};
use crate::marks::{Marked, NO_OWNER, RECORD_SEPARATOR};
use crate::trie::Prefix;
use crate::undelegated::{self, Undelegated};
use crate::{Leaf, Owner, Record, Records, Snapshot, nsec3};

/// How many leaves one thread writes out at a time, and how many such pieces wait at most.
pub(crate) const PIECE_LEAVES: usize = 1024;
const BATCH_PIECES: usize = 64;

/// Writes the signed zone, with its NSEC3 chain and its seal. `out` needs no buffer.
pub fn export(snapshot: &Snapshot, out: impl Write) -> io::Result<()> {
    export_with_progress(snapshot, out, |_| {})
}

/// The same, and tells `progress` which fraction it has written.
pub fn export_with_progress(
    snapshot: &Snapshot,
    out: impl Write,
    mut progress: impl FnMut(f64),
) -> io::Result<()> {
    let (records, trie) = (records_of(snapshot)?, snapshot.trie());
    let apex_key = nsec3::hash(snapshot.origin().as_slice());
    let apex = records.of_leaf(trie.get(&apex_key).expect("it has the SOA"));
    let parts = trie.parts(PIECE_LEAVES);
    let of_part = |part: &Prefix| {
        let others = trie.scan(*part).filter(|(key, _)| *key != apex_key);
        Vec::from_iter(others.flat_map(|(_, value)| records.of_leaf(&value)))
    };
    let progress = |done| progress(done as f64 / parts.len() as f64);
    write_file(snapshot, apex, parts.iter().copied(), of_part, out, progress)
}

pub(crate) fn records_of(snapshot: &Snapshot) -> io::Result<Records<'_>> {
    let no_soa = || io::Error::new(io::ErrorKind::InvalidData, "the zone has no SOA at its origin");
    Records::new(snapshot).ok_or_else(no_soa)
}

fn opening_lines(snapshot: &Snapshot) -> String {
    let version = Version::new(&snapshot.seal().claim, snapshot.key());
    let stamp = snapshot.stamp.map(|it| it.line_in_export(&version.root) + "\n");
    format!("{OPENING}\n{VERSION} {version}\n{}", stamp.unwrap_or_default())
}

/// Writes the `apex`, which begins with the SOA, and the `records` of each of the other pieces. Tells
/// `progress` how many of those are done.
pub(crate) fn write_file<T: Sync>(
    snapshot: &Snapshot,
    apex: Vec<Record>,
    others: impl Iterator<Item = T>,
    records: impl Fn(&T) -> Vec<Record> + Sync,
    mut out: impl Write,
    mut progress: impl FnMut(usize),
) -> io::Result<()> {
    // The first line is the SOA, where scripts look for the serial. By itself it is no zone.
    let ((apex_text, mut total), mut done) = (lines(apex.into_iter())?, 0);
    out.write_all(
        apex_text.replacen('\n', &format!("\n{}", opening_lines(snapshot)), 1).as_bytes(),
    )?;
    in_pieces(
        others,
        |piece| lines(records(piece).into_iter()),
        |lines| {
            let (text, sum) = lines?;
            total += sum;
            done += 1;
            progress(done);
            out.write_all(text.as_bytes())
        },
    )?;
    writeln!(out, "{}", total.closing_line())?;
    out.flush()
}

/// Has all cores `make` something of each of the `pieces`, and gives the results to `take` in order.
pub(crate) fn in_pieces<T: Sync, U: Send>(
    pieces: impl Iterator<Item = T>,
    make: impl Fn(&T) -> U + Sync,
    mut take: impl FnMut(U) -> io::Result<()>,
) -> io::Result<()> {
    let mut pieces = pieces.peekable();
    while pieces.peek().is_some() {
        let batch = Vec::from_iter(pieces.by_ref().take(BATCH_PIECES));
        let results: Vec<U> = batch.par_iter().map(&make).collect();
        results.into_iter().try_for_each(&mut take)?;
    }
    Ok(())
}

fn lines(records: impl Iterator<Item = Record>) -> io::Result<(String, Sum)> {
    summed(records, |text, record| line(text, &record))
}

/// The `line` of each of the `items`, and their sum.
fn summed<T>(
    items: impl Iterator<Item = T>,
    mut line: impl FnMut(&mut String, T) -> fmt::Result,
) -> io::Result<(String, Sum)> {
    let (mut text, mut sum) = (String::new(), Sum::default());
    for item in items {
        let start = text.len();
        line(&mut text, item).map_err(io::Error::other)?;
        sum += Sum::of_line(&text.as_bytes()[start..]);
    }
    Ok((text, sum))
}

/// Writes a line of `name registrar` for each delegation and each of the `undelegated` names, with
/// what `name_of` calls its owner, and with its [marks](crate::marks).
pub fn export_owners<'a>(
    snapshot: &Snapshot,
    undelegated: &[Undelegated],
    marked: &[Marked],
    name_of: impl Fn(Owner) -> &'a str + Sync,
    mut out: impl Write,
) -> io::Result<()> {
    let (trie, mut total) = (snapshot.trie(), Sum::default());
    out.write_all(opening_lines(snapshot).as_bytes())?;
    let mut write = |lines: io::Result<(String, Sum)>| {
        let (text, sum) = lines?;
        total += sum;
        out.write_all(text.as_bytes())
    };
    let mut marked = BTreeMap::from_iter(marked.iter().map(|it| (it.name.as_slice(), it)));
    let cut = |text: &mut String, leaf: Cow<[u8]>| {
        let leaf = Leaf::new(&leaf);
        owners_line(text, leaf.name(), &[name_of(leaf.owner())], marked.get(leaf.name()).copied())
    };
    let cuts = |part: &Prefix| {
        let leaves = trie.scan(*part).map(|(_, leaf)| leaf);
        summed(leaves.filter(|leaf| Leaf::new(leaf).is_delegation()), cut)
    };
    in_pieces(trie.parts(PIECE_LEAVES).into_iter(), cuts, &mut write)?;
    let is_cut =
        |name| trie.read(&nsec3::hash(name)).is_some_and(|it| Leaf::new(&it).is_delegation());
    marked.retain(|name, _| !is_cut(name));
    for piece in undelegated.chunks(PIECE_LEAVES) {
        write(summed(piece.iter(), |text, Undelegated { name, owner, .. }| {
            let (words, marked) =
                ([name_of(*owner), undelegated::KEYWORD], marked.remove(name.as_slice()));
            let is_plain =
                *owner == Owner::REGISTRY || marked.is_some_and(|it| it.marks.holds.any());
            owners_line(text, name.as_slice(), if is_plain { &words[..1] } else { &words }, marked)
        }))?;
    }
    write(summed(marked.into_iter(), |text, (name, it)| {
        owners_line(text, name, &[NO_OWNER], Some(it))
    }))?;
    writeln!(out, "{}", total.closing_line())?;
    out.flush()
}

fn owners_line(
    out: &mut String,
    mut name: &[u8],
    words: &[&str],
    marked: Option<&Marked>,
) -> fmt::Result {
    write_name(out, &mut name)?;
    out.extend(words.iter().flat_map(|word| [" ", word]));
    if let Some(Marked { marks, records, .. }) = marked {
        write!(out, "{marks}")?;
        for record in records {
            write!(out, " {RECORD_SEPARATOR} ")?;
            write_name(out, &mut record.name.as_slice())?;
            write!(out, " {} {} {}", record.ttl, record.rtype, rdata_text(record))?;
        }
    }
    out.write_char('\n')
}

/// A name in wire form as [`export`] writes it, with no byte that is special in a zone file or an owners file.
pub(crate) fn name_text(mut name: &[u8]) -> String {
    let mut text = String::new();
    write_name(&mut text, &mut name).expect("it is a whole name");
    text
}

/// The record's data as [`export`] writes it, with every name in full.
pub fn rdata_text(record: &Record) -> String {
    let mut text = String::new();
    write_any_rdata(&mut text, record).expect("a string takes any input");
    text.trim_end().into()
}

fn line(out: &mut String, record: &Record) -> fmt::Result {
    let Record { ref name, rtype, ttl, .. } = *record;
    write_name(out, &mut name.as_slice())?;
    write!(out, "\t{ttl}\tIN\t{}\t", Mnemonic(rtype))?;
    write_any_rdata(out, record)?;
    out.truncate(out.trim_end().len());
    out.write_char('\n')
}

fn write_any_rdata(out: &mut String, Record { rtype, rdata, .. }: &Record) -> fmt::Result {
    let start = out.len();
    if write_rdata(out, *rtype, rdata).is_err() {
        out.truncate(start);
        write!(out, "\\# {} {}", rdata.len(), hex::encode_upper(rdata))?;
    }
    Ok(())
}

/// A type by name only if every reader knows that name.
struct Mnemonic(Rtype);

impl Display for Mnemonic {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match fields(self.0) {
            Some(_) => self.0.fmt(f),
            None => write!(f, "TYPE{}", self.0.to_int()),
        }
    }
}

/// One field of an rdata. Those from `Strings` on take all that is left.
#[derive(Clone, Copy)]
enum Field {
    U8,
    U16,
    U32,
    Ipv4,
    Ipv6,
    Domain,
    Type,
    Time,
    NoSalt,
    NextHash,
    Strings,
    Hex,
    Base64,
    Bitmap,
}

fn fields(rtype: Rtype) -> Option<&'static [Field]> {
    use Field::*;
    Some(match rtype {
        Rtype::A => &[Ipv4],
        Rtype::AAAA => &[Ipv6],
        Rtype::NS | Rtype::PTR => &[Domain],
        Rtype::SOA => &[Domain, Domain, U32, U32, U32, U32, U32],
        Rtype::MX => &[U16, Domain],
        Rtype::TXT | Rtype::HINFO => &[Strings],
        Rtype::SRV => &[U16, U16, U16, Domain],
        Rtype::SSHFP => &[U8, U8, Hex],
        Rtype::TLSA => &[U8, U8, U8, Hex],
        Rtype::DS | Rtype::CDS => &[U16, U8, U8, Hex],
        Rtype::DNSKEY | Rtype::CDNSKEY => &[U16, U8, U8, Base64],
        Rtype::RRSIG => &[Type, U8, U8, U32, Time, Time, U16, Domain, Base64],
        Rtype::NSEC3 => &[U8, U8, U16, NoSalt, NextHash, Bitmap],
        Rtype::NSEC3PARAM => &[U8, U8, U16, NoSalt],
        _ => return None,
    })
}

/// Fails if the rdata has no notation here but the generic one.
fn write_rdata(out: &mut String, rtype: Rtype, mut rdata: &[u8]) -> fmt::Result {
    for field in fields(rtype).ok_or(fmt::Error)? {
        write_field(out, *field, &mut rdata)?;
        out.push(' ');
    }
    if rdata.is_empty() { Ok(()) } else { Err(fmt::Error) }
}

fn write_field(out: &mut String, field: Field, rest: &mut &[u8]) -> fmt::Result {
    match field {
        Field::U8 => write!(out, "{}", u8::from_be_bytes(take(rest)?)),
        Field::U16 => write!(out, "{}", u16::from_be_bytes(take(rest)?)),
        Field::U32 => write!(out, "{}", u32::from_be_bytes(take(rest)?)),
        Field::Ipv4 => write!(out, "{}", Ipv4Addr::from(take::<4>(rest)?)),
        Field::Ipv6 => write!(out, "{}", Ipv6Addr::from(take::<16>(rest)?)),
        Field::Domain => write_name(out, rest),
        Field::Type => write!(out, "{}", Mnemonic(u16::from_be_bytes(take(rest)?).into())),
        Field::Time => {
            let time = UNIX_EPOCH + Duration::from_secs(u32::from_be_bytes(take(rest)?).into());
            let text = humantime::format_rfc3339_seconds(time).to_string();
            text.chars().filter(char::is_ascii_digit).try_for_each(|digit| out.write_char(digit))
        }
        Field::NoSalt if take(rest)? == [0] => out.write_char('-'),
        Field::NextHash => {
            let hash = take_counted(rest)?.try_into().map_err(|_| fmt::Error)?;
            nsec3::label(hash)[1..].iter().try_for_each(|&digit| out.write_char(digit.into()))
        }
        Field::Strings => write_strings(out, rest),
        Field::Hex if !rest.is_empty() => out.write_str(&hex::encode_upper(std::mem::take(rest))),
        Field::Base64 => {
            write!(out, "{}", Base64Display::new(std::mem::take(rest), &BASE64_STANDARD))
        }
        Field::Bitmap => write_bitmap(out, rest),
        Field::NoSalt | Field::Hex => Err(fmt::Error),
    }
}

fn write_name(out: &mut String, rest: &mut &[u8]) -> fmt::Result {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_/".contains(&byte);
    let mut label = take_counted(rest)?;
    loop {
        write_escaped(out, label, is_plain)?;
        out.push('.');
        if !label.is_empty() {
            label = take_counted(rest)?;
        }
        if label.is_empty() {
            return Ok(());
        }
    }
}

fn write_strings(out: &mut String, rest: &mut &[u8]) -> fmt::Result {
    let is_plain = |byte: u8| matches!(byte, b' '..=b'~') && !b"\"\\".contains(&byte);
    while !rest.is_empty() {
        out.push('"');
        write_escaped(out, take_counted(rest)?, is_plain)?;
        out.push_str("\" ");
    }
    Ok(())
}

fn write_escaped(out: &mut String, bytes: &[u8], is_plain: impl Fn(u8) -> bool) -> fmt::Result {
    bytes.iter().try_for_each(|&byte| match is_plain(byte) {
        true => out.write_char(byte.into()),
        false => write!(out, "\\{byte:03}"),
    })
}

/// RFC 5155 section 3.2.1.
fn write_bitmap(out: &mut String, rest: &mut &[u8]) -> fmt::Result {
    while let Ok([window]) = take(rest) {
        let bits = take_counted(rest)?;
        for low in (0..bits.len() * 8).filter(|low| bits[low / 8] & (0x80 >> (low % 8)) != 0) {
            write!(out, "{} ", Mnemonic(u16::from_be_bytes([window, low as u8]).into()))?;
        }
    }
    Ok(())
}

fn take<const N: usize>(rest: &mut &[u8]) -> Result<[u8; N], fmt::Error> {
    rest.split_off(..N).and_then(|bytes| bytes.try_into().ok()).ok_or(fmt::Error)
}

/// A length byte and that many bytes.
fn take_counted<'a>(rest: &mut &'a [u8]) -> Result<&'a [u8], fmt::Error> {
    let [len] = take(rest)?;
    rest.split_off(..usize::from(len)).ok_or(fmt::Error)
}
