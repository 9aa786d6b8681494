//! Asking a name server, and reading its reply. Nothing here is shared with the code that answers.

use anyhow::{Context, Result, ensure};
use domain::{
    base::{
        Message, ParsedName, RecordSection, ToName,
        iana::{Class, Rcode, Rtype},
        rdata::ComposeRecordData,
    },
    rdata::AllRecordData,
};
use std::{
    fmt,
    io::{Read, Write},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpStream, UdpSocket},
    time::Duration,
};

/// The length of a message's header.
pub const HEADER_BYTES: usize = 12;
/// The largest UDP reply that our queries invite.
pub const UDP_BYTES: u16 = 1232;

/// One record of a reply, in canonical form (RFC 4034, section 6.2).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Record {
    /// In lower case, with its final dot.
    pub name: String,
    /// Its type.
    pub rtype: Rtype,
    /// In seconds.
    pub ttl: u32,
    /// Uncompressed.
    pub rdata: Vec<u8>,
}

/// In the generic form of RFC 3597.
impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, rtype, ttl, rdata } = self;
        write!(f, "{name} {ttl} IN {rtype} \\# {} {}", rdata.len(), hex::encode(rdata))
    }
}

/// A whole reply, without its OPT record.
#[derive(Clone, Debug)]
pub struct Reply {
    /// The code in its header.
    pub rcode: Rcode,
    /// The AA flag.
    pub authoritative: bool,
    /// It carries Extended DNS Error 3.
    pub marked: bool,
    /// The answer section.
    pub answer: Vec<Record>,
    /// The authority section.
    pub authority: Vec<Record>,
    /// The additional section.
    pub additional: Vec<Record>,
}

impl Reply {
    /// Reads a reply from the wire.
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let summary = Summary::of(bytes).context("the reply is malformed")?;
        let message = Message::from_octets(bytes)?;
        let (_, answer, authority, additional) = message.sections()?;
        Ok(Self {
            rcode: summary.rcode,
            authoritative: message.header().aa(),
            marked: summary.marked,
            answer: records(answer)?,
            authority: records(authority)?,
            additional: records(additional)?,
        })
    }

    /// The records of one type, from all sections.
    pub fn records(&self, rtype: Rtype) -> impl Iterator<Item = &Record> {
        let all = self.answer.iter().chain(&self.authority).chain(&self.additional);
        all.filter(move |record| record.rtype == rtype)
    }

    /// Whether it is marked, and has an SOA only to deny something. That SOA may be an older one.
    pub fn is_marked_denial(&self) -> bool {
        self.marked && self.answer.is_empty() && self.serial().is_some()
    }

    /// The serial of the SOA record, if there is one.
    pub fn serial(&self) -> Option<u32> {
        let numbers: &[u8; 20] = self.records(Rtype::SOA).next()?.rdata.last_chunk()?;
        numbers.first_chunk().copied().map(u32::from_be_bytes)
    }
}

fn records(section: RecordSection<'_, &[u8]>) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    for record in section.limit_to::<AllRecordData<_, ParsedName<_>>>() {
        let record = record?;
        if record.rtype() == Rtype::OPT {
            continue;
        }
        ensure!(record.class() == Class::IN, "a record has class {}", record.class());
        let mut rdata = Vec::new();
        record.data().compose_canonical_rdata(&mut rdata)?;
        let name = record.owner().fmt_with_dot().to_string().to_ascii_lowercase();
        records.push(Record { name, rtype: record.rtype(), ttl: record.ttl().as_secs(), rdata });
    }
    Ok(records)
}

/// What can be read from every reply at full load, with no allocation.
pub struct Summary<'a> {
    /// The ID of the query.
    pub id: u16,
    /// The code in its header.
    pub rcode: Rcode,
    /// The TC flag.
    pub truncated: bool,
    /// It carries Extended DNS Error 3.
    pub marked: bool,
    /// The question section, as on the wire.
    pub question: &'a [u8],
}

impl<'a> Summary<'a> {
    /// `None` unless `bytes` is a reply to one question whose records fill it exactly.
    pub fn of(bytes: &'a [u8]) -> Option<Self> {
        let flags = u16_at(bytes, 2)?;
        if flags & 0x8000 == 0 || u16_at(bytes, 4)? != 1 {
            return None;
        }
        let mut at = end_of_name(bytes, HEADER_BYTES)? + 4;
        let question = bytes.get(HEADER_BYTES..at)?;
        let mut marked = false;
        for count_at in [6, 8, 10] {
            for _ in 0..u16_at(bytes, count_at)? {
                let fields = end_of_name(bytes, at)?;
                at = fields + 10 + usize::from(u16_at(bytes, fields + 8)?);
                if u16_at(bytes, fields)? == Rtype::OPT.to_int() {
                    marked |= has_mark(bytes.get(fields + 10..at)?)?;
                }
            }
        }
        (at == bytes.len()).then_some(Self {
            id: u16_at(bytes, 0)?,
            rcode: Rcode::masked_from_int(flags as u8),
            truncated: flags & 0x0200 != 0,
            marked,
            question,
        })
    }

