//! Splits a delegation's leaf into what it has in common with many others, and what is its own.
//!
//! ```text
//! shape   = flags:1 children:4 parent bitmap signed count:1 (type:2 ttl:4 signed)*
//! signed  = 0x00 | 0x01 lifetime:4 | 0x02 lifetime:4 count:1 (algorithm:1 tag:2)*
//! servers = (count:1 host*)? (host type:2 ttl:4 length:1)*       its NS records, and its glue
//! host    = dropped:1 length:1 bytes
//! own     = label owner:varint fresh (fresh data?)* address*
//! fresh   = (expiration:4 bytes:64+)?                            the rest of a signature
//! data    = length:varint rdata*                                 of any type but NS
//! ```
//!
//! `parent`, `bitmap` and `label` are a length byte and so many bytes. A host is its `bytes`, and then
//! the host before it without the first `dropped` bytes. The leaf's own name comes before the first
//! server and the first glue, so `ns1` and `ns2` below the cut are the same servers for every name.
//!
//! Neither the leaf's key nor the next one is in any piece, since they are the hashes of names.

use std::ops::Range;

use bytes::BufMut;
use domain::base::Rtype;

use super::{Leaf, Signatures};
use crate::nsec3;
use crate::trie::Key;

/// A larger leaf is read where it lies. Most are hosters', and so are read for many referrals.
pub(crate) const MAX_PACKED_BYTES: usize = 1 << 10;
/// A name has at most so many bytes, so this drops all of one.
const ALL: u8 = u8::MAX;
const SIGNATURE_BYTES: usize = 64;

/// A leaf in three pieces.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Pieces<B> {
    pub shape: B,
    pub servers: B,
    pub own: B,
}

impl Pieces<Vec<u8>> {
    /// Takes the pieces of `value`, which may be any bytes. None if it is no delegation of
    /// the usual size, or if its link is not to `next`. The caller checks its [key](Pieces::key).
    pub fn split(&mut self, value: &[u8], next: &Key) -> Option<Pieces<&[u8]>> {
        let leaf = Leaf::checked(Some(value).filter(|it| it.len() <= MAX_PACKED_BYTES)?)?;
        let bitmap = leaf.link().strip_prefix(next).filter(|_| leaf.is_delegation())?;
        let (length, rest) = leaf.name().split_first()?;
        let (label, parent) = rest.split_at_checked(usize::from(*length))?;
        [&mut self.shape, &mut self.servers, &mut self.own].into_iter().for_each(Vec::clear);
        self.shape.put_u8(leaf.flags());
        self.shape.put_u32(leaf.children());
        put_short(&mut self.shape, parent)?;
        put_short(&mut self.shape, bitmap)?;
        put_short(&mut self.own, label)?;
        put_varint(&mut self.own, leaf.owner().0 as usize);
        self.put_signature(leaf.nsec3_signature());
        self.shape.put_u8(leaf.rrset_count().try_into().ok()?);
        for rrset in leaf.rrsets() {
            self.shape.put_u16(rrset.rtype.to_int());
            self.shape.put_u32(rrset.ttl);
            self.put_signature(rrset.signature());
            if rrset.rtype == Rtype::NS {
                self.servers.put_u8(rrset.rdatas().count().try_into().ok()?);
                let mut before = None;
                rrset.rdatas().try_for_each(|host| self.put_host(host, &mut before, &leaf))?;
            } else {
                put_varint(&mut self.own, rrset.encoded_rdatas().len());
                self.own.put_slice(rrset.encoded_rdatas());
            }
        }
        let mut before = None;
        for glue in leaf.glue() {
            self.put_host(glue.name, &mut before, &leaf)?;
            self.servers.put_u16(glue.rtype.to_int());
            self.servers.put_u32(glue.ttl);
            self.servers.put_u8(glue.rdata.len().try_into().ok()?);
            self.own.put_slice(glue.rdata);
        }
        Some(Pieces { shape: &self.shape, servers: &self.servers, own: &self.own })
    }

    fn put_signature(&mut self, signature: Option<Signatures<&[u8]>>) {
        let Some(signature) = signature else { return self.shape.put_u8(0) };
        let (encoded, validity) = (signature.encoded(), signature.validity());
        self.shape.put_u8(encoded[0]);
        self.shape.put_u32(validity.expiration.wrapping_sub(validity.inception));
        self.own.put_u32(validity.expiration);
        let mut rest = &encoded[9..];
        if rest.len() > SIGNATURE_BYTES {
            self.shape.extend(rest.split_off_first());
        }
        for entry in rest.chunks(3 + SIGNATURE_BYTES) {
            let (key, bytes) = entry.split_at(entry.len() - SIGNATURE_BYTES);
            self.shape.put_slice(key);
            self.own.put_slice(bytes);
        }
    }

