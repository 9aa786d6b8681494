//! Just enough of a validator for a zone with one Ed25519 key and NSEC3 without salt or opt-out.
//! It is written from the RFCs, and shares no code with the signer or the server.

use crate::dns::{self, Record, Reply};
use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use domain::{base::iana::Rtype, utils::base32};
use ed25519_dalek::{Signature, VerifyingKey};
use sha1::{Digest, Sha1};
use std::{
    collections::{BTreeMap, HashSet},
    time::SystemTime,
};

/// How many good signatures are remembered. The SOA's and the apex's come with every denial.
const REMEMBERED: usize = 10_000;

/// What the NSEC3 records of a reply must prove.
pub(super) enum Denial {
    None,
    /// This child of the apex does not exist.
    NoName(String),
    /// This name is delegated, and has no DS.
    NoDs(String),
}

pub(crate) struct Validator {
    dnskey: Record,
    key: VerifyingKey,
    /// Signed data, each followed by its signature.
    verified: HashSet<Vec<u8>>,
}

impl Validator {
    pub fn new(origin: &str, dnskey: &str) -> Result<Self> {
        let words: Vec<_> = dnskey.split_whitespace().collect();
        let [_, ttl, "IN", "DNSKEY", "257", "3", "15", key] = words[..] else {
            anyhow::bail!("this is not the DNSKEY record of an Ed25519 key: {dnskey}");
        };
        let key = VerifyingKey::try_from(&BASE64_STANDARD.decode(key)?[..])?;
        let rdata = [&[1, 1, 3, 15], &key.as_bytes()[..]].concat();
        let dnskey = Record { name: origin.into(), rtype: Rtype::DNSKEY, ttl: ttl.parse()?, rdata };
        Ok(Self { dnskey, key, verified: HashSet::new() })
    }

    pub fn dnskey(&self) -> &Record {
        &self.dnskey
    }

    /// Every RRset but NS and glue has one good signature, and there are no other signatures.
    pub fn check_signatures(&mut self, reply: &Reply) -> Result<()> {
        self.check_signatures_at(reply, SystemTime::UNIX_EPOCH.elapsed()?.as_secs() as u32)
    }

    /// The same, at a Unix time.
    pub fn check_signatures_at(&mut self, reply: &Reply, now: u32) -> Result<()> {
        let mut signed = 0;
        for section in [&reply.answer, &reply.authority] {
            let mut rrsets = BTreeMap::<_, Vec<_>>::new();
            for record in section.iter().filter(|r| ![Rtype::NS, Rtype::RRSIG].contains(&r.rtype)) {
                rrsets.entry((&record.name, record.rtype)).or_default().push(record);
            }
            for ((name, rtype), rrset) in rrsets {
                let covers = |r: &&Record| {
                    (r.rtype, &r.name) == (Rtype::RRSIG, name)
                        && r.rdata.starts_with(&rtype.to_int().to_be_bytes())
                };
                let rrsig = section.iter().find(covers).context("there is none");
                rrsig
                    .and_then(|rrsig| self.verify(rrsig, rrset, now))
                    .with_context(|| format!("the RRSIG of {name} {rtype}"))?;
                signed += 1;
            }
        }
        ensure!(reply.records(Rtype::RRSIG).count() == signed, "an RRSIG covers nothing");
        Ok(())
    }

    /// RFC 4035, section 5.3.
    fn verify(&mut self, rrsig: &Record, mut rrset: Vec<&Record>, now: u32) -> Result<()> {
        let (head, signature) = rrsig.rdata.split_last_chunk::<64>().context("it is too short")?;
        let (fields, signer) = head.split_first_chunk::<18>().context("it is too short")?;
        let number = |at: usize| u32::from_be_bytes([0, 1, 2, 3].map(|i| fields[at + i]));
        let (original_ttl, expiration, inception) = (number(4), number(8), number(12));
        let in_order = |a: u32, b: u32| b.wrapping_sub(a) < 1 << 31;
        let labels = rrsig.name.split('.').filter(|label| !label.is_empty()).count();
        ensure!(fields[2] == 15 && fields[16..] == self.tag(), "it names another key");
        ensure!(signer == wire(&self.dnskey.name), "it names another signer");
        ensure!(usize::from(fields[3]) == labels, "it counts {} labels", fields[3]);
        ensure!(in_order(inception, now) && in_order(now, expiration), "it is not valid now");
        ensure!(rrset.iter().all(|r| r.ttl == rrsig.ttl), "its TTL is not that of its records");
        ensure!(rrsig.ttl <= original_ttl, "the TTL is above the signed one");

        let mut signed = head.to_vec();
        rrset.sort_by_key(|record| &record.rdata);
        for record in rrset {
            dns::push_question(&mut signed, &record.name, record.rtype);
            signed.extend(original_ttl.to_be_bytes());
            signed.extend((record.rdata.len() as u16).to_be_bytes());
            signed.extend(&record.rdata);
        }
        let memo = [&signed, &signature[..]].concat();
        if !self.verified.contains(&memo) {
            let outcome = self.key.verify_strict(&signed, &Signature::from_bytes(signature));
            ensure!(outcome.is_ok(), "it does not verify");
            if self.verified.len() == REMEMBERED {
                self.verified.clear();
            }
            self.verified.insert(memo);
        }
        Ok(())
    }

