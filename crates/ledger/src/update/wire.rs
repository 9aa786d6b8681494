//! Reading the records of an UPDATE message. Whatever does not parse is [`Refusal::Malformed`].

use super::Refusal;
use bytes::Bytes;
use domain::{
    base::{
        ParsedName, ToName,
        iana::{Class, Rtype},
    },
    dep::octseq::Parser,
};
use septet_zone::Name;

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
    let mut name = Vec::new();
    append_name(reader, &mut name)?;
    Name::from_octets(Bytes::from(name)).map_err(|_| Refusal::Malformed)
}

fn append_name(reader: &mut Reader, target: &mut Vec<u8>) -> Result<(), Refusal> {
    let Ok(()) = ParsedName::parse_ref(reader)?.compose_canonical(target);
    Ok(())
}
