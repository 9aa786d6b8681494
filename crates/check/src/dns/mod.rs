//! As much of DNS as the check needs, written from the RFCs. This file reads messages.

pub mod dnssec;
pub mod proof;
pub mod workload;

use anyhow::{Context, Result, bail, ensure};

pub const A: u16 = 1;
pub const NS: u16 = 2;
pub const SOA: u16 = 6;
pub const TXT: u16 = 16;
pub const SIG: u16 = 24;
pub const AAAA: u16 = 28;
pub const OPT: u16 = 41;
pub const DS: u16 = 43;
pub const RRSIG: u16 = 46;
pub const DNSKEY: u16 = 48;
pub const NSEC3: u16 = 50;
pub const ANY: u16 = 255;

pub const NOERROR: u8 = 0;
pub const SERVFAIL: u8 = 2;
pub const NXDOMAIN: u8 = 3;
pub const REFUSED: u8 = 5;
pub const YXDOMAIN: u8 = 6;
pub const NXRRSET: u8 = 8;

const EXTENDED_ERROR: u16 = 15;
const ZONE_VERSION: u16 = 19;
const STALE_ANSWER: u16 = 3;
const SIGNATURE_EXPIRED: u16 = 7;

/// A name in canonical wire form (RFC 4034, 6.2).
#[derive(Clone, PartialEq, Eq)]
pub struct Name(pub Vec<u8>);

impl Name {
    pub fn from_text(text: &str) -> Self {
        text.rsplit('.').filter(|it| !it.is_empty()).fold(Self(vec![0]), |name, it| name.child(it))
    }

    pub fn child(&self, label: &str) -> Self {
        Self([&[label.len() as u8], label.to_ascii_lowercase().as_bytes(), &self.0].concat())
    }

    pub fn labels(&self) -> impl Iterator<Item = &[u8]> {
        let mut reader = Reader::new(&self.0);
        std::iter::from_fn(move || reader.string().ok().filter(|label| !label.is_empty()))
    }
}

/// A record, with the names in its data expanded.
pub struct Record {
    pub owner: Name,
    pub rtype: u16,
    pub ttl: u32,
    pub data: Vec<u8>,
}

pub struct Message {
    pub rcode: u8,
    pub question: Option<(Name, u16)>,
    pub answer: Vec<Record>,
    pub authority: Vec<Record>,
    pub additional: Vec<Record>,
}

impl Message {
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let mut reader = Reader::new(bytes);
        let rcode = reader.take(4)?[3] & 15;
        let counts = [reader.u16()?, reader.u16()?, reader.u16()?, reader.u16()?];
        let mut question = None;
        for _ in 0..counts[0] {
            question = Some((reader.name()?, reader.u16()?));
            reader.u16()?;
        }
        let mut section = |count| (0..count).map(|_| reader.record()).collect::<Result<Vec<_>>>();
        let (answer, authority) = (section(counts[1])?, section(counts[2])?);
        Ok(Self { rcode, question, answer, authority, additional: section(counts[3])? })
    }

    pub fn options(&self, wanted: u16) -> impl Iterator<Item = &[u8]> {
        let opt = self.additional.iter().find(|record| record.rtype == OPT);
        let mut reader = Reader::new(opt.map_or(&[], |record| &record.data));
        let all = std::iter::from_fn(move || {
            // Not by way of an error, which may cost a backtrace for every reply.
            reader.rest().first()?;
            let (code, length) = (reader.u16().ok()?, reader.u16().ok()?);
            Some((code, reader.take(length.into()).ok()?))
        });
        all.filter(move |(code, _)| *code == wanted).map(|(_, data)| data)
    }

    fn has_error(&self, code: u16) -> bool {
        self.options(EXTENDED_ERROR).any(|data| data.starts_with(&code.to_be_bytes()))
    }

    pub fn is_marked(&self) -> bool {
        self.has_error(STALE_ANSWER)
    }

    pub fn says_outage(&self) -> bool {
        let wanted = [&STALE_ANSWER.to_be_bytes()[..], b"outage"].concat();
        self.options(EXTENDED_ERROR).any(|data| data == wanted)
    }

    pub fn says_expired(&self) -> bool {
        self.has_error(SIGNATURE_EXPIRED)
    }

    /// RFC 9660, 2.1: a count of labels, type 0, and the serial.
    pub fn zone_version(&self) -> Option<u32> {
        self.options(ZONE_VERSION).find_map(|data| match data {
            &[_, 0, a, b, c, d] => Some(u32::from_be_bytes([a, b, c, d])),
            _ => None,
        })
    }
}

pub struct Reader<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, at: 0 }
    }

    pub fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        let taken = self.bytes.get(self.at..self.at + length).context("it ends too soon")?;
        self.at += length;
        Ok(taken)
    }

    pub fn rest(&self) -> &'a [u8] {
        &self.bytes[self.at..]
    }

    pub fn u16(&mut self) -> Result<u16> {
        Ok(u16::from_be_bytes(self.take(2)?.try_into()?))
    }

    pub fn u32(&mut self) -> Result<u32> {
        Ok(u32::from_be_bytes(self.take(4)?.try_into()?))
    }

    pub fn string(&mut self) -> Result<&'a [u8]> {
        let length = self.take(1)?[0];
        self.take(length.into())
    }

    pub fn name(&mut self) -> Result<Name> {
        let (mut name, mut resume_at) = (Vec::new(), None);
        for _ in 0..256 {
            if self.bytes.get(self.at).is_some_and(|&first| first >= 0xc0) {
                let target = self.u16()? & 0x3fff;
                resume_at.get_or_insert(self.at);
                self.at = target.into();
                continue;
            }
            let label = self.string()?;
            name.push(label.len() as u8);
            name.extend(label.to_ascii_lowercase());
            if label.is_empty() {
                self.at = resume_at.unwrap_or(self.at);
                return Ok(Name(name));
            }
        }
        bail!("a name loops")
    }

    fn record(&mut self) -> Result<Record> {
        let (owner, rtype, _class, ttl) = (self.name()?, self.u16()?, self.u16()?, self.u32()?);
        let length = usize::from(self.u16()?);
        let end = self.at + length;
        let data = match rtype {
            NS => self.name()?.0,
            SOA => [self.name()?.0, self.name()?.0, self.take(20)?.to_vec()].concat(),
            _ => self.take(length)?.to_vec(),
        };
        ensure!(self.at == end, "a record's length is wrong");
        Ok(Record { owner, rtype, ttl, data })
    }
}

pub fn put_record(out: &mut Vec<u8>, owner: &Name, kind: (u16, u16), ttl: u32, data: &[u8]) {
    let (rtype, class) = kind;
    out.extend(&owner.0);
    out.extend([rtype, class].map(u16::to_be_bytes).as_flattened());
    out.extend(ttl.to_be_bytes());
    out.extend((data.len() as u16).to_be_bytes());
    out.extend(data);
}
