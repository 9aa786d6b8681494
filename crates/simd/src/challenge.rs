//! The challenges of Ed25519 signatures (RFC 8032, section 5.1.6, step 4). All that they hash is public.

use crate::LANES;
use curve25519_dalek::Scalar;
use sha2::{Digest, Sha512};

/// Fewer are hashed faster one by one.
const MIN_MESSAGES: usize = 3;

/// A signature's point R, its key, and its message.
pub type Parts<'a> = (&'a [u8; 32], &'a [u8; 32], &'a [u8]);

/// One challenge, by the `sha2` crate.
pub fn of((point, key, message): Parts) -> Scalar {
    let hash = Sha512::new().chain_update(point).chain_update(key).chain_update(message);
    Scalar::from_bytes_mod_order_wide(&hash.finalize().into())
}

/// As [`of`], for up to eight. `in_lanes` gives their hashes, if the processor can.
pub(crate) fn of_group(
    group: &[Parts],
    in_lanes: impl Fn(&[Parts]) -> Option<[[u8; 64]; LANES]>,
) -> [Scalar; LANES] {
    let hashes = Some(group).filter(|it| it.len() >= MIN_MESSAGES).and_then(in_lanes);
    std::array::from_fn(|lane| match (group.get(lane), &hashes) {
        (None, _) => Scalar::ZERO,
        (Some(_), Some(hashes)) => Scalar::from_bytes_mod_order_wide(&hashes[lane]),
        (Some(parts), None) => of(*parts),
    })
}
