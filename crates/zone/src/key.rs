//! The public half of the cluster key, which is Ed25519 (RFC 8080), and the start of an RRSIG.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use borsh::{BorshDeserialize, BorshSerialize};
use domain::base::iana::Rtype;

use crate::{KeyId, Name, PublicKey};

/// Ed25519's DNSSEC algorithm number.
pub const ALGORITHM: u8 = 15;
/// The length of an RRSIG's rdata before the signer's name.
const RRSIG_HEADER_BYTES: usize = 18;

/// The cluster key. It signs the seals, and also the zone until the first rollover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ZoneKey(pub [u8; 32]);

/// Text that is not the DNSKEY record of a zone key.
#[derive(Debug, thiserror::Error)]
#[error("expected a record such as `example. 3600 IN DNSKEY 257 3 15 <32 bytes in base64>`")]
pub struct DnskeyError;

impl ZoneKey {
    /// It as a key that signs the zone.
    pub fn public(&self) -> PublicKey {
        PublicKey::Ed25519(self.0)
    }

    /// The key tag (RFC 4034 appendix B).
    pub fn tag(&self) -> u16 {
        self.public().id().tag
    }

    /// The DNSKEY as a line of a zone file, without the line's end.
    pub fn dnskey_text(&self, origin: &Name) -> String {
        self.public().dnskey_text(origin)
    }

    /// Reads the key from such a line. The owner, TTL and class are not looked at.
    pub fn from_dnskey_text(text: &str) -> Result<ZoneKey, DnskeyError> {
        let record = text.split(';').next().unwrap_or_default();
        let words: Vec<&str> = record.split_whitespace().collect();
        let at = words.iter().position(|word| *word == "DNSKEY").ok_or(DnskeyError)?;
        let ["257", "3", "15", key @ ..] = &words[at + 1..] else { return Err(DnskeyError) };
        let key = BASE64.decode(key.concat()).map_err(|_| DnskeyError)?;
        key.try_into().map(ZoneKey).map_err(|_| DnskeyError)
    }

    /// Whether this key signed `message`, by the strict rule: what passes here passes everywhere.
    pub fn verify(&self, message: &[u8], signature: &[u8; 64]) -> bool {
        self.public().verify(message, signature)
    }
}

/// The tag (RFC 4034 appendix B) of a DNSKEY or KEY record with these flags and this Ed25519 key.
pub fn tag(flags: u16, public_key: &[u8; 32]) -> u16 {
    PublicKey::Ed25519(*public_key).tag_with(flags)
}

/// The length of a DS digest, if its type is a known one. One digest of the wrong length would make
/// other servers reject the whole exported zone.
pub fn ds_digest_bytes(digest_type: u8) -> Option<usize> {
    match digest_type {
        1 => Some(20),             // SHA-1
        2 | 3 | 5 | 6 => Some(32), // SHA-256, the two GOST hashes, SM3
        4 => Some(48),             // SHA-384
        _ => None,
    }
}

/// Sets the algorithm and the tag in what begins like an RRSIG's rdata.
#[inline]
pub(crate) fn name_key(rrsig: &mut [u8], key: KeyId) {
    rrsig[2] = key.algorithm;
    rrsig[16..RRSIG_HEADER_BYTES].copy_from_slice(&key.tag.to_be_bytes());
}

/// When a signature holds, in seconds since 1970 modulo 2³² (RFC 4034 §3.1.5).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Validity {
    /// The first second.
    pub inception: u32,
    /// The last second.
    pub expiration: u32,
}

impl Validity {
    /// Whether it ended before `time_s`. Times are compared as serial numbers (RFC 1982).
    #[inline]
    pub fn has_expired_by(&self, time_s: u32) -> bool {
        let age_s = time_s.wrapping_sub(self.inception);
        age_s > self.expiration.wrapping_sub(self.inception) && age_s.cast_signed() > 0
    }

    /// An RRSIG's rdata before the signer's name. `labels` counts the owner's, without the root.
    pub(crate) fn rrsig_header(
        &self,
        covered: Rtype,
        labels: u8,
        ttl_s: u32,
        key: KeyId,
    ) -> [u8; RRSIG_HEADER_BYTES] {
        let mut header = [0; RRSIG_HEADER_BYTES];
        header[..2].copy_from_slice(&covered.to_int().to_be_bytes());
        header[3] = labels;
        header[4..8].copy_from_slice(&ttl_s.to_be_bytes());
        header[8..12].copy_from_slice(&self.expiration.to_be_bytes());
        header[12..16].copy_from_slice(&self.inception.to_be_bytes());
        name_key(&mut header, key);
        header
    }

    /// An RRSIG's rdata before the signature. Followed by the RRset in canonical form, it is
    /// the data that the signature covers (RFC 4034 §3.1.8.1).
    pub(crate) fn rrsig_prefix(
        &self,
        covered: Rtype,
        labels: u8,
        ttl_s: u32,
        key: KeyId,
        origin: &Name,
    ) -> Vec<u8> {
        // With room for what usually follows: a signature, one DS or one NSEC3 record.
        let mut prefix = Vec::with_capacity(128);
        prefix.extend(self.rrsig_header(covered, labels, ttl_s, key));
        prefix.extend(origin.as_slice().iter().map(u8::to_ascii_lowercase));
        prefix
    }
}
