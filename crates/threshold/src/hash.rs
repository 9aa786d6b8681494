//! BLAKE3 with one domain for each use, all listed here so that no two can collide.

use borsh::BorshSerialize;
use zeroize::Zeroizing;

pub const RESHARING: &str = "septet threshold 1 resharing";
pub const OTHER_KEY: &str = "septet threshold 1 resharing of another key";
pub const SHIFT: &str = "septet threshold 1 shift of a new key";
pub const LABEL: &str = "septet threshold 1 label of a dealing";
pub const DEALING: &str = "septet threshold 1 dealing";
pub const ENVELOPE: &str = "septet threshold 1 context of a ciphertext";
pub const COINS: &str = "septet threshold 1 randomness of a ciphertext";
pub const RECEIPT: &str = "septet threshold 1 points of one site's summands";
pub const SHARING: &str = "septet threshold 1 sharing";
pub const SEED: &str = "septet threshold 1 seed";
pub const LINK: &str = "septet threshold 1 link key";
pub const NONCE: &str = "septet threshold 1 nonce input";
pub const MASKS: &str = "septet threshold 1 inputs of masks";
pub const SECOND_BASE: &str = "septet threshold 1 second base point";
pub const BATCH: &str = "septet threshold 1 batch";
pub const ECDSA_BATCH: &str = "septet threshold 2 batch of ECDSA";
pub const ROW: &str = "septet threshold 1 row";

/// The hash of public data, in an encoding that no two values of one type share.
pub fn public(domain: &str, value: &impl BorshSerialize) -> [u8; 32] {
    let bytes = borsh::to_vec(value).expect("no list in memory has 2^32 entries");
    blake3::derive_key(domain, &bytes)
}

/// As [`public`] of `(prefix, message)`, for each message.
pub fn public_each(domain: &str, prefix: &[u8; 32], messages: &[Vec<u8>]) -> Vec<[u8; 32]> {
    let head = |message: &Vec<u8>| {
        let length = u32::try_from(message.len()).expect("no message has 4 GiB");
        let mut head = [0; 36];
        head[..32].copy_from_slice(prefix);
        head[32..].copy_from_slice(&length.to_le_bytes());
        head
    };
    let heads = Vec::from_iter(messages.iter().map(head));
    let parts = heads.iter().zip(messages).map(|(head, message)| [&head[..], message]);
    septet_simd::hash::derive_each(domain, &Vec::from_iter(parts))
}

/// A hasher for secret input, which must be of fixed length.
pub fn secret(domain: &str) -> Zeroizing<blake3::Hasher> {
    Zeroizing::new(blake3::Hasher::new_derive_key(domain))
}
