//! An export in canonical order, with a ZONEMD record (RFC 8976).
//!
//! The trie is in the order of the NSEC3 chain, so only an index of its leaves is sorted. The records
//! are then made twice, for the digest and for the text, and are never all in memory.
//!
//! The ZONEMD has no RRSIG, since no one outside the cluster can sign. `journal/zonemd.md` has more.

use std::io::{self, Write};

use bytes::BufMut;
use domain::base::iana::{Class, Rtype};
use rayon::prelude::*;
use sha2::{Digest, Sha384};

use crate::export::{PIECE_LEAVES, in_pieces, records_of, write_file};
use crate::names::labels;
use crate::trie::{Key, Prefix};
use crate::{Leaf, Record, Records, Snapshot, nsec3};

/// The scheme SIMPLE, and the hash SHA-384.
const SCHEME_AND_HASH: [u8; 2] = [1, 1];

type Entry = (Key, Box<[u8]>);

/// The records of a leaf stand in two places.
#[derive(Clone, Copy)]
enum Part<'a> {
    /// Those at its name, and the glue below it.
    Name(&'a [u8]),
    /// Its NSEC3 record.
    Link(&'a [u8]),
}

/// As [`export`](crate::export()), but sorted as in RFC 4034 section 6, and with the zone's digest.
/// Only the SOA is moved, to the top.
pub fn export_with_zonemd(
    snapshot: &Snapshot,
    out: impl Write,
    mut progress: impl FnMut(f64),
) -> io::Result<()> {
    // The index reads the leaves in no order, and several times each.
    let leaves = snapshot.trie().scan(Prefix::ALL).map(|(key, leaf)| (key, Box::from(&*leaf)));
    let leaves = Vec::from_iter(leaves);
    let (records, index) = (records_of(snapshot)?, by_name(snapshot, &leaves));
    let (sorted, count) = (|part: &Part| sorted(&records, *part), 2 * index.len());
    let (mut hash, mut done) = (Sha384::new(), 0);
    let wire = |parts: &Vec<Part>| (wire(parts.iter().flat_map(sorted)), parts.len());
    in_pieces(pieces(parts(snapshot, &leaves, &index)), wire, |(bytes, parts)| {
        hash.update(bytes);
        done += parts;
        progress(done as f64 / count as f64 / 2.0);
        Ok(())
    })?;

    let serial = crate::draft::soa_serial(&records.soa().rdata).to_be_bytes();
    let rdata = [&serial[..], &SCHEME_AND_HASH, &hash.finalize()].concat().into();
    let mut parts = parts(snapshot, &leaves, &index);
    let mut apex = sorted(&parts.next().expect("the apex is the first name"));
    apex.push(Record { rtype: Rtype::ZONEMD, rdata, ..records.soa().clone() });
    apex.sort_by_key(|record| (record.rtype != Rtype::SOA, record.rtype));
    let of_piece = |piece: &Vec<Part>| piece.iter().flat_map(sorted).collect();
    write_file(snapshot, apex, pieces(parts), of_piece, out, |done| {
        progress(0.5 + (done * PIECE_LEAVES).min(count) as f64 / count as f64 / 2.0)
    })
}

fn pieces<T>(mut items: impl Iterator<Item = T>) -> impl Iterator<Item = Vec<T>> {
    let next = move || Vec::from_iter(items.by_ref().take(PIECE_LEAVES));
    std::iter::repeat_with(next).take_while(|piece| !piece.is_empty())
}

/// A name's labels below the origin, from the top down. Such lists compare as names do.
fn path<'a>(leaf: &'a [u8], snapshot: &Snapshot) -> impl Iterator<Item = &'a [u8]> + use<'a> {
    let name = Leaf::new(leaf).name();
    let mut rest = &name[..name.len() - snapshot.origin().len()];
    std::iter::from_fn(move || {
        let top = labels(rest).last()?;
        rest = &rest[..rest.len() - top.len()];
        Some(&top[1..])
    })
}

/// All leaves in canonical order, each behind the first bytes of its path, which settle most comparisons.
fn by_name<'a>(snapshot: &Snapshot, leaves: &'a [Entry]) -> Vec<([u8; 8], &'a [u8])> {
    let mut index = Vec::with_capacity(snapshot.trie().len());
    index.extend(leaves.iter().map(|(_, leaf)| {
        let top = path(leaf, snapshot).next().unwrap_or_default();
        (std::array::from_fn(|at| top.get(at).copied().unwrap_or(0)), &leaf[..])
    }));
    index.par_sort_unstable_by(|a: &([u8; 8], _), b| {
        a.0.cmp(&b.0).then_with(|| path(a.1, snapshot).cmp(path(b.1, snapshot)))
    });
    index
}

/// Merges the names with the NSEC3 chain.
fn parts<'a>(
    snapshot: &'a Snapshot,
    leaves: &'a [Entry],
    index: &'a [([u8; 8], &'a [u8])],
) -> impl Iterator<Item = Part<'a>> {
    let links = leaves.iter().map(|(key, leaf)| (nsec3::label(key), &leaf[..]));
    let (mut names, mut links) = (index.iter().map(|it| it.1).peekable(), links.peekable());
    std::iter::from_fn(move || {
        let is_first = |leaf: &&[u8]| {
            links.peek().is_none_or(|(label, _)| path(leaf, snapshot).le([&label[1..]]))
        };
        names.next_if(is_first).map(Part::Name).or_else(|| Some(Part::Link(links.next()?.1)))
    })
}

fn sorted(records: &Records, part: Part) -> Vec<Record> {
    let mut all = match part {
        Part::Name(leaf) => records.at_name(leaf),
        Part::Link(leaf) => records.link(leaf),
    };
    all.sort_by(|a, b| (&a.name, a.rtype, &a.rdata).cmp(&(&b.name, b.rtype, &b.rdata)));
    all
}

/// RFC 8976 section 3.3.1.
fn wire(records: impl Iterator<Item = Record>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for Record { name, rtype, ttl, rdata } in records {
        bytes.put_slice(name.as_slice());
        bytes.put_u16(rtype.to_int());
        bytes.put_u16(Class::IN.to_int());
        bytes.put_u32(ttl);
        bytes.put_u16(rdata.len() as u16);
        bytes.put_slice(&rdata);
    }
    bytes
}
