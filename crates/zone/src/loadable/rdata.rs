//! The wire form of every type that BIND, Knot or NSD knows, and that a zone here may hold.
//!
//! A server that knows a type applies its rules even to data in the generic notation of RFC 3597.
//! Where the three differ, the strictest counts.

use domain::base::iana::Rtype;

use super::{naptr, svcb};
use crate::key::ds_digest_bytes;

/// The error completes "bad TYPE record: ".
pub(super) type Verdict<T = ()> = Result<T, &'static str>;

pub(super) fn ensure(holds: bool, why: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err(why) }
}

/// What is left of a record's data.
pub(super) struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    pub fn bytes(&mut self, count: usize) -> Verdict<&'a [u8]> {
        self.0.split_off(..count).ok_or("a field is missing or cut short")
    }

    pub fn skip(&mut self, count: usize) -> Verdict<&mut Self> {
        self.bytes(count).map(|_| self)
    }

    pub fn u8(&mut self) -> Verdict<u8> {
        Ok(self.bytes(1)?[0])
    }

    pub fn u16(&mut self) -> Verdict<u16> {
        Ok(u16::from_be_bytes([self.u8()?, self.u8()?]))
    }

    fn u32(&mut self) -> Verdict<u32> {
        Ok(u32::from(self.u16()?) << 16 | u32::from(self.u16()?))
    }

    pub fn string(&mut self) -> Verdict<&'a [u8]> {
        let len = self.u8()?;
        self.bytes(len.into())
    }

    fn strings(&mut self, count: usize) -> Verdict<&mut Self> {
        (0..count).try_for_each(|_| self.string().map(drop)).map(|()| self)
    }

    pub fn name(&mut self) -> Verdict<&mut Self> {
        let before = self.0.len();
        while let len @ 1.. = self.string()?.len() {
            ensure(len < 64, "a name is compressed, or has a label of more than 63 bytes")?;
        }
        ensure(before - self.0.len() <= 255, "a name has more than 255 bytes").map(|()| self)
    }

    /// The last field, which must not be empty.
    fn rest(&mut self) -> Verdict<&'a [u8]> {
        ensure(!self.0.is_empty(), "its last field is empty").map(|()| self.any_rest())
    }

    pub fn any_rest(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }

    /// Reads items up to the end, and counts them.
    pub fn each<T>(&mut self, mut item: impl FnMut(&mut Self) -> Verdict<T>) -> Verdict<usize> {
        let mut count = 0;
        while !self.0.is_empty() {
            item(self)?;
            count += 1;
        }
        Ok(count)
    }
}

/// NSD keeps so many fields of one record.
pub(super) const MAX_FIELDS: usize = 64;

/// Where BIND keeps a resolver's trust anchors.
const KEYDATA: Rtype = Rtype::from_int(65533);

