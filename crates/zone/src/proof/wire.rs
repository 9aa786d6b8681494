//! The EDNS option that asks for a proof, and the one that carries it.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use domain::base::iana::{ExtendedErrorCode, OptionCode, Rtype};

use super::{ProofError, VotingKey};
use crate::Seal;
use crate::answer::{FLAG_TC, Query, TCP_REPLY_BYTES, UDP_REPLY_BYTES, ZONEVERSION};
use crate::trie::{Hash, Key, Path, Trie, read_at_most};

/// From the range for local use (RFC 6891 §9).
pub const OPTION_CODE: u16 = 65_207;
/// An empty option that makes an ask a [follow-up](Ask::follow_up).
pub const FOLLOW_UP_CODE: u16 = 65_208;

/// The text of the mark on evidence in an outage, if the replica would not show its serial.
pub const OUTAGE_WITHOUT_SERIAL: &str = "outage without serial";

/// More than fit in a message.
const MAX_LEAVES: usize = 512;
/// Sites are numbered by a byte.
const MAX_SITES: usize = 255;
/// The length of an encoded [`Ask`].
const ASK_BYTES: u16 = 9;

/// What a query asks for in place of its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ask {
    /// How much.
    pub wants: Wants,
    /// The query waits until a version of this height is exposed. A marked reply may be lower.
    pub min_height: u64,
}

/// The kinds of [`Ask`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Wants {
    /// A [`Proof`] with an empty roster.
    Proof,
    /// An [`Attestation`].
    Digest,
    /// A [`Proof`] with the roster.
    ProofAndRoster,
    /// A [`Proof`] with the roster, and the log's pauses, by which a guard detects a rollback.
    ProofAndPauses,
}

impl Ask {
    /// The message that asks this about `query`. It keeps all that an answer depends on: the
    /// question, the DO bit, and the wish for ZONEVERSION.
    pub fn query(&self, id: u16, query: &Query) -> Vec<u8> {
        self.message(id, query, &[])
    }

    /// The same for a client that knows already that `min_height` is fresh enough. The query then waits
    /// only for that height, and **its reply does not vouch for freshness**, marked or not.
    pub fn follow_up(&self, id: u16, query: &Query) -> Vec<u8> {
        self.message(id, query, &[FOLLOW_UP_CODE, 0])
    }

    fn message(&self, id: u16, query: &Query, option: &[u16]) -> Vec<u8> {
        let dnssec_ok = query.edns().is_some_and(|edns| edns.dnssec_ok);
        let version: &[u16] = if query.wants_version() { &[ZONEVERSION, 0] } else { &[] };
        let options_bytes = 2 * (version.len() + option.len()) as u16 + 4 + ASK_BYTES;
        let flags = u16::from(dnssec_ok) << 15;
        let put = |out: &mut Vec<u8>, words: &[u16]| {
            words.iter().for_each(|it| out.extend(it.to_be_bytes()))
        };
        let mut out = Vec::with_capacity(query.name().len() + 64);
        put(&mut out, &[id, 0, 1, 0, 0, 1]);
        out.extend(query.name());
        put(&mut out, &[query.qtype().to_int(), query.qclass().to_int()]);
        out.push(0);
        put(&mut out, &[Rtype::OPT.to_int(), UDP_REPLY_BYTES as u16, 0, flags, options_bytes]);
        put(&mut out, version);
        put(&mut out, option);
        put(&mut out, &[OPTION_CODE, ASK_BYTES]);
        self.serialize(&mut out).expect("a vector takes any input");
        out
    }
}

/// What a reply holds. None of it has been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    /// The replica does not vouch that it is fresh (Extended DNS Error 3).
    pub marked: bool,
    /// The mark tells of an outage: the replica would give this answer to any client.
    pub in_outage: bool,
    /// It would leave the SOA out of a denial, since a higher serial may have been saved.
    pub doubts_serial: bool,
    /// The option's data.
    pub body: Body,
}

/// The data of the option in a reply.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// For [`Wants::Proof`] and [`Wants::ProofAndRoster`].
    Proof(Box<Proof>),
    /// For [`Wants::Digest`].
    Digest(Attestation),
    /// For [`Wants::ProofAndPauses`]. The entry's path leads to [`Proof::books_root`].
    ProofAndPauses(Box<Proof>, ProvenLeaf),
}

/// The leaves behind one answer, in one sealed version.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    /// The version's seal.
    pub seal: Seal,
    /// With the root that the paths lead to, it makes the seal's root.
    pub books_root: Hash,
    /// The voting keys by site, or none.
    #[borsh(deserialize_with = "read_at_most::<MAX_SITES, _>")]
    pub roster: Vec<VotingKey>,
    /// In the order of their keys.
    #[borsh(deserialize_with = "read_at_most::<MAX_LEAVES, _>")]
    pub leaves: Vec<ProvenLeaf>,
}

/// One entry of a trie.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvenLeaf {
    /// In the zone, the NSEC3 hash of its name.
    pub key: Key,
    /// The leaf. It must not be read before the path is checked.
    #[borsh(deserialize_with = "read_value")]
    pub value: Vec<u8>,
    /// Leads to the root of the trie.
    pub path: Path,
}

impl ProvenLeaf {
    /// The entry of `trie` under `key`, if it has one.
    pub fn of(trie: &Trie, key: &Key) -> Option<Self> {
        Some(Self { key: *key, value: trie.get(key)?.to_vec(), path: trie.prove(key)? })
    }
}

/// A replica's word for the leaves behind an answer. Only the channel authenticates it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    /// The version that it read.
    pub height: u64,
    /// See [`Reading::digest`](super::Reading::digest).
    pub digest: Hash,
}

impl Evidence {
    /// Reads the reply to an [`Ask::query`]. Matching it with that query is up to the caller.
    pub fn parse(reply: &[u8]) -> Result<Evidence, ProofError> {
        let reply = Query::parse_reply(reply).ok_or(ProofError::Malformed)?;
        let (rcode, truncated) = (reply.flags() as u8 & 0xf, reply.flags() & FLAG_TC != 0);
        if rcode != 0 || truncated {
            return Err(ProofError::Declined { rcode, truncated });
        }
        let options = || reply.edns().into_iter().flat_map(|edns| edns.options());
        let stale = ExtendedErrorCode::STALE_ANSWER.to_int().to_be_bytes();
        let mut errors = options().filter(|(code, _)| *code == OptionCode::EXTENDED_ERROR.to_int());
        let mark = errors.find_map(|(_, data)| data.strip_prefix(&stale));
        let doubts_serial = mark == Some(OUTAGE_WITHOUT_SERIAL.as_bytes());
        let (marked, in_outage) = (mark.is_some(), doubts_serial || mark == Some(b"outage"));
        let data = options().find(|(code, _)| *code == OPTION_CODE);
        let body = data.and_then(|(_, data)| borsh::from_slice(data).ok());
        Ok(Evidence { marked, in_outage, doubts_serial, body: body.ok_or(ProofError::Malformed)? })
    }
}

impl Body {
    /// For [`Reply::set_evidence`](crate::answer::Reply::set_evidence).
    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("a vector takes any input")
    }
}

fn read_value(reader: &mut impl Read) -> io::Result<Vec<u8>> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > TCP_REPLY_BYTES {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a leaf larger than a message"));
    }
    let mut value = vec![0; length];
    reader.read_exact(&mut value)?;
    Ok(value)
}
