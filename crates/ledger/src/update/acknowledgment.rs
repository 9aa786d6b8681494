//! A replica's signed word on what became of an update. `docs/receipts.md` gives the formats.

use super::Refusal;
use crate::Site;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes};
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use septet_zone::{Name, Seal, ZoneKey, answer::Query, proof::roster_digest};

/// The EDNS option that asks for an [`Acknowledgment`], and that carries one in the reply. From
/// the range for local use (RFC 6891 section 9).
pub const OPTION: u16 = 65_302;

/// What a replica says of an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Finding {
    /// The zone's public key, which names the cluster.
    pub zone_key: ZoneKey,
    /// The [`digest`] of the update.
    pub update: [u8; 32],
    /// The reply's code. SERVFAIL is never signed.
    pub rcode: u8,
    /// The code of the reply's Extended DNS Error, or 0 if it has none.
    pub extended_error: u16,
}

impl Finding {
    /// Whether it says what became of the update. "Expired" does not: a replica forgets an update
    /// when its signature expires, and then gives that answer even for one that was saved.
    pub fn is_outcome(&self) -> bool {
        let expired = (Refusal::Expired.rcode().to_int(), Refusal::Expired.extended_error());
        (self.rcode, self.extended_error) != expired
    }

    /// The signature of `site` on this finding.
    pub fn sign(&self, site: Site, voting_key: &SigningKey) -> [u8; 64] {
        voting_key.sign(&self.message(site)).to_bytes()
    }

    /// Whether `signature` is that of `site`, whose key is `voting_key`.
    pub fn is_signed_by(
        &self,
        site: Site,
        voting_key: &VerifyingKey,
        signature: &[u8; 64],
    ) -> bool {
        voting_key.verify_strict(&self.message(site), &Signature::from_bytes(signature)).is_ok()
    }

    fn message(&self, site: Site) -> [u8; 32] {
        crate::digest("septet 1 acknowledgment", &(site, self))
    }
}

/// Stands for all of an update's bytes, its SIG(0) too: the refusal of a forged copy says nothing
/// of the real one.
pub fn digest(update: &[u8]) -> [u8; 32] {
    blake3::derive_key("septet 1 acknowledged update", update)
}

/// The data of [`OPTION`] in a reply.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgment {
    /// See [`Finding::sign`].
    pub signature: [u8; 64],
    /// The newest that the replica has. It has the signer's voting key.
    pub roster: SealedRoster,
}

/// The voting keys in force, and the seal that says so.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SealedRoster {
    /// Holds the digest of the keys.
    pub seal: Seal,
    /// Of sites 1 to n.
    pub voting_keys: Vec<[u8; 32]>,
}

impl SealedRoster {
    /// Whether the zone key vouched for these keys. How long ago is the caller's to judge.
    pub fn verify(&self, origin: &Name, key: &ZoneKey) -> bool {
        self.seal.claim.roster == roster_digest(&self.voting_keys) && self.seal.verify(origin, key)
    }
}

/// The update for which `message` asks an acknowledgment: itself, or the one that it encloses.
pub fn asked_for(message: &Bytes) -> Option<Bytes> {
    let query = Query::parse(message)?;
    let (_, enclosed) = query.edns()?.options().find(|(code, _)| *code == OPTION)?;
    Some(if enclosed.is_empty() { message.clone() } else { message.slice_ref(enclosed) })
}

/// A message that asks for the acknowledgment of `update`, which was signed without [`OPTION`]
/// and so cannot be given one. `update` is within the size limit.
pub fn enclose(update: &[u8], message_id: u16) -> Vec<u8> {
    const UPDATE_WITH_ONE_ADDITIONAL: [u8; 10] = [0x28, 0, 0, 0, 0, 0, 0, 0, 0, 1];
    const OPT_FOR_1232_BYTES: [u8; 9] = [0, 0, 41, 0x04, 0xd0, 0, 0, 0, 0];
    let mut message = message_id.to_be_bytes().to_vec();
    message.put_slice(&UPDATE_WITH_ONE_ADDITIONAL);
    message.put_slice(&OPT_FOR_1232_BYTES);
    message.put_u16(4 + update.len() as u16);
    message.put_u16(OPTION);
    message.put_u16(update.len() as u16);
    message.put_slice(update);
    message
}