    /// Whether it has the ID and the question of `query`.
    pub fn answers(&self, query: &[u8]) -> bool {
        u16_at(query, 0) == Some(self.id) && query[HEADER_BYTES..].starts_with(self.question)
    }
}

fn u16_at(bytes: &[u8], at: usize) -> Option<u16> {
    bytes.get(at..)?.first_chunk().copied().map(u16::from_be_bytes)
}

fn end_of_name(bytes: &[u8], mut at: usize) -> Option<usize> {
    loop {
        match *bytes.get(at)? {
            0 => return Some(at + 1),
            0xc0.. => return Some(at + 2),
            length => at += 1 + usize::from(length),
        }
    }
}

/// Looks for option 15 with code 3, "Stale Answer" (RFC 8914).
fn has_mark(mut options: &[u8]) -> Option<bool> {
    while !options.is_empty() {
        let (option, rest) = options.split_at_checked(4 + usize::from(u16_at(options, 2)?))?;
        if u16_at(option, 0)? == 15 && u16_at(option, 4)? == 3 {
            return Some(true);
        }
        options = rest;
    }
    Some(false)
}

/// Appends a name, which must have no escapes, in wire form.
pub fn push_name(out: &mut Vec<u8>, name: &str) {
    for label in name.as_bytes().split(|&byte| byte == b'.').filter(|label| !label.is_empty()) {
        out.push(label.len() as u8);
        out.extend(label);
    }
    out.push(0);
}

/// Appends a question section.
pub fn push_question(out: &mut Vec<u8>, name: &str, rtype: Rtype) {
    push_name(out, name);
    out.extend(rtype.to_int().to_be_bytes());
    out.extend(Class::IN.to_int().to_be_bytes());
}

/// Appends a query with EDNS. `dnssec` is the DO flag.
pub fn push_query(out: &mut Vec<u8>, id: u16, name: &str, rtype: Rtype, dnssec: bool) {
    out.extend(id.to_be_bytes());
    out.extend([0, 0, 0, 1, 0, 0, 0, 0, 0, 1]);
    push_question(out, name, rtype);
    out.extend([0, 0, 41]);
    out.extend(UDP_BYTES.to_be_bytes());
    out.extend([0, 0, u8::from(dnssec) << 7, 0, 0, 0]);
}

/// Asks once, with DO: over UDP, and again over TCP if the reply is truncated.
pub fn ask(server: SocketAddr, name: &str, rtype: Rtype, timeout: Duration) -> Result<Reply> {
    let (id, mut query) = (rand::random(), Vec::new());
    push_query(&mut query, id, name, rtype, true);
    let exchange = || {
        let mut bytes = over_udp(server, &query, timeout)?;
        if Summary::of(&bytes).is_some_and(|summary| summary.truncated) {
            bytes = over_tcp(server, &query, timeout)?;
        }
        let summary = Summary::of(&bytes).context("the reply is malformed")?;
        ensure!(summary.answers(&query), "the reply is to another question");
        Reply::parse(&bytes)
    };
    exchange().with_context(|| format!("asking {server} for {name} {rtype}"))
}

/// A socket that talks only to `server`.
pub fn connect_udp(server: SocketAddr, timeout: Duration) -> Result<UdpSocket> {
    let any: IpAddr = match server {
        SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let socket = UdpSocket::bind((any, 0))?;
    socket.connect(server)?;
    socket.set_read_timeout(Some(timeout))?;
    Ok(socket)
}

/// Sends any message in one datagram, and returns the reply.
pub fn over_udp(server: SocketAddr, query: &[u8], timeout: Duration) -> Result<Vec<u8>> {
    let socket = connect_udp(server, timeout)?;
    socket.send(query)?;
    let mut reply = vec![0; UDP_BYTES.into()];
    let length = socket.recv(&mut reply)?;
    reply.truncate(length);
    Ok(reply)
}

/// Sends any message on a connection of its own, and returns the reply.
pub fn over_tcp(server: SocketAddr, query: &[u8], timeout: Duration) -> Result<Vec<u8>> {
    let mut stream = TcpStream::connect_timeout(&server, timeout)?;
    stream.set_read_timeout(Some(timeout))?;
    stream.write_all(&[&(query.len() as u16).to_be_bytes(), query].concat())?;
    let mut length = [0; 2];
    stream.read_exact(&mut length)?;
    let mut reply = vec![0; u16::from_be_bytes(length).into()];
    stream.read_exact(&mut reply)?;
    Ok(reply)
}
