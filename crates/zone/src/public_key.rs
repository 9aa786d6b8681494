//! A key that signs the zone, of either algorithm, and the records that publish it.

use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, UnparsedPublicKey};
use base64::prelude::{BASE64_STANDARD, Engine};
use borsh::{BorshDeserialize, BorshSerialize};
use domain::base::iana::SecurityAlgorithm;
use domain::rdata::Dnskey;
use ed25519_dalek::{Signature, VerifyingKey};
use sha2::{Digest, Sha256, Sha384};

use crate::Name;

/// The TTL of the apex DNSKEY, and of the DS that is offered to the parent.
pub const DNSKEY_TTL_S: u32 = 3600;
/// Zone key and secure entry point (RFC 4034 §2.1.1).
const FLAGS: u16 = 257;
/// The only value there is (RFC 4034 §2.1.2).
const PROTOCOL: u8 = 3;

/// The public half of a combined signing key. Either kind's signatures have 64 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PublicKey {
    /// Algorithm 15 (RFC 8080).
    Ed25519([u8; 32]),
    /// Algorithm 13 (RFC 6605).
    P256([u8; 64]),
}

/// How an RRSIG names its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyId {
    /// The DNSSEC algorithm's number.
    pub algorithm: u8,
    /// RFC 4034 appendix B.
    pub tag: u16,
}

impl PublicKey {
    /// Its algorithm and tag.
    pub fn id(&self) -> KeyId {
        KeyId { algorithm: self.parts().0, tag: self.tag_with(FLAGS) }
    }

    /// Its tag in a DNSKEY or KEY record with these flags.
    pub fn tag_with(&self, flags: u16) -> u16 {
        let (algorithm, bytes) = self.parts();
        let record = Dnskey::new(flags, PROTOCOL, SecurityAlgorithm::from_int(algorithm), bytes);
        record.expect("a key fits in a record").key_tag()
    }

    /// The data of its DNSKEY and CDNSKEY.
    pub fn dnskey_rdata(&self) -> Vec<u8> {
        let (algorithm, bytes) = self.parts();
        [&FLAGS.to_be_bytes(), &[PROTOCOL, algorithm], bytes].concat()
    }

    /// Its DNSKEY as a line of a zone file, without the line's end.
    pub fn dnskey_text(&self, origin: &Name) -> String {
        let ((algorithm, bytes), origin) = (self.parts(), origin.fmt_with_dot());
        let key = BASE64_STANDARD.encode(bytes);
        format!("{origin} {DNSKEY_TTL_S} IN DNSKEY {FLAGS} {PROTOCOL} {algorithm} {key}")
    }

    /// The key that has this DNSKEY, if any.
    pub fn from_dnskey_rdata(rdata: &[u8]) -> Option<Self> {
        let bytes = rdata.get(4..)?;
        let key = bytes.try_into().map(Self::Ed25519).or_else(|_| bytes.try_into().map(Self::P256));
        key.ok().filter(|key| key.dnskey_rdata() == rdata)
    }

    /// The data of its DS and CDS, with SHA-256 (RFC 4509).
    pub fn ds_rdata(&self, origin: &Name) -> Vec<u8> {
        let KeyId { algorithm, tag } = self.id();
        let digest = self.ds_digest(origin, 2).expect("that is SHA-256");
        [&tag.to_be_bytes(), &[algorithm, 2], &digest[..]].concat()
    }

    /// The digest in its DS of this type, if that is SHA-1, SHA-256 or SHA-384 (RFC 4034 §5.1.4).
    pub fn ds_digest(&self, origin: &Name, digest_type: u8) -> Option<Vec<u8>> {
        let input = [origin.as_slice().to_ascii_lowercase(), self.dnskey_rdata()].concat();
        match digest_type {
            1 => Some(sha1::Sha1::digest(input).to_vec()),
            2 => Some(Sha256::digest(input).to_vec()),
            4 => Some(Sha384::digest(input).to_vec()),
            _ => None,
        }
    }

    /// Its DS for the parent zone, as a line of a zone file.
    pub fn ds_text(&self, origin: &Name) -> String {
        let (digest, KeyId { algorithm, tag }) =
            (hex::encode_upper(&self.ds_rdata(origin)[4..]), self.id());
        format!("{} {DNSKEY_TTL_S} IN DS {tag} {algorithm} 2 {digest}", origin.fmt_with_dot())
    }

    /// Whether it signed `message`. Ed25519 is held to the strict rule: what passes here passes everywhere.
    pub fn verify(&self, message: &[u8], signature: &[u8; 64]) -> bool {
        match self {
            Self::Ed25519(key) => VerifyingKey::from_bytes(key)
                .and_then(|key| key.verify_strict(message, &Signature::from_bytes(signature)))
                .is_ok(),
            Self::P256(key) => {
                let uncompressed = [&[4], &key[..]].concat();
                let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, uncompressed);
                key.verify(message, signature).is_ok()
            }
        }
    }

    fn parts(&self) -> (u8, &[u8]) {
        match self {
            Self::Ed25519(bytes) => (15, bytes),
            Self::P256(bytes) => (13, bytes),
        }
    }
}
