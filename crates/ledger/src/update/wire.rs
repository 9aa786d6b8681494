//! Reading the records of an UPDATE message. Whatever does not parse is [`Refusal::Malformed`].

use super::{Refusal, records::Record};
use bytes::Bytes;
use domain::{
    base::{
        HeaderCounts, HeaderSection, ParsedName, ToName,
        iana::{Class, Rtype},
        name::ToLabelIter,
    },
    dep::octseq::Parser,
};
use septet_zone::Name;
use std::ops::Range;

pub(super) const HEADER_BYTES: usize = 12;

/// A position in a message.
pub(super) type Reader<'a> = Parser<'a, [u8]>;

/// A record, but for its name.
pub(super) struct Fields<'a> {
    pub rtype: Rtype,
    pub class: Class,
    pub ttl: u32,
    /// Ends where the RDATA ends, and can follow compression pointers to what lies before it.
    pub rdata: Reader<'a>,
}

impl<'a> Fields<'a> {
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Refusal> {
        let rtype = Rtype::parse(reader)?;
        let class = Class::parse(reader)?;
        let ttl = reader.parse_u32_be()?;
        let length = reader.parse_u16_be()?;
        Ok(Self { rtype, class, ttl, rdata: reader.parse_parser(length.into())? })
    }

    /// Steps over the name without following its pointers, so that a pass over a stranger's
    /// message takes time in proportion to its length.
    pub fn after_name(reader: &mut Reader<'a>) -> Result<Self, Refusal> {
        ParsedName::skip(reader)?;
        Self::read(reader)
    }
}

/// Reads a name that may be compressed, in lower case.
pub(super) fn name(reader: &mut Reader) -> Result<Name, Refusal> {
    let parsed = ParsedName::parse_ref(reader)?;
    let mut name = Vec::with_capacity(parsed.compose_len().into());
    let Ok(()) = parsed.compose_canonical(&mut name);
    Name::from_octets(Bytes::from(name)).map_err(|_| Refusal::Malformed)
}

/// Reads a record of any message, and gives it in the form in which the zone keeps it.
pub fn read_record(reader: &mut Parser<[u8]>) -> Result<(Class, septet_zone::Record), Refusal> {
    let (name, mut expanded) = (name(reader)?, Vec::new());
    let Fields { rtype, class, ttl, rdata } = Fields::read(reader)?;
    append_rdata(rtype, rdata, &mut expanded)?;
    Ok((class, septet_zone::Record { name, rtype, ttl, rdata: expanded.into() }))
}

fn append_name(reader: &mut Reader, target: &mut Vec<u8>) -> Result<(), Refusal> {
    let (name, start) = (ParsedName::parse_ref(reader)?, target.len());
    let Ok(()) = name.compose(target);
    // No label's length is as high as the code of a letter.
    target[start..].make_ascii_lowercase();
    Ok(())
}

/// A prerequisite or a change. What it means depends on its class (RFC 2136 sections 2.4, 2.5).
pub(super) struct Entry<'a> {
    pub class: Class,
    pub record: Record<'a>,
}

/// The prerequisites and the changes of a message, with their names expanded.
pub(super) struct Sections {
    /// All names and RDATA, one after another.
    expanded: Vec<u8>,
    rows: Vec<Row>,
    prerequisites: usize,
}

struct Row {
    class: Class,
    rtype: Rtype,
    ttl: u32,
    name: Range<usize>,
    rdata: Range<usize>,
}

impl Sections {
    /// Reads a message whose SIG(0) has been cut off, so that no compression pointer can lead to
    /// bytes that the signature does not cover.
    pub fn read(body: &[u8]) -> Result<Self, Refusal> {
        let (counts, mut reader) = records_of(body)?;
        let prerequisites = usize::from(counts.prcount());
        let count = prerequisites + usize::from(counts.upcount());
        let (mut expanded, mut rows) =
            (Vec::with_capacity(2 * body.len()), Vec::with_capacity(count));
        for _ in 0..count {
            let start = expanded.len();
            append_name(&mut reader, &mut expanded)?;
            let name = start..expanded.len();
            let Fields { rtype, class, ttl, rdata } = Fields::read(&mut reader)?;
            if rdata.remaining() > 0 {
                append_rdata(rtype, rdata, &mut expanded)?;
            }
            rows.push(Row { class, rtype, ttl, rdata: name.end..expanded.len(), name });
        }
        Ok(Self { expanded, rows, prerequisites })
    }

    pub fn prerequisites(&self) -> impl Iterator<Item = Entry<'_>> + Clone {
        self.rows[..self.prerequisites].iter().map(|row| self.entry(row))
    }

    pub fn changes(&self) -> impl Iterator<Item = Entry<'_>> + Clone {
        self.rows[self.prerequisites..].iter().map(|row| self.entry(row))
    }

    fn entry(&self, row: &Row) -> Entry<'_> {
        let (name, rdata) = (&self.expanded[row.name.clone()], &self.expanded[row.rdata.clone()]);
        Entry { class: row.class, record: Record { name, rtype: row.rtype, ttl: row.ttl, rdata } }
    }
}

/// The owner of the first prerequisite or change, in wire form and lower case.
pub(super) fn first_name(body: &[u8]) -> Result<Vec<u8>, Refusal> {
    let mut name = Vec::with_capacity(64);
    append_name(&mut records_of(body)?.1, &mut name).map(|()| name)
}

/// How many records a message has, and where they start.
fn records_of(body: &[u8]) -> Result<(HeaderCounts, Reader<'_>), Refusal> {
    let mut reader = Reader::from_ref(body);
    let counts = *HeaderSection::for_message_slice(reader.peek(HEADER_BYTES)?).counts();
    reader.advance(HEADER_BYTES)?;
    ParsedName::skip(&mut reader)?;
    reader.advance(4)?; // The zone's type and class.
    Ok((counts, reader))
}

/// For a type with RDATA of a known form: the bytes before its names, how many names follow, and
/// the bytes after them. Types that a registrar cannot change may be prerequisites.
pub(super) fn layout(rtype: Rtype) -> Option<(usize, usize, usize)> {
    Some(match rtype {
        Rtype::A => (4, 0, 0),
        Rtype::AAAA => (16, 0, 0),
        Rtype::NS | Rtype::CNAME | Rtype::DNAME | Rtype::PTR => (0, 1, 0),
        Rtype::MB | Rtype::MD | Rtype::MF | Rtype::MG | Rtype::MR => (0, 1, 0),
        Rtype::MX | Rtype::AFSDB | Rtype::KX | Rtype::RT => (2, 1, 0),
        Rtype::SRV => (6, 1, 0),
        Rtype::MINFO | Rtype::RP => (0, 2, 0),
        Rtype::SOA => (0, 2, 20),
        _ => return None,
    })
}

/// Expands the names in RDATA and puts them in lower case, as the zone keeps them (RFC 3597
/// section 4, RFC 4034 section 6.2).
fn append_rdata(rtype: Rtype, mut reader: Reader, target: &mut Vec<u8>) -> Result<(), Refusal> {
    let (bytes_before, names, bytes_after) = layout(rtype).unwrap_or((reader.remaining(), 0, 0));
    target.extend(reader.peek(bytes_before)?);
    reader.advance(bytes_before)?;
    for _ in 0..names {
        append_name(&mut reader, target)?;
    }
    Refusal::Malformed.unless(reader.remaining() == bytes_after)?;
    target.extend(reader.peek_all());
    Ok(())
}