pub(super) fn check(rtype: Rtype, rdata: &[u8]) -> Verdict {
    let data = &mut Fields(rdata);
    match rtype {
        Rtype::A => _ = data.skip(4)?,
        Rtype::AAAA => _ = data.skip(16)?,
        Rtype::L32 | Rtype::EUI48 => _ = data.skip(6)?,
        Rtype::EUI64 => _ = data.skip(8)?,
        Rtype::NID | Rtype::L64 => _ = data.skip(10)?,
        Rtype::NS | Rtype::PTR | Rtype::MB | Rtype::MG | Rtype::MR => _ = data.name()?,
        Rtype::MINFO | Rtype::RP | Rtype::TALINK => _ = data.name()?.name()?,
        Rtype::SOA => _ = data.name()?.name()?.skip(20)?,
        Rtype::MX | Rtype::LP => _ = data.skip(2)?.name()?,
        Rtype::DSYNC => _ = data.skip(5)?.name()?,
        Rtype::SRV => _ = data.skip(6)?.name()?,
        Rtype::HINFO => _ = data.strings(2)?,
        Rtype::GPOS => _ = data.strings(3)?,
        Rtype::ISDN => ensure(data.strings(1)?.each(Fields::string)? < 2, "it has three strings")?,
        Rtype::TXT | Rtype::SPF | Rtype::NINFO | Rtype::AVC | Rtype::RESINFO | Rtype::WALLET => {
            data.strings(1)?.each(Fields::string)?;
        }
        Rtype::OPENPGPKEY | Rtype::DHCID | Rtype::HHIT | Rtype::BRID => _ = data.rest()?,
        Rtype::NULL | Rtype::NSAP | Rtype::EID | Rtype::NIMLOC => _ = data.rest()?,
        Rtype::TLSA | Rtype::SMIMEA => _ = data.skip(3)?.rest()?,
        Rtype::URI => _ = data.skip(4)?.rest()?,
        Rtype::CERT => _ = data.skip(5)?.rest()?,
        Rtype::SINK => _ = data.skip(3)?.any_rest(),
        Rtype::DOA => _ = data.skip(9)?.strings(1)?.any_rest(),
        Rtype::X25 => digits(data.string()?, 4)?,
        Rtype::ATMA if data.u8()? == 1 => digits(data.rest()?, 1)?,
        Rtype::ATMA => _ = data.rest()?,
        Rtype::DS | Rtype::CDS | Rtype::TA | Rtype::DLV => digest(data.skip(3)?, ds_digest_bytes)?,
        Rtype::SSHFP => digest(data.skip(1)?, fingerprint_bytes)?,
        Rtype::KEY | Rtype::CDNSKEY | Rtype::RKEY => key(rtype, data)?,
        Rtype::WKS => services(data)?,
        Rtype::LOC => location(data)?,
        Rtype::APL => ensure(data.each(prefix)? <= MAX_FIELDS, "it has more than 64 prefixes")?,
        Rtype::IPSECKEY => {
            let kind = data.skip(1)?.u8()?;
            ensure(data.u8()? != 0, "its algorithm says that it has no key")?;
            gateway(kind, data)?.rest()?;
        }
        Rtype::AMTRELAY => match data.skip(1)?.u8()? & 0x7f {
            kind @ ..=3 => _ = gateway(kind, data)?,
            _ => _ = data.any_rest(),
        },
        Rtype::HIP => host_identity(data)?,
        Rtype::CSYNC => type_bitmap(data.skip(6)?)?,
        Rtype::CAA => authorization(data)?,
        Rtype::NAPTR => {
            naptr::check_substitution(data.skip(4)?.strings(2)?.string()?)?;
            data.name()?;
        }
        Rtype::SVCB | Rtype::HTTPS => svcb::check(data)?,
        KEYDATA => return Err("BIND keeps this type for its own use"),
        _ => _ = data.any_rest(),
    }
    ensure(data.0.is_empty(), "there are bytes after its last field")
}

fn digits(text: &[u8], at_least: usize) -> Verdict {
    ensure(
        text.len() >= at_least && text.iter().all(u8::is_ascii_digit),
        "the address is no number",
    )
}

/// RFC 4255 section 3.1.2, RFC 6594 section 4.2.1.
fn fingerprint_bytes(fingerprint_type: u8) -> Option<usize> {
    match fingerprint_type {
        1 => Some(20),
        2 => Some(32),
        _ => None,
    }
}

/// A digest's type, and the digest.
fn digest(data: &mut Fields, bytes_of: fn(u8) -> Option<usize>) -> Verdict {
    let (due, found) = (bytes_of(data.u8()?), data.rest()?.len());
    ensure(due.is_none_or(|due| due == found), "the digest has the wrong length for its type")
}

