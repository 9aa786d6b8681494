//! Reading a message from a stranger: the header, the question, and the OPT record.

use domain::base::iana::{Class, Opcode, OptRcode, Rtype};

use super::{COOKIE, FLAG_QR, HEADER_BYTES, MAX_NAME_BYTES, NSID, OPCODE_MASK, ZONEVERSION};
use crate::proof::{self, Ask};

/// A message that deserves a reply, if only FORMERR.
#[derive(Clone, Debug)]
pub struct Query<'a> {
    pub(super) id: u16,
    pub(super) flags: u16,
    /// The question as it was sent. Empty unless there is exactly one, and it is well formed.
    pub(super) question: &'a [u8],
    name: [u8; MAX_NAME_BYTES],
    name_bytes: usize,
    qtype: Rtype,
    qclass: Class,
    edns: Option<Edns<'a>>,
    wants_version: bool,
    wants_nsid: bool,
    cookie: Option<&'a [u8]>,
    has_tsig: bool,
    is_empty: bool,
    ask: Option<Ask>,
    is_follow_up: bool,
    well_formed: bool,
}

/// What a message asks of the server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// An answer from the zone.
    Question,
    /// An RFC 2136 update, well formed or not. A refusal is final, so there is one judge of
    /// updates, and it is the one that executes them.
    Update,
    /// Nothing that can be done: reply with this code.
    Error(OptRcode),
}

/// The OPT record of a query (RFC 6891 §6.1).
#[derive(Clone, Copy, Debug)]
pub struct Edns<'a> {
    /// The largest UDP reply that the sender takes.
    pub udp_bytes: u16,
    /// Only version 0 exists.
    pub version: u8,
    /// The DO bit: the sender wants signatures and proofs.
    pub dnssec_ok: bool,
    options: Reader<'a>,
}

impl<'a> Edns<'a> {
    /// Each option's code and data.
    pub fn options(&self) -> impl Iterator<Item = (u16, &'a [u8])> + use<'a> {
        let mut options = self.options;
        std::iter::from_fn(move || options.option())
    }
}

impl<'a> Query<'a> {
    /// None if the right reply is silence: to less than a header, or to what is itself a reply.
    #[inline]
    pub fn parse(message: &'a [u8]) -> Option<Self> {
        Self::parse_any(message).filter(|query| query.flags & FLAG_QR == 0)
    }

    /// A well-formed reply, of which the flags and the OPT record are to be read.
    pub(crate) fn parse_reply(message: &'a [u8]) -> Option<Self> {
        Self::parse_any(message).filter(|reply| reply.flags & FLAG_QR != 0 && reply.well_formed)
    }

    /// Reads no further than the first question, if there is one.
    #[inline]
    pub(super) fn parse_question(message: &'a [u8]) -> Option<Self> {
        Self::parse_with(message, |query, mut body, _| query.read_question(&mut body))
            .filter(|query| query.well_formed)
    }

    #[inline]
    fn parse_any(message: &'a [u8]) -> Option<Self> {
        Self::parse_with(message, Self::read_body)
    }