    fn put_host<'a>(
        &mut self,
        host: &'a [u8],
        last: &mut Option<&'a [u8]>,
        leaf: &Leaf,
    ) -> Option<()> {
        u8::try_from(host.len()).ok()?;
        // To share less than all of the leaf's name would make equal servers differ from name to name.
        let (dropped, shared) = match last.replace(host) {
            None if host.ends_with(leaf.name()) => (0, leaf.name().len()),
            None => (ALL, 0),
            Some(last) => {
                let pairs = host.iter().rev().zip(last.iter().rev());
                let shared = pairs.take_while(|(a, b)| a == b).count();
                ((last.len() - shared) as u8, shared)
            }
        };
        self.servers.put_u8(dropped);
        put_short(&mut self.servers, &host[..host.len() - shared])
    }
}

impl Pieces<&[u8]> {
    /// The hash of the leaf's name. It reads only the `shape` and the start of `own`.
    #[inline]
    pub fn key(shape: &[u8], mut own: &[u8]) -> Option<Key> {
        let label = own.split_off(..1 + usize::from(*own.first()?))?;
        let parent = short(&mut shape.get(5..)?)?;
        u8::try_from(label.len() + parent.len()).ok()?;
        Some(nsec3::hash_joined(label, parent))
    }

    /// Whether `value`, which was joined from them, is a leaf with one NS set and no glue, whose first
    /// server lies outside its own name. What such a leaf has of its own has no bearing on the other two
    /// pieces. So if each of those has come out of a plain leaf, this one splits into them too.
    #[inline]
    pub fn is_plain(&self, value: &[u8]) -> bool {
        let ([1..=u8::MAX, ALL, hosts @ ..], Some(leaf)) = (self.servers, Leaf::checked(value))
        else {
            return false;
        };
        short(&mut { hosts }).is_some_and(|first| !first.ends_with(leaf.name()))
            && leaf.rrsets().filter(|it| it.rtype == Rtype::NS).count() == 1
            && leaf.encoded_glue().is_empty()
    }

    /// Writes the leaf to the start of `out`, if that has room, and gives its length. The pieces may be any
    /// bytes, so the result counts only if it splits into them.
    pub fn join(mut self, next: &Key, out: &mut [u8]) -> Option<usize> {
        let room = out.len().min(MAX_PACKED_BYTES);
        let out = &mut Writer { bytes: &mut out[..room], end: 0 };
        let [flags, children @ ..] = *array::<5>(&mut self.shape)?;
        let (parent, bitmap) = (short(&mut self.shape)?, short(&mut self.shape)?);
        let label = short(&mut self.own)?;
        out.put(&[flags])?;
        out.put(&u32::try_from(varint(&mut self.own)?).ok()?.to_be_bytes())?;
        out.put(&children)?;
        out.put(&[(1 + label.len() + parent.len()).try_into().ok()?, label.len() as u8])?;
        let name = out.end - 1..out.end + label.len() + parent.len();
        out.put(label)?;
        out.put(parent)?;
        out.put(&((next.len() + bitmap.len()) as u16).to_be_bytes())?;
        out.put(next)?;
        out.put(bitmap)?;
        self.join_signature(out)?;
        let [count] = *array(&mut self.shape)?;
        out.put(&[0, count])?;
        for _ in 0..count {
            let type_and_ttl = array::<6>(&mut self.shape)?;
            out.put(type_and_ttl)?;
            self.join_signature(out)?;
            out.put(&[0; 4])?;
            let start = out.end;
            if type_and_ttl[..2] == Rtype::NS.to_int().to_be_bytes() {
                let mut last = name.clone();
                for _ in 0..array::<1>(&mut self.servers)?[0] {
                    out.put(&[0])?;
                    self.join_host(&mut last, out)?;
                }
            } else {
                let length = varint(&mut self.own)?;
                out.put(self.own.split_off(..length)?)?;
            }
            out.bytes[start - 4..start].copy_from_slice(&((out.end - start) as u32).to_be_bytes());
        }
        let mut last = name;
        while !self.servers.is_empty() {
            self.join_host(&mut last, out)?;
            let [type_and_ttl @ .., length] = *array::<7>(&mut self.servers)?;
            out.put(&type_and_ttl)?;
            out.put(&[0, length])?;
            out.put(self.own.split_off(..usize::from(length))?)?;
        }
        self.own.is_empty().then_some(out.end)
    }