/// RFC 4034 section 2.1 and appendix A.1.1, RFC 2535 section 3.1.2.
fn key(rtype: Rtype, data: &mut Fields) -> Verdict {
    const NO_KEY: u16 = 0xc000;
    let (flags, algorithm) = (data.u16()?, data.skip(1)?.u8()?);
    ensure(rtype != Rtype::RKEY || flags == 0, "its flags must be 0")?;
    if rtype == Rtype::KEY && flags & NO_KEY == NO_KEY {
        return Err("its flags say that it has no key");
    }
    let mut key = Fields(data.rest()?);
    match algorithm {
        253 => key.name()?.rest().map(drop),
        254 => {
            let mut der = Fields(key.string()?);
            let (tag, oid) = (der.u8()?, der.string()?);
            let mut numbers = oid.split_inclusive(|byte| *byte < 0x80);
            let is_oid = (tag, der.0.len()) == (6, 0)
                && (1..0x80).contains(&oid.len())
                && numbers.all(|number| number[0] != 0x80 && number[number.len() - 1] < 0x80);
            ensure(is_oid, "a key of algorithm 254 must start with an object identifier")?;
            key.rest().map(drop)
        }
        _ => Ok(()),
    }
}

/// RFC 1035 section 3.4.2.
fn services(data: &mut Fields) -> Verdict {
    let ports = data.skip(5)?.any_rest();
    ensure(ports.len() <= 8192 && ports.last() != Some(&0), "the bitmap of ports is too long")
}

/// RFC 1876 section 2.
fn location(data: &mut Fields) -> Verdict {
    ensure(data.u8()? == 0, "its version must be 0")?;
    let is_size = |&size: &u8| size == 0 || (1..=9).contains(&(size >> 4)) && size & 15 <= 9;
    ensure(data.bytes(3)?.iter().all(is_size), "a size or precision is out of range")?;
    for max_degrees in [90, 180] {
        let is_on_earth = data.u32()?.abs_diff(1 << 31) <= max_degrees * 3_600_000;
        ensure(is_on_earth, "the latitude or longitude is out of range")?;
    }
    data.skip(4).map(drop)
}

/// RFC 3123 section 4.
fn prefix(data: &mut Fields) -> Verdict {
    let max_bytes = match data.u16()? {
        1 => 4,
        2 => 16,
        _ => return Err("an address family is neither 1 nor 2"),
    };
    let (bits, bytes) = (data.u8()?, data.u8()? & 0x7f);
    ensure(bits <= 8 * max_bytes && bytes <= max_bytes, "a prefix is too long")?;
    ensure(data.bytes(bytes.into())?.last() != Some(&0), "a prefix ends in a zero byte")
}

/// RFC 4025 section 2.3, RFC 8777 section 4.2.3.
fn gateway<'a, 'f>(kind: u8, data: &'f mut Fields<'a>) -> Verdict<&'f mut Fields<'a>> {
    match kind {
        0 => Ok(data),
        1 => data.skip(4),
        2 => data.skip(16),
        3 => data.name(),
        _ => Err("the gateway's type must be 0 to 3"),
    }
}

/// RFC 8005 section 5.
fn host_identity(data: &mut Fields) -> Verdict {
    let (tag_bytes, key_bytes) = (data.u8()?, data.skip(1)?.u16()?);
    ensure(tag_bytes > 0 && key_bytes > 0, "its tag or its key is empty")?;
    data.skip(tag_bytes.into())?.skip(key_bytes.into())?.each(|it| it.name().map(drop)).map(drop)
}

/// RFC 4034 section 4.1.2.
fn type_bitmap(data: &mut Fields) -> Verdict {
    let mut last = None;
    let window = |data: &mut Fields| {
        let (number, bits) = (data.u8()?, data.string()?);
        let is_sound = bits.len() <= 32 && bits.last().is_some_and(|byte| *byte != 0);
        ensure(is_sound && last.replace(number) < Some(number), "the bitmap of types is malformed")
    };
    data.each(window).map(drop)
}

/// RFC 8659 section 4.1.
fn authorization(data: &mut Fields) -> Verdict {
    let tag = data.skip(1)?.string()?;
    data.any_rest();
    let is_word = !tag.is_empty() && tag.iter().all(u8::is_ascii_alphanumeric);
    ensure(is_word, "its tag must be letters and digits")
}