    #[inline]
    fn parse_with(
        message: &'a [u8],
        read: impl FnOnce(&mut Self, Reader<'a>, [u16; 4]) -> Option<()>,
    ) -> Option<Self> {
        let (header, body) = message.split_first_chunk::<HEADER_BYTES>()?;
        let word = |i: usize| u16::from_be_bytes([header[2 * i], header[2 * i + 1]]);
        let mut query = Query {
            id: word(0),
            flags: word(1),
            question: &[],
            name: [0; MAX_NAME_BYTES],
            name_bytes: 1,
            qtype: Rtype::from_int(0),
            qclass: Class::from_int(0),
            edns: None,
            wants_version: false,
            wants_nsid: false,
            cookie: None,
            has_tsig: false,
            is_empty: word(2) == 0,
            ask: None,
            is_follow_up: false,
            well_formed: false,
        };
        query.well_formed = read(&mut query, Reader(body), [2, 3, 4, 5].map(word)).is_some();
        Some(query)
    }

    /// What is to be done with it.
    #[inline]
    pub fn kind(&self) -> Kind {
        let opcode = self.opcode();
        if opcode == Opcode::UPDATE {
            Kind::Update
        } else if self.has_later_edns() {
            Kind::Error(OptRcode::BADVERS)
        } else if opcode != Opcode::QUERY {
            Kind::Error(OptRcode::NOTIMP)
        } else if !self.well_formed || self.question.is_empty() {
            Kind::Error(OptRcode::FORMERR)
        } else {
            Kind::Question
        }
    }

    /// Whether its EDNS version is above 0, and so calls for BADVERS (RFC 6891 §6.1.3).
    #[inline]
    pub fn has_later_edns(&self) -> bool {
        self.edns.is_some_and(|edns| edns.version != 0)
    }

    /// The name asked for, in wire form and lower case.
    #[inline]
    pub fn name(&self) -> &[u8] {
        &self.name[..self.name_bytes]
    }

    /// The type asked for.
    pub fn qtype(&self) -> Rtype {
        self.qtype
    }

    /// The class asked for.
    pub fn qclass(&self) -> Class {
        self.qclass
    }

    /// The OPT record, if there is one.
    pub fn edns(&self) -> Option<&Edns<'a>> {
        self.edns.as_ref()
    }

    /// Whether it asks for ZONEVERSION (RFC 9660).
    pub fn wants_version(&self) -> bool {
        self.wants_version
    }

    /// Whether it asks for NSID (RFC 5001).
    pub fn wants_nsid(&self) -> bool {
        self.wants_nsid
    }

    /// The client's cookie of 8 bytes, and the server's if it has one (RFC 7873 §4).
    pub fn cookie(&self) -> Option<&'a [u8]> {
        self.cookie
    }

    /// Whether it has a TSIG record, which nobody has checked yet.
    pub fn has_tsig(&self) -> bool {
        self.has_tsig
    }

    /// Whether all that is wrong with it is that it has no question.
    pub fn is_empty(&self) -> bool {
        self.is_empty && self.well_formed && self.kind() == Kind::Error(OptRcode::FORMERR)
    }

    /// What it asks for in place of the answer, if anything.
    #[inline]
    pub fn ask(&self) -> Option<&Ask> {
        self.ask.as_ref()
    }

    /// Whether it has an ask, and that is a [follow-up](Ask::follow_up).
    #[inline]
    pub fn is_follow_up(&self) -> bool {
        self.is_follow_up && self.ask.is_some()
    }

    /// Writes a message of under 300 bytes that gets the same reply, if that is only a code with options.
    pub fn stub(&self, write: impl FnMut(&[u8])) {
        let (questions, additionals) = (!self.question.is_empty(), self.edns.is_some());
        let header = [self.id, self.flags, questions.into(), 0, 0, additionals.into()];
        let opt = self.edns.map(|Edns { udp_bytes, version, dnssec_ok, .. }| {
            let [high, low] = udp_bytes.to_be_bytes();
            [0, 0, 41, high, low, 0, version, u8::from(dnssec_ok) << 7, 0, 0, 0]
        });
        let opt = opt.as_ref().map_or(&[][..], |opt| opt);
        [header.map(u16::to_be_bytes).as_flattened(), self.question, opt]
            .into_iter()
            .for_each(write)
    }

    pub(crate) fn flags(&self) -> u16 {
        self.flags
    }

    pub(super) fn opcode(&self) -> Opcode {
        Opcode::from_int(((self.flags & OPCODE_MASK) >> 11) as u8)
    }