    #[inline(always)]
    fn join_signature(&mut self, out: &mut Writer) -> Option<()> {
        let [form] = *array(&mut self.shape)?;
        out.put(&[form])?;
        if form == 0 {
            return Some(());
        }
        let lifetime = u32::from_be_bytes(*array(&mut self.shape)?);
        let expiration = u32::from_be_bytes(*array(&mut self.own)?);
        out.put(&expiration.wrapping_sub(lifetime).to_be_bytes())?;
        out.put(&expiration.to_be_bytes())?;
        if form == 1 {
            return out.put(array::<SIGNATURE_BYTES>(&mut self.own)?);
        }
        let [count] = *array(&mut self.shape)?;
        out.put(&[count])?;
        for _ in 0..count {
            out.put(array::<3>(&mut self.shape)?)?;
            out.put(array::<SIGNATURE_BYTES>(&mut self.own)?)?;
        }
        Some(())
    }

    /// Appends a length byte and the next host. The `last` one lies in `out`.
    #[inline(always)]
    fn join_host(&mut self, last: &mut Range<usize>, out: &mut Writer) -> Option<()> {
        let ([dropped], front) = (*array(&mut self.servers)?, short(&mut self.servers)?);
        let shared = last.end.min(last.start + usize::from(dropped))..last.end;
        out.put(&[(front.len() + shared.len()).try_into().ok()?])?;
        last.start = out.end;
        out.put(front)?;
        out.repeat(shared)?;
        last.end = out.end;
        Some(())
    }
}

/// Unlike a vector, it stays in registers while a leaf is put together from its dozens of fields.
struct Writer<'a> {
    bytes: &'a mut [u8],
    end: usize,
}

impl Writer<'_> {
    #[inline(always)]
    fn put(&mut self, field: &[u8]) -> Option<()> {
        copy_short(self.bytes.get_mut(self.end..)?.get_mut(..field.len())?, field);
        self.end += field.len();
        Some(())
    }

    /// Appends a part of what it has.
    #[inline(always)]
    fn repeat(&mut self, part: Range<usize>) -> Option<()> {
        let (written, rest) = self.bytes.split_at_mut_checked(self.end)?;
        copy_short(rest.get_mut(..part.len())?, written.get(part.clone())?);
        self.end += part.len();
        Some(())
    }
}

/// As `copy_from_slice`, whose call takes longer than copying a label.
#[inline(always)]
fn copy_short(to: &mut [u8], from: &[u8]) {
    #[inline(always)]
    fn both_ends<const WIDTH: usize>(to: &mut [u8], from: &[u8]) {
        let last = from.len() - WIDTH;
        to[..WIDTH].copy_from_slice(&from[..WIDTH]);
        to[last..][..WIDTH].copy_from_slice(&from[last..][..WIDTH]);
    }
    match from.len() {
        0 => {}
        1 => to[0] = from[0],
        2..4 => both_ends::<2>(to, from),
        4..8 => both_ends::<4>(to, from),
        8..16 => both_ends::<8>(to, from),
        16..=32 => both_ends::<16>(to, from),
        _ => to.copy_from_slice(from),
    }
}

fn put_short(out: &mut Vec<u8>, bytes: &[u8]) -> Option<()> {
    out.put_u8(bytes.len().try_into().ok()?);
    out.put_slice(bytes);
    Some(())
}

#[inline]
fn short<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = *rest.split_off_first()?;
    rest.split_off(..usize::from(length))
}

#[inline]
fn array<'a, const N: usize>(rest: &mut &'a [u8]) -> Option<&'a [u8; N]> {
    rest.split_off(..N)?.try_into().ok()
}

/// Appends a number in LEB128.
pub(crate) fn put_varint(out: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        out.put_u8(number as u8 | 0x80);
        number >>= 7;
    }
    out.put_u8(number as u8);
}

/// Takes one of up to 35 bits off the front. It must be in its shortest form.
#[inline]
pub(crate) fn varint(rest: &mut &[u8]) -> Option<usize> {
    let mut number = 0;
    for shift in [0, 7, 14, 21, 28] {
        let byte = *rest.split_off_first()?;
        number |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return (byte > 0 || shift == 0).then_some(number);
        }
    }
    None
}
