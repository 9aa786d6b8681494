//! The seal: the zone key's signature over a version's root.
//!
//! It is an ordinary signed record, so that any validator can check it:
//!
//! ```text
//! _seal.example. 0 IN TXT "septet=1" "height=812" "serial=2027010144" "time_ms=1798773754000"
//!                         "roster=<hex>" "root=<hex>" "whole=true"
//! ```
//!
//! If changes are [`Pending`], two strings such as `"pending=3" "since=809"` follow.
//! Once another key has signed the zone, the two records are served only in class CH.

use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize, io};
use domain::base::iana::{Class, Rtype};

use crate::key::{Validity, ZoneKey};
use crate::trie::Hash;
use crate::{Name, Pending, Revision};

/// The first label of the seal's owner, in wire form.
pub const SEAL_LABEL: &[u8] = b"\x05_seal";
/// A cached seal would be an old seal.
pub(crate) const SEAL_TTL_S: u32 = 0;
/// In an encoded claim this stands in the place of `whole`, and says that [`Pending`] ends it.
const WHOLE_AND_PENDING: u8 = 2;
/// Added to that byte.
const HAS_LATER_KEYS: u8 = 4;

/// A version's root, from those of the zone's trie and of the books.
pub fn root(zone: &Hash, books: &Hash) -> Hash {
    let mut hasher = blake3::Hasher::new_derive_key("septet version root 1");
    hasher.update(zone).update(books).finalize().into()
}

/// What a seal says of a version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Claim {
    /// The block that made the version.
    pub height: u64,
    /// The serial of its SOA.
    pub serial: u32,
    /// The block's time, since 1970.
    pub time_ms: u64,
    /// The digest of the roster in force.
    pub roster: Hash,
    /// See [`root`].
    pub root: Hash,
    /// False while the zone is being signed for the first time. Such a version is never served.
    pub whole: bool,
    /// That of the seal's RRSIG.
    pub validity: Validity,
    /// None in an exact version, and so always while the cluster has no serial period.
    pub pending: Option<Pending>,
    /// Another key than the cluster key has signed in this zone. The seal is then of format 2, so a
    /// program that would misread the leaves takes none of them.
    pub has_later_keys: bool,
}

/// Rule: an exact version's claim has the encoding of format 6, which disks and old clients hold.
impl BorshSerialize for Claim {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            height,
            serial,
            time_ms,
            roster,
            root,
            whole,
            validity,
            pending,
            has_later_keys,
        } = self;
        let form = if pending.is_some() { WHOLE_AND_PENDING } else { u8::from(*whole) };
        let form = form | (HAS_LATER_KEYS * u8::from(*has_later_keys));
        (height, serial, time_ms, roster, root, form, validity).serialize(writer)?;
        pending.iter().try_for_each(|pending| pending.serialize(writer))
    }
}

impl BorshDeserialize for Claim {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (height, serial, time_ms, roster, root, form, validity): (_, _, _, _, _, u8, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (has_later_keys, form) = (form & HAS_LATER_KEYS != 0, form & !HAS_LATER_KEYS);
        let pending = match form {
            0 | 1 => None,
            WHOLE_AND_PENDING => Some(Pending::deserialize_reader(reader)?),
            _ => return Err(io::ErrorKind::InvalidData.into()),
        };
        Ok(Self {
            height,
            serial,
            time_ms,
            roster,
            root,
            whole: form != 0,
            validity,
            pending,
            has_later_keys,
        })
    }
}

impl Claim {
    /// Which state of the zone it seals.
    pub fn revision(&self) -> Revision {
        Revision { serial: self.serial, pending: self.pending.map_or(0, |it| it.versions.get()) }
    }

    /// Whether the zone has not changed since its serial rose.
    pub fn is_exact(&self) -> bool {
        self.pending.is_none()
    }

    /// Its time as an RRSIG counts it: in seconds, modulo 2³².
    pub fn time_s(&self) -> u32 {
        (self.time_ms / 1000) as u32
    }

