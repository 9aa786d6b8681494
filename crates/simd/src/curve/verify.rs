//! Ed25519 verification by the rules of dalek's `verify_strict`: S is reduced, neither the key A nor
//! R is of small order, and R is the canonical encoding of [S]B - [k]A, with no cofactor.

use super::point::{Multiples, Point, digits};
use crate::{LANES, Signed};
use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use sha2::{Digest, Sha512};
use std::sync::OnceLock;

/// A reduced scalar is below 2^253.
const SCALAR_DIGITS: usize = 64;

static BASE: OnceLock<Multiples> = OnceLock::new();

vectorized! {
    pub fn strictly(signatures: &[Signed]) -> [bool; LANES] {
        let mut keys = [ED25519_BASEPOINT_COMPRESSED.0; LANES];
        let base = BASE.get_or_init(|| Point::decompress(&[keys])[0].0.multiples());
        let ([mut responses, mut challenges], mut valid) = ([[[0; 32]; LANES]; 2], 0_u8);
        for (lane, Signed { key, message, signature }) in signatures.iter().enumerate() {
            let [r, s] = [0, 1].map(|half| signature.as_chunks::<32>().0[half]);
            if Scalar::from_canonical_bytes(s).is_some().into() {
                let hash = Sha512::new().chain_update(r).chain_update(key).chain_update(message);
                challenges[lane] = Scalar::from_bytes_mod_order_wide(&hash.finalize().into()).to_bytes();
                (keys[lane], responses[lane]) = (**key, s);
                valid |= 1 << lane;
            }
        }
        let [(key, on_curve)] = Point::decompress(&[keys]);
        valid &= on_curve & !key.small_order_lanes();

        let [responses, challenges] = [&responses, &challenges]
            .map(|scalars| digits::<SCALAR_DIGITS>(scalars.each_ref().map(|it| &it[..])));
        let (negated_key, mut r) = (key.neg().multiples(), Point::neutral());
        for place in (0..SCALAR_DIGITS).rev() {
            r.double(4);
            r.add_multiple(base, responses[place]);
            r.add_multiple(&negated_key, challenges[place]);
        }
        valid &= !r.small_order_lanes();
        Point::normalize(std::slice::from_mut(&mut r));
        let r = r.encode();
        std::array::from_fn(|lane| valid >> lane & 1 == 1 && signatures[lane].signature[..32] == r[lane])
    }
}
