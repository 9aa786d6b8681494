//! Just enough of a validator for a zone with keys of algorithm 13 or 15, and NSEC3 without salt or opt-out.
//! It is written from the RFCs, and shares no code with the signer or the server.

use crate::dns::{self, Record, Reply};
use anyhow::{Context, Result, ensure};
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, UnparsedPublicKey};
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
    /// The data of every DNSKEY that it trusts.
    keys: Vec<Vec<u8>>,
    /// An RRset may have a second signature, also by a key that is not published.
    is_rolling: bool,
    /// Signed data, each followed by its signature.
    verified: HashSet<Vec<u8>>,
}

impl Validator {
    pub fn new(origin: &str, dnskey: &str) -> Result<Self> {
        let words: Vec<_> = dnskey.split_whitespace().collect();
        let [_, ttl, "IN", "DNSKEY", "257", "3", algorithm @ ("13" | "15"), key] = words[..] else {
            anyhow::bail!("this is not the DNSKEY record of a zone key: {dnskey}");
        };
        let rdata = [&[1, 1, 3, algorithm.parse()?], &BASE64_STANDARD.decode(key)?[..]].concat();
        let dnskey = Record { name: origin.into(), rtype: Rtype::DNSKEY, ttl: ttl.parse()?, rdata };
        Ok(Self {
            keys: vec![dnskey.rdata.clone()],
            dnskey,
            is_rolling: false,
            verified: HashSet::new(),
        })
    }

    /// Also trusts the DNSKEY with this data, in a zone whose key is or has been rolled.
    pub fn roll_to(&mut self, rdata: &[u8]) {
        self.is_rolling = true;
        if self.keys.iter().all(|key| key != rdata) {
            self.keys.push(rdata.into());
        }
    }

    pub fn dnskey(&self) -> &Record {
        &self.dnskey
    }

    /// Every RRset but NS and glue has one good signature, and outside a rollover there is no other.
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
                let rrsigs = Vec::from_iter(
                    section.iter().filter(covers).take(1 + usize::from(self.is_rolling)),
                );
                self.verify_each(&rrsigs, rrset, now)
                    .with_context(|| format!("the RRSIG of {name} {rtype}"))?;
                signed += rrsigs.len();
            }
        }
        ensure!(reply.records(Rtype::RRSIG).count() == signed, "an RRSIG covers nothing");
        Ok(())
    }

    fn verify_each(&mut self, rrsigs: &[&Record], rrset: Vec<&Record>, now: u32) -> Result<()> {
        ensure!(!rrsigs.is_empty(), "there is none");
        let by_known = Vec::from_iter(rrsigs.iter().filter_map(|it| Some((*it, self.key_of(it)?))));
        ensure!(!by_known.is_empty(), "it names another key");
        by_known.iter().try_for_each(|(rrsig, key)| self.verify(rrsig, key, rrset.clone(), now))
    }

    fn key_of(&self, rrsig: &Record) -> Option<Vec<u8>> {
        let fields = rrsig.rdata.first_chunk::<18>()?;
        self.keys.iter().find(|key| fields[2] == key[3] && fields[16..] == tag(key)).cloned()
    }

    /// RFC 4035, section 5.3.
    fn verify(
        &mut self,
        rrsig: &Record,
        key: &[u8],
        mut rrset: Vec<&Record>,
        now: u32,
    ) -> Result<()> {
        let (head, signature) = rrsig.rdata.split_last_chunk::<64>().context("it is too short")?;
        let (fields, signer) = head.split_first_chunk::<18>().context("it is too short")?;
        let number = |at: usize| u32::from_be_bytes([0, 1, 2, 3].map(|i| fields[at + i]));
        let (original_ttl, expiration, inception) = (number(4), number(8), number(12));
        let in_order = |a: u32, b: u32| b.wrapping_sub(a) < 1 << 31;
        let labels = rrsig.name.split('.').filter(|label| !label.is_empty()).count();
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
            ensure!(verifies(key, &signed, signature), "it does not verify");
            if self.verified.len() == REMEMBERED {
                self.verified.clear();
            }
            self.verified.insert(memo);
        }
        Ok(())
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

/// RFC 4034, appendix B.
fn tag(dnskey: &[u8]) -> [u8; 2] {
    let words = dnskey.as_chunks().0.iter();
    let sum: u32 = words.map(|&word| u32::from(u16::from_be_bytes(word))).sum();
    ((sum + (sum >> 16)) as u16).to_be_bytes()
}

fn verifies(dnskey: &[u8], signed: &[u8], signature: &[u8; 64]) -> bool {
    let key = &dnskey[4..];
    if dnskey[3] == 13 {
        let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, [&[4], key].concat());
        return key.verify(signed, signature).is_ok();
    }
    let signature = Signature::from_bytes(signature);
    VerifyingKey::try_from(key).is_ok_and(|key| key.verify_strict(signed, &signature).is_ok())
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
