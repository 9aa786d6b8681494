//! This site's nonce points for a batch.
//!
//! A wrong point from an honest site counts as one more liar's. So each nonce is derived twice, from two
//! copies of the seeds. AWS-LC checks its own products. Those that are made in lanes are decoded from the
//! bytes to be sent, and their checksum must be what AWS-LC makes of the second nonces' checksum.

use p256::Scalar;
use septet_simd::p256::{Arithmetic, Encoded};
use septet_simd::{Simd, checksum};
use subtle::ConstantTimeEq as _;
use zeroize::Zeroizing;

use super::{P256, Share, curve::encoded_multiple};
use crate::curve::Curve;

/// AWS-LC makes fewer points faster.
const MIN_FOR_LANES: usize = 4;

/// Gives nothing if two calculations differ.
pub(super) fn make(share: &Share, inputs: &[[u8; 32]], simd: Option<Simd>) -> Option<Vec<Encoded>> {
    let [nonces, again] = share.seeds.each_ref().map(|seeds| seeds.nonces::<P256>(inputs, simd));
    bool::from(nonces.ct_eq(&again)).then_some(())?;
    let Some(simd) = simd.filter(|_| inputs.len() >= MIN_FOR_LANES) else {
        return Some(nonces.iter().map(|nonce| encoded_multiple(nonce).1).collect());
    };
    let secrets = Zeroizing::new(Vec::from_iter(nonces.iter().map(P256::scalar_to_bytes)));
    let points = simd.p256().times_base(&secrets);
    are_products(simd.p256(), &points, &again).then_some(points)
}

fn are_products(lanes: &dyn Arithmetic, points: &[Encoded], nonces: &[Scalar]) -> bool {
    let decode = |sums: Vec<_>| sums.iter().map(P256::decode).collect::<Option<Vec<_>>>();
    let Some(sums) = lanes.checksum(points).and_then(decode) else { return false };
    let of_nonces = &checksum::of(nonces, lanes.width())[..sums.len()];
    checksum::of_lanes(&sums) == P256::mul_base(&checksum::of_lanes(of_nonces))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_nonce_a_flipped_bit_and_two_swapped_points_are_each_noticed() {
        let nonces = Vec::from_iter((2..21_u64).map(|number| P256::invert(&number.into())));
        let points = Vec::from_iter(nonces.iter().map(|nonce| encoded_multiple(nonce).1));
        for simd in Simd::detect() {
            assert!(are_products(simd.p256(), &points, &nonces));
            for position in 0..nonces.len() {
                let (mut faulty, mut flipped) = (nonces.clone(), points.clone());
                faulty[position] += Scalar::ONE;
                flipped[position][3 * position] ^= 1;
                assert!(!are_products(simd.p256(), &points, &faulty));
                assert!(!are_products(simd.p256(), &flipped, &nonces));
                for other in 0..position {
                    let mut swapped = points.clone();
                    swapped.swap(position, other);
                    assert!(!are_products(simd.p256(), &swapped, &nonces));
                }
            }
        }
    }
}
