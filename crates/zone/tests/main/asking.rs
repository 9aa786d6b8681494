//! A signed zone to ask, and its replies as read by another parser than ours.

use bytes::Bytes;
use domain::base::iana::{OptRcode, Rtype};
use domain::base::opt::ExtendedError;
use domain::base::{Message, ParsedName, ParsedRecord};
use domain::rdata::ZoneRecordData;
use septet_zone::answer::{Kind, Query, Reply, TCP_REPLY_BYTES, Transport};
use septet_zone::testing::LocalSigner;
use septet_zone::{Snapshot, Validity};

use crate::zones::{APEX, name};

pub type Rdata = ZoneRecordData<Bytes, ParsedName<Bytes>>;
pub type Parsed = domain::base::Record<ParsedName<Bytes>, Rdata>;

/// Added to [`APEX`]. The names are relative, so that it serves for any origin.
const BODY: &str = "$TTL 600
@ MX 10 mail
@ MX 20 mail
mail A 192.0.2.25
plain NS ns1.hoster.example.
plain NS ns2.hoster.example.
secure NS ns.secure
secure DS 1 15 2 00112233445566778899aabbccddeeff00112233445566778899aabbccddeeff
ns.secure A 198.51.100.1
ns.secure AAAA 2001:db8::1
spare.secure A 198.51.100.2
sibling NS spare.secure
sibling NS a.nic
sibling NS missing
shop.co.deep NS ns1.hoster.example.
";

pub fn snapshot(origin: &str, more_records: &str) -> Snapshot {
    let signer = LocalSigner::new(Validity { inception: 1000, expiration: 2000 });
    let origin = name(origin);
    let trie = signer.sign_zone(&origin, &format!("{APEX}{BODY}{more_records}"));
    let seal = signer.seal(&origin, &trie, 1);
    Snapshot::new(origin, signer.key(), trie, seal)
}

/// A query with id 7 and no EDNS.
pub fn plain(qname: &str, qtype: Rtype) -> Vec<u8> {
    let header = [0, 7, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0];
    [&header, name(qname).as_slice(), &qtype.to_int().to_be_bytes(), &[0, 1]].concat()
}

/// Appends an OPT record. `ttl` holds the extended code, the version and the flags.
pub fn with_opt(mut query: Vec<u8>, udp_bytes: u16, ttl: [u8; 4], options: &[u8]) -> Vec<u8> {
    query[11] += 1;
    let length = (options.len() as u16).to_be_bytes();
    [&query, &[0, 0, 41][..], &udp_bytes.to_be_bytes(), &ttl, &length, options].concat()
}

pub const DO: [u8; 4] = [0, 0, 0x80, 0];

pub fn dnssec(qname: &str, qtype: Rtype) -> Vec<u8> {
    with_opt(plain(qname, qtype), 4096, DO, &[])
}

/// What a server does, except that it takes every update.
pub fn exchange(zone: &Snapshot, transport: Transport, query: &[u8]) -> Option<Answer> {
    let query = Query::parse(query)?;
    let mut buffer = vec![0xee; TCP_REPLY_BYTES];
    let mut reply = Reply::new(&query, transport, &mut buffer);
    match query.kind() {
        Kind::Question => zone.answer(&mut reply),
        Kind::Error(rcode) => reply.fail(rcode),
        Kind::Update => {}
    }
    let length = reply.finish();
    Some(Answer::parse(&buffer[..length]))
}

pub fn ask(zone: &Snapshot, query: &[u8]) -> Answer {
    exchange(zone, Transport::Udp, query).expect("a reply")
}

pub struct Answer {
    pub message: Message<Bytes>,
    /// Answer, authority and additional, without the OPT record.
    pub sections: [Vec<Parsed>; 3],
}

impl Answer {
    /// Panics unless every byte belongs to a well-formed record that the header counts.
    pub fn parse(bytes: &[u8]) -> Answer {
        let message = Message::from_octets(Bytes::copy_from_slice(bytes)).unwrap();
        let mut sections: [Vec<Parsed>; 3] = Default::default();
        let mut section = message.answer().unwrap();
        for records in &mut sections {
            let all = section.by_ref().map(Result::unwrap);
            let parse = |record: ParsedRecord<Bytes>| record.into_record().unwrap().unwrap();
            records.extend(all.filter(|record| record.rtype() != Rtype::OPT).map(parse));
            section = section.next_section().unwrap().unwrap_or(section);
        }
        assert_eq!(section.pos(), bytes.len());
        Answer { message, sections }
    }

    pub fn rcode(&self) -> OptRcode {
        self.message.opt_rcode()
    }

    pub fn length(&self) -> usize {
        self.message.as_slice().len()
    }

    pub fn extended_error(&self) -> Option<(u16, usize)> {
        let opt = self.message.opt()?;
        let error: ExtendedError<Bytes> = opt.opt().extended_error()?;
        Some((error.code().to_int(), error.text_slice().map_or(0, <[u8]>::len)))
    }

    /// The code, the flags, and each section's records as `first-label/TYPE`.
    pub fn outline(&self) -> String {
        let record = |record: &Parsed| match record.rtype() {
            Rtype::RRSIG | Rtype::NSEC3 => record.rtype().to_string(),
            rtype => format!("{}/{rtype}", record.owner().iter().next().unwrap()),
        };
        let section = |records: &Vec<Parsed>| records.iter().map(record).collect::<Vec<_>>();
        let sections = self.sections.iter().map(|records| section(records).join(" "));
        let flags = self.message.header().flags();
        format!("{} {flags} [{}]", self.rcode(), sections.collect::<Vec<_>>().join("|"))
    }
}
