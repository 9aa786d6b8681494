//! The keys of the peers that may have a link.

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::sync::RwLock;
use septet_ledger::Site;
use septet_protocol::Identity;
use std::{collections::BTreeMap, sync::Arc};

/// Only [`admission`](super::admission) writes it.
pub type Directory = Arc<RwLock<BTreeMap<Identity, (Site, PublicKey)>>>;

/// `identity` is from a roster or a ticket, which admit only valid keys.
pub fn public_key(identity: &Identity) -> PublicKey {
    PublicKey::decode(Bytes::copy_from_slice(identity)).expect("the ledger checks identity keys")
}

pub fn identity_of(key: &PublicKey) -> Identity {
    Identity::try_from(&key[..]).expect("an Ed25519 key has 32 bytes")
}