    /// Keeps what it has read when it meets an error, so that FORMERR can carry the question,
    /// and an OPT record (RFC 6891 §7).
    fn read_body(&mut self, mut body: Reader<'a>, counts: [u16; 4]) -> Option<()> {
        let [questions, answers, authorities, additionals] = counts;
        if questions == 1 {
            self.read_question(&mut body)?;
        } else {
            for _ in 0..questions {
                body.skip_name()?;
                body.take(4)?;
            }
        }
        for _ in 0..u32::from(answers) + u32::from(authorities) {
            match body.record()?.rtype {
                // Prerequisites and changes may name any type. The ledger judges them.
                _ if self.opcode() == Opcode::UPDATE => {}
                Rtype::OPT => return None,
                rtype => self.has_tsig |= rtype == Rtype::TSIG,
            }
        }
        for _ in 0..additionals {
            let record = body.record()?;
            self.has_tsig |= record.rtype == Rtype::TSIG;
            if record.rtype == Rtype::OPT {
                self.read_opt(record)?;
            }
        }
        body.0.is_empty().then_some(())
    }

    fn read_question(&mut self, body: &mut Reader<'a>) -> Option<()> {
        let start = body.0;
        // The first name of a message has nothing to point to.
        while let length @ 1.. = body.u8().filter(|length| *length < 64)? {
            body.take(length.into())?;
        }
        let name = &start[..start.len() - body.0.len()];
        self.qtype = Rtype::from_int(body.u16()?);
        self.qclass = Class::from_int(body.u16()?);
        // Lengths are below 64, so they are not letters.
        let lower = self.name.get_mut(..name.len())?;
        lower.iter_mut().zip(name).for_each(|(to, from)| *to = from.to_ascii_lowercase());
        self.name_bytes = name.len();
        self.question = &start[..name.len() + 4];
        Some(())
    }

    fn read_opt(&mut self, record: RawRecord<'a>) -> Option<()> {
        let [_, version, flags, _] = record.ttl;
        let mut options = Reader(record.rdata);
        let edns = Edns { udp_bytes: record.class, version, dnssec_ok: flags & 0x80 != 0, options };
        if self.edns.replace(edns).is_some() || !record.at_root {
            return None;
        }
        while !options.0.is_empty() {
            match options.option()? {
                _ if self.flags & FLAG_QR != 0 => {}
                _ if version != 0 => {}
                (NSID, _) => self.wants_nsid = true,
                // Only the first counts, and a wrong length is an error (RFC 7873 §5.2).
                (COOKIE, data) if self.cookie.is_none() => {
                    self.cookie = Some(matches!(data.len(), 8 | 16..=40).then_some(data)?);
                }
                (ZONEVERSION, []) if !self.wants_version => self.wants_version = true,
                (proof::OPTION_CODE, data) if self.ask.is_none() => {
                    self.ask = Some(borsh::from_slice(data).ok()?);
                }
                (proof::FOLLOW_UP_CODE, []) => self.is_follow_up = true,
                // Repeated, or not empty (RFC 9660 §3.2.1).
                (ZONEVERSION | proof::OPTION_CODE, _) => return None,
                _ => {}
            }
        }
        Some(())
    }
}

struct RawRecord<'a> {
    at_root: bool,
    rtype: Rtype,
    class: u16,
    ttl: [u8; 4],
    rdata: &'a [u8],
}

/// What is left to read. Every method moves forward or fails, so the work is linear in the input.
#[derive(Clone, Copy, Debug)]
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn take(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    fn u8(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    fn u16(&mut self) -> Option<u16> {
        Some(u16::from_be_bytes(self.take(2)?.try_into().ok()?))
    }

    fn sized(&mut self) -> Option<&'a [u8]> {
        let length = self.u16()?;
        self.take(length.into())
    }

    fn option(&mut self) -> Option<(u16, &'a [u8])> {
        Some((self.u16()?, self.sized()?))
    }

    /// Pointers are never followed.
    fn skip_name(&mut self) -> Option<()> {
        loop {
            match self.u8()? {
                0 => return Some(()),
                length @ ..64 => self.take(length.into())?,
                0xc0.. => return self.u8().map(drop),
                _ => return None,
            };
        }
    }

    fn record(&mut self) -> Option<RawRecord<'a>> {
        let at_root = self.0.first() == Some(&0);
        self.skip_name()?;
        Some(RawRecord {
            at_root,
            rtype: Rtype::from_int(self.u16()?),
            class: self.u16()?,
            ttl: self.take(4)?.try_into().ok()?,
            rdata: self.sized()?,
        })
    }
}
