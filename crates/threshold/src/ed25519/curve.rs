//! The curve of Ed25519, from dalek.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::{
    EdwardsPoint, Scalar, edwards::CompressedEdwardsY, traits::VartimeMultiscalarMul,
};
use septet_simd::{Simd, nonce};

use super::equation::KeyTables;
use crate::{curve::Curve, hash};

/// The curve and the signatures of RFC 8032.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ed25519;

impl Curve for Ed25519 {
    const NAME: &str = "Ed25519";
    const BATCH_DOMAIN: &str = hash::BATCH;
    const COFACTOR: i64 = 8;
    const WORDS: usize = 1;

    type Scalar = Scalar;
    type Point = EdwardsPoint;
    type Encoded = [u8; 32];
    /// A signature hashes the key, so no dealer can fit the key to a signature.
    type Shift = ();
    type KeyTables = KeyTables;

    fn scalar_from_bytes(bytes: &[u8; 32]) -> Option<Scalar> {
        Scalar::from_canonical_bytes(*bytes).into_option()
    }

    fn scalar_to_bytes(scalar: &Scalar) -> [u8; 32] {
        scalar.to_bytes()
    }

    fn reduce(bytes: &[u8; 64]) -> Scalar {
        Scalar::from_bytes_mod_order_wide(bytes)
    }

    fn invert(scalar: &Scalar) -> Scalar {
        scalar.invert()
    }

    fn derive(simd: Option<Simd>, seeds: &[[u8; 32]], weights: &[i16], input: &[u8; 32]) -> Scalar {
        nonce::derive(simd, seeds, weights, input)
    }

    fn mul_base(scalar: &Scalar) -> EdwardsPoint {
        EdwardsPoint::mul_base(scalar)
    }

    fn double(point: &EdwardsPoint) -> EdwardsPoint {
        point + point
    }

    fn weighted_sum(weights: &[Scalar], points: &[EdwardsPoint]) -> EdwardsPoint {
        EdwardsPoint::vartime_multiscalar_mul(weights, points)
    }

    fn is_small_order(point: &EdwardsPoint) -> bool {
        point.is_small_order()
    }

    fn encode_each(points: &[EdwardsPoint]) -> Vec<[u8; 32]> {
        EdwardsPoint::compress_batch_alloc(points).into_iter().map(|point| point.0).collect()
    }

    fn decode(bytes: &[u8; 32]) -> Option<EdwardsPoint> {
        CompressedEdwardsY(*bytes).decompress()
    }

    fn decode_strictly(bytes: &[u8; 32]) -> Option<EdwardsPoint> {
        CompressedEdwardsY(*bytes).decompress_rfc8032().filter(EdwardsPoint::is_torsion_free)
    }

    fn shift(_: [u8; 32]) {}

    fn shifted_by((): &()) -> Scalar {
        Scalar::ZERO
    }
}
