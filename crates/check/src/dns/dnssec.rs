//! Keys, RRSIG (RFC 4034, 4035, 6605, 8080) and NSEC3 (RFC 5155).

use std::collections::HashSet;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, UnparsedPublicKey};
use base64::prelude::{BASE64_STANDARD, Engine};
use ed25519_dalek::{Signature, VerifyingKey};
use sha1::{Digest, Sha1};

use super::{NSEC3, Name, RRSIG, Reader, Record, put_record};

const ECDSA_P256: u8 = 13;
pub const ED25519: u8 = 15;

/// The owner and the data of a KEY or DNSKEY record in text form.
pub fn parse_key(text: &str) -> Result<(Name, Vec<u8>)> {
    let line = text.lines().find(|line| !line.starts_with(';')).context("no key record")?;
    let words: Vec<_> = line.split_whitespace().collect();
    let at = words.iter().position(|&word| word == "KEY" || word == "DNSKEY");
    let Some([_, flags, "3", "15", key @ ..]) = at.map(|at| &words[at..]) else {
        anyhow::bail!("not an Ed25519 key: {line}");
    };
    let flags = flags.parse::<u16>()?.to_be_bytes();
    let data = [&flags[..], &[3, ED25519], &BASE64_STANDARD.decode(key.concat())?].concat();
    Ok((Name::from_text(words[0]), data))
}

/// RFC 4034, appendix B.
pub fn key_tag(data: &[u8]) -> u16 {
    let weighted = data.iter().zip([256, 1].into_iter().cycle());
    let sum: u32 = weighted.map(|(&byte, weight)| u32::from(byte) * weight).sum();
    (sum + (sum >> 16)) as u16
}

fn verifies(dnskey: &[u8], message: &[u8], signature: &[u8]) -> bool {
    match dnskey {
        [_, _, 3, ED25519, key @ ..] => VerifyingKey::try_from(key)
            .and_then(|key| key.verify_strict(message, &Signature::from_slice(signature)?))
            .is_ok(),
        [_, _, 3, ECDSA_P256, key @ ..] => {
            let point = UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, [&[4], key].concat());
            point.verify(message, signature).is_ok()
        }
        _ => false,
    }
}

/// A DNSKEY set.
#[derive(Clone)]
pub struct KeySet {
    /// The data of each record.
    pub keys: Vec<Vec<u8>>,
    /// The Unix times at which some cache may hold it.
    pub cached_s: Range<u32>,
}

/// Until when a cache may keep a record of this section: for its TTL, and no longer than it is signed.
pub fn cached_until_s(record: &Record, section: &[Record], now_s: u32) -> u32 {
    let covers = |it: &&Record| {
        it.rtype == RRSIG
            && it.owner == record.owner
            && it.data.starts_with(&record.rtype.to_be_bytes())
    };
    let expiry = |it: &Record| Reader::new(it.data.get(8..)?).u32().ok();
    let latest_s = section.iter().filter(covers).filter_map(expiry).max().unwrap_or(now_s);
    latest_s.min(now_s.saturating_add(record.ttl)).max(now_s + 1)
}

/// Stands for resolvers that have each cached one of the `key_sets`. Each must accept all records
/// that its cache may hold at the same time as that set.
pub struct Validator {
    origin: Name,
    pub key_sets: Vec<KeySet>,
    verified: HashSet<Vec<u8>>,
}

impl Validator {
    pub fn new(origin: Name, key_sets: Vec<KeySet>) -> Self {
        Self { origin, key_sets, verified: HashSet::new() }
    }

    /// Checks every signature in a section, and that every RRset not of type `unsigned` has one for
    /// each set of keys that it may meet.
    pub fn section(&mut self, records: &[Record], unsigned: Option<u16>, now_s: u32) -> Result<()> {
        let mut signed = Vec::new();
        for rrsig in records.iter().filter(|record| record.rtype == RRSIG) {
            signed.push((&rrsig.owner, self.signature(rrsig, records, now_s)?));
        }
        for record in records.iter().filter(|it| it.rtype != RRSIG && Some(it.rtype) != unsigned) {
            let (Record { owner, rtype, .. }, until_s) =
                (record, cached_until_s(record, records, now_s));
            let meets = |it: &&KeySet| it.cached_s.start < until_s && now_s < it.cached_s.end;
            let mut sets = self.key_sets.iter().filter(meets).peekable();
            let has_signed = |key: &Vec<u8>| signed.contains(&(owner, (*rtype, key_tag(key))));
            let suits_all = sets.peek().is_some() && sets.all(|it| it.keys.iter().any(has_signed));
            ensure!(suits_all, "type {rtype} is not signed");
        }
        Ok(())
    }