    /// RFC 4034, appendix B.
    fn tag(&self) -> [u8; 2] {
        let words = self.dnskey.rdata.as_chunks().0.iter();
        let sum: u32 = words.map(|&word| u32::from(u16::from_be_bytes(word))).sum();
        ((sum + (sum >> 16)) as u16).to_be_bytes()
    }

    /// RFC 5155, sections 8.4, 8.6 and 8.9. The signatures must have been checked.
    pub(super) fn check_denial(&self, reply: &Reply, denial: &Denial) -> Result<()> {
        let origin = self.dnskey.name.as_str();
        let nsec3s = reply.authority.iter().filter(|record| record.rtype == Rtype::NSEC3);
        let links: Vec<_> = nsec3s.map(|r| Link::parse(r, origin)).collect::<Result<_>>()?;
        let matching = |name: &str| {
            let link = links.iter().find(|link| link.hash == nsec3_hash(name));
            link.with_context(|| format!("no NSEC3 matches {name}"))
        };
        let needed = match denial {
            Denial::None => 0,
            Denial::NoDs(name) => {
                ensure!(matching(name)?.types == ONLY_NS, "the NSEC3 of {name} has other types");
                1
            }
            Denial::NoName(name) => {
                matching(origin)?;
                for absent in [name, &format!("*.{origin}")] {
                    let hash = nsec3_hash(absent);
                    ensure!(links.iter().any(|link| link.covers(hash)), "no NSEC3 covers {absent}");
                }
                3
            }
        };
        ensure!(reply.records(Rtype::NSEC3).count() <= needed, "an NSEC3 proves nothing");
        Ok(())
    }
}

/// The type bitmap of an unsigned delegation.
const ONLY_NS: [u8; 3] = [0, 1, 0x20];

/// One NSEC3 record.
struct Link<'a> {
    hash: [u8; 20],
    next: [u8; 20],
    types: &'a [u8],
}

impl<'a> Link<'a> {
    fn parse(record: &'a Record, origin: &str) -> Result<Self> {
        let parse = || {
            let (label, parent) = record.name.split_once('.')?;
            let hash: Vec<u8> = base32::decode_hex(label).ok()?;
            // SHA-1, no opt-out, no iterations, no salt.
            let rest = record.rdata.strip_prefix(&[1, 0, 0, 0, 0, 20])?;
            let (&next, types) = rest.split_first_chunk()?;
            let in_zone = parent == origin.trim_start_matches('.');
            in_zone.then_some(Self { hash: hash.try_into().ok()?, next, types })
        };
        parse().with_context(|| format!("{record} is not of this zone's chain"))
    }

    fn covers(&self, hash: [u8; 20]) -> bool {
        match self.hash < self.next {
            true => self.hash < hash && hash < self.next,
            false => self.hash < hash || hash < self.next,
        }
    }
}

/// Whether an NSEC3 record in `reply` says that no name has this hash.
pub(crate) fn denies(reply: &Reply, origin: &str, hash: [u8; 20]) -> bool {
    reply.records(Rtype::NSEC3).any(|it| Link::parse(it, origin).is_ok_and(|it| it.covers(hash)))
}

fn wire(name: &str) -> Vec<u8> {
    let mut wire = Vec::new();
    dns::push_name(&mut wire, name);
    wire
}

/// The NSEC3 hash of a name, which has its final dot.
pub(crate) fn nsec3_hash(name: &str) -> [u8; 20] {
    Sha1::digest(wire(name)).into()
}
