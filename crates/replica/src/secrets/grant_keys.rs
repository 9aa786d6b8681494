//! Ties each grant of a lease to a key period.
//!
//! A link proves only an identity, and identities outlast key periods, so an attacker who moves can
//! collect a quorum of them. So a grant also carries a MAC, under a key that the grantor's voting key
//! and the holder's identity agree on by X25519. That costs a hash for each grant, where a signature
//! would cost about 2% of a core.
//!
//! Rule: the grantor keeps that key inside its voting secret, so that both are erased together.

use commonware_utils::sync::Mutex;
use ed25519_dalek::{SigningKey, VerifyingKey};
use septet_protocol::{encode, leases::Grant};
use std::collections::BTreeMap;
use zeroize::Zeroizing;

/// Far more than the peers of one key period.
const MAX_KEYS: usize = 128;

/// It has one place on the heap, however the map moves its entries.
type Key = Box<Zeroizing<[u8; 32]>>;

/// The keys that one private key has agreed on, by the other side's public key.
#[derive(Default)]
pub struct GrantKeys(Mutex<BTreeMap<[u8; 32], Key>>);

impl GrantKeys {
    /// `own` is always the same key. Gives nothing if `other` is no key. Use it under
    /// [`septet_threshold::with_clean_stack`].
    pub fn tag(&self, own: &SigningKey, other: &[u8; 32], grant: &Grant) -> Option<blake3::Hash> {
        let mut keys = self.0.lock();
        if !keys.contains_key(other) {
            if keys.len() >= MAX_KEYS {
                keys.clear();
            }
            keys.insert(*other, Box::new(agree(own, other)?));
        }
        Some(blake3::keyed_hash(&keys[other], &encode(grant)))
    }
}

/// One Ed25519 key may serve both signatures and X25519 (Thormarker, ePrint 2021/509).
fn agree(own: &SigningKey, other: &[u8; 32]) -> Option<Zeroizing<[u8; 32]>> {
    let point = VerifyingKey::from_bytes(other).ok().filter(|key| !key.is_weak())?.to_montgomery();
    let shared = point.mul_clamped(own.to_scalar_bytes());
    let mut ends = [own.verifying_key().to_bytes(), *other];
    ends.sort_unstable();
    let material = [shared.to_bytes(), ends[0], ends[1]];
    Some(blake3::derive_key("septet 1 grant key", material.as_flattened()).into())
}