    /// What the RRSIG of `_seal.<origin> TXT` signs (RFC 4034 §3.1.8.1).
    pub fn message(&self, origin: &Name, key: &ZoneKey) -> Vec<u8> {
        let rdata = self.txt_rdata();
        let mut message = self.rrsig_prefix(origin, key);
        message.extend(SEAL_LABEL);
        message.extend(origin.as_slice().to_ascii_lowercase());
        message.extend(Rtype::TXT.to_int().to_be_bytes());
        message.extend(Class::IN.to_int().to_be_bytes());
        message.extend(SEAL_TTL_S.to_be_bytes());
        message.extend((rdata.len() as u16).to_be_bytes());
        message.extend(rdata);
        message
    }

    fn rrsig_prefix(&self, origin: &Name, key: &ZoneKey) -> Vec<u8> {
        // The origin's count includes the root, which an RRSIG's does not, and lacks `_seal`.
        let labels = origin.label_count() as u8;
        self.validity.rrsig_prefix(Rtype::TXT, labels, SEAL_TTL_S, key.public().id(), origin)
    }

    fn txt_rdata(&self) -> Vec<u8> {
        let mut strings = vec![
            format!("septet={}", 1 + u8::from(self.has_later_keys)),
            format!("height={}", self.height),
            format!("serial={}", self.serial),
            format!("time_ms={}", self.time_ms),
            format!("roster={}", hex::encode(self.roster)),
            format!("root={}", hex::encode(self.root)),
            format!("whole={}", self.whole),
        ];
        if let Some(Pending { versions, since_height }) = self.pending {
            strings.extend([format!("pending={versions}"), format!("since={since_height}")]);
        }
        strings.iter().flat_map(|text| [text.len() as u8].into_iter().chain(text.bytes())).collect()
    }
}

/// A claim with its signature. Holding one proves nothing until [`Seal::verify`] has passed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    /// What is signed.
    pub claim: Claim,
    /// The zone key's signature over [`Claim::message`].
    pub signature: [u8; 64],
}

impl Seal {
    /// Whether `key` signed the claim. Its age is the caller's to judge.
    pub fn verify(&self, origin: &Name, key: &ZoneKey) -> bool {
        key.verify(&self.claim.message(origin, key), &self.signature)
    }

    /// The rdata of `_seal.<origin> TXT`.
    pub fn txt_rdata(&self) -> Vec<u8> {
        self.claim.txt_rdata()
    }

    /// The rdata of that record's RRSIG.
    pub fn rrsig_rdata(&self, origin: &Name, key: &ZoneKey) -> Vec<u8> {
        let mut rdata = self.claim.rrsig_prefix(origin, key);
        rdata.extend(self.signature);
        rdata
    }

    /// Reads a seal from the rdata of its two records, and does not verify it.
    pub fn parse(txt_rdata: &[u8], rrsig_rdata: &[u8]) -> Option<Seal> {
        let time_at = |at: usize| Some(u32::from_be_bytes(*rrsig_rdata.get(at..)?.first_chunk()?));
        let mut fields = Fields(txt_rdata);
        let claim = Claim {
            has_later_keys: fields.text("septet=")? == "2",
            height: fields.value("height=")?,
            serial: fields.value("serial=")?,
            time_ms: fields.value("time_ms=")?,
            roster: hex::FromHex::from_hex(fields.text("roster=")?).ok()?,
            root: hex::FromHex::from_hex(fields.text("root=")?).ok()?,
            whole: fields.value("whole=")?,
            validity: Validity { expiration: time_at(8)?, inception: time_at(12)? },
            pending: (fields.value("pending=").zip(fields.value("since=")))
                .map(|(versions, since_height)| Pending { versions, since_height }),
        };
        let signature = *rrsig_rdata.last_chunk()?;
        // A claim has one spelling. This also refuses other formats and trailing strings.
        (claim.txt_rdata() == txt_rdata).then_some(Seal { claim, signature })
    }
}

/// The strings of a TXT record that are still to be read.
struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    fn text(&mut self, name: &str) -> Option<&'a str> {
        let (length, rest) = self.0.split_first()?;
        let (string, rest) = rest.split_at_checked(usize::from(*length))?;
        self.0 = rest;
        str::from_utf8(string).ok()?.strip_prefix(name)
    }

    fn value<T: FromStr>(&mut self, name: &str) -> Option<T> {
        self.text(name)?.parse().ok()
    }
}