    /// RFC 4035, 5.3. Returns the type covered, and the key's tag.
    fn signature(&mut self, rrsig: &Record, records: &[Record], now_s: u32) -> Result<(u16, u16)> {
        let mut reader = Reader::new(&rrsig.data);
        let (rtype, algorithm_and_labels, ttl) = (reader.u16()?, reader.take(2)?, reader.u32()?);
        let (expiry, inception, tag) = (reader.u32()?, reader.u32()?, reader.u16()?);
        ensure!(reader.name()? == self.origin, "another signer");
        let mut keys = self.key_sets.iter().flat_map(|it| &it.keys);
        let key = keys.find(|it| key_tag(it) == tag).context("another key")?;
        let labels = rrsig.owner.labels().count() as u8;
        ensure!(
            algorithm_and_labels == [key.get(3).copied().unwrap_or(0), labels],
            "wrong algorithm or count of labels"
        );
        ensure!((inception..=expiry).contains(&now_s), "a signature is outside its time");

        let covered = |record: &&Record| record.owner == rrsig.owner && record.rtype == rtype;
        let mut rrset: Vec<_> = records.iter().filter(covered).collect();
        rrset.sort_by_key(|record| &record.data);
        let mut signed = [&rrsig.data[..18], &self.origin.0].concat();
        for record in rrset {
            ensure!(record.ttl <= ttl, "a TTL is above the signed one");
            put_record(&mut signed, &record.owner, (rtype, 1), ttl, &record.data);
        }
        let both = [reader.rest(), &signed].concat();
        if !self.verified.contains(&both) {
            ensure!(
                verifies(key, &signed, reader.rest()),
                "the signature over type {rtype} is false"
            );
            self.verified.insert(both);
        }
        Ok((rtype, tag))
    }
}

pub type Hash = [u8; 20];

/// With no salt and no further iterations, as RFC 9276 asks.
pub fn hash(name: &Name) -> Hash {
    Sha1::digest(&name.0).into()
}

pub struct Nsec3 {
    pub owner: Hash,
    pub next: Hash,
    low_types: Vec<u8>,
}

impl Nsec3 {
    pub fn all_in(records: &[Record]) -> Result<Vec<Self>> {
        records.iter().filter(|record| record.rtype == NSEC3).map(Self::parse).collect()
    }

    fn parse(record: &Record) -> Result<Self> {
        let mut reader = Reader::new(&record.data);
        ensure!(reader.take(5)? == [1, 0, 0, 0, 0], "an NSEC3 has opt-out, iterations or salt");
        let next = reader.string()?.try_into()?;
        let low_types =
            if reader.take(1).is_ok_and(|it| it == [0]) { reader.string()? } else { &[] };
        let owner = from_base32(record.owner.labels().next().unwrap_or_default());
        Ok(Self { owner: owner.context("an NSEC3's owner")?, next, low_types: low_types.to_vec() })
    }

    pub fn covers(&self, hash: &Hash) -> bool {
        let (above, below) = (self.owner < *hash, *hash < self.next);
        if self.owner < self.next { above && below } else { above || below }
    }

    /// For types below 256.
    pub fn has(&self, rtype: u16) -> bool {
        self.low_types.get(usize::from(rtype / 8)).is_some_and(|it| it & (0x80 >> (rtype % 8)) != 0)
    }
}

fn from_base32(label: &[u8]) -> Option<Hash> {
    let mut bytes = Vec::new();
    for group in label.chunks(8) {
        let push = |bits: u64, &digit| Some(bits << 5 | u64::from(char::from(digit).to_digit(32)?));
        bytes.extend(&group.iter().try_fold(0, push)?.to_be_bytes()[3..]);
    }
    bytes.try_into().ok()
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::{Signer, SigningKey};

    use super::*;
    use crate::dns::TXT;

    #[test]
    fn a_record_must_suit_each_set_of_keys_that_a_cache_may_hold_beside_it() {
        let origin = Name::from_text("quill.");
        let [signer, other] = [1, 2].map(|byte| SigningKey::from_bytes(&[byte; 32]));
        let dnskey =
            |it: &SigningKey| [&[1, 1, 3, ED25519][..], it.verifying_key().as_bytes()].concat();
        // It is given at 100 with a TTL of 300.
        let is_valid = |expiry_s: u32, other_cached_s| {
            let mut rrsig = vec![0, TXT as u8, ED25519, 1];
            rrsig.extend([300, expiry_s, 0].map(u32::to_be_bytes).as_flattened());
            rrsig.extend(key_tag(&dnskey(&signer)).to_be_bytes().iter().chain(&origin.0));
            let mut signed = rrsig.clone();
            put_record(&mut signed, &origin, (TXT, 1), 300, &[0]);
            rrsig.extend(signer.sign(&signed).to_bytes());
            let record = |rtype, data| Record { owner: origin.clone(), rtype, ttl: 300, data };
            let set = |key, cached_s| KeySet { keys: vec![dnskey(key)], cached_s };
            let sets = vec![set(&signer, 0..999), set(&other, other_cached_s)];
            let section = [record(TXT, vec![0]), record(RRSIG, rrsig)];
            Validator::new(origin.clone(), sets).section(&section, None, 100).is_ok()
        };
        assert!(is_valid(999, 0..100) && !is_valid(999, 0..101));
        assert!(is_valid(999, 400..999) && !is_valid(999, 399..999));
        assert!(is_valid(200, 200..999) && !is_valid(200, 199..999));
    }
}
