//! The hash of the whole zone, taken from a proof as `docs/proofs.md` describes.
//!
//! A seal's root also covers the books, which change without a new serial.

use anyhow::{Context, Result, bail, ensure};

use super::dnssec::{ED25519, key_tag};
use super::{Name, RRSIG, Reader, Record, TXT};

pub const OPTION: u16 = 65207;
/// A proof, at any height.
pub const ASK: [u8; 9] = [0; 9];

pub struct Proof {
    pub serial: u32,
    /// How many versions have changed the zone since the serial last ticked.
    pub pending: u32,
    pub zone_hash: [u8; 32],
    /// The TXT and its RRSIG, not yet validated.
    pub seal: [Record; 2],
}

fn array<const N: usize>(reader: &mut Reader) -> Result<[u8; N]> {
    Ok(reader.take(N)?.try_into()?)
}

fn number(reader: &mut Reader) -> Result<u32> {
    array(reader).map(u32::from_le_bytes)
}

fn list<'a>(reader: &mut Reader<'a>, item_bytes: usize) -> Result<&'a [u8]> {
    let count = number(reader)? as usize;
    reader.take(count * item_bytes)
}

pub fn parse(body: &[u8], origin: &Name, dnskey: &[u8]) -> Result<Proof> {
    let reader = &mut Reader::new(body);
    ensure!(reader.take(1)? == [0], "not a proof");
    let (height, serial) = (u64::from_le_bytes(array(reader)?), number(reader)?);
    let time_ms = u64::from_le_bytes(array(reader)?);
    let (roster, root) = (reader.take(32)?, reader.take(32)?);
    let ([kind], inception, expiry) = (array(reader)?, number(reader)?, number(reader)?);
    let between_ticks = match kind {
        1 | 5 => None,
        2 | 6 => Some((number(reader)?, u64::from_le_bytes(array(reader)?))),
        _ => bail!("the version is not whole"),
    };
    let (signature, books_root) = (reader.take(64)?, reader.take(32)?);
    list(reader, 32)?;
    ensure!(number(reader)? > 0, "a proof without leaves");
    let zone_hash = climb(reader)?;
    let both = [&zone_hash, books_root].concat();
    ensure!(blake3::derive_key("septet version root 1", &both) == root, "the path leads elsewhere");

    let form = if kind < 5 { 1 } else { 2 };
    let mut text = format!(
        "septet={form} height={height} serial={serial} time_ms={time_ms} roster={} root={} whole=true",
        hex::encode(roster),
        hex::encode(root)
    );
    text.extend(between_ticks.map(|(pending, since)| format!(" pending={pending} since={since}")));
    let txt = text.split(' ').flat_map(|it| [it.len() as u8].into_iter().chain(it.bytes()));
    let owner = origin.child("_seal");
    let mut rrsig = vec![0, TXT as u8, ED25519, owner.labels().count() as u8];
    rrsig.extend([0, expiry, inception].map(u32::to_be_bytes).as_flattened());
    rrsig.extend([&key_tag(dnskey).to_be_bytes(), &origin.0[..], signature].concat());
    let record = |rtype, data| Record { owner: owner.clone(), rtype, ttl: 0, data };
    let pending = between_ticks.map_or(0, |it| it.0);
    Ok(Proof {
        serial,
        pending,
        zone_hash,
        seal: [record(TXT, txt.collect()), record(RRSIG, rrsig)],
    })
}

/// That of a whole leaf, or of one that is redacted.
fn leaf_hash(key: &[u8], leaf: &[u8]) -> Result<blake3::Hash> {
    let Some(redacted) = leaf.strip_prefix(&[0x80]) else {
        return Ok(blake3::keyed_hash(b"septet trie format 1: leaf hash.", &[key, leaf].concat()));
    };
    let reader = &mut Reader::new(redacted);
    let nsec3 = list(reader, 1)?;
    let outline = match array(reader)? {
        [0] => array(reader)?,
        [1] => blake3::keyed_hash(b"septet trie format 2: an outline", list(reader, 1)?).into(),
        _ => bail!("a leaf in an unknown form"),
    };
    Ok(blake3::keyed_hash(b"septet trie format 2: leaf hash.", &[key, &outline, nsec3].concat()))
}

/// From one leaf to the top of the trie.
fn climb(reader: &mut Reader) -> Result<[u8; 32]> {
    let (key, leaf, path) = (reader.take(20)?, list(reader, 1)?, list(reader, 32)?);
    let mut hash = leaf_hash(key, leaf)?;
    for (depth, sibling) in path.chunks(32).enumerate().rev() {
        let on_the_left = key.get(depth / 8).context("a long path")? & (0x80 >> (depth % 8)) == 0;
        let own = &hash.as_bytes()[..];
        let pair = if on_the_left { [own, sibling] } else { [sibling, own] }.concat();
        hash = blake3::keyed_hash(b"septet trie format 1: inner hash", &pair);
    }
    Ok(hash.into())
}
