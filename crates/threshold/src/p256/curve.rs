//! The curve P-256. Single secret multiples are from AWS-LC, whose assembly has tables for them,
//! and all else is from RustCrypto.

use std::sync::{LazyLock, OnceLock};

use aws_lc_rs::agreement::{ECDH_P256, PrivateKey};
use borsh::{BorshDeserialize, BorshSerialize};
use p256::elliptic_curve::ops::{LinearCombination, Reduce};
use p256::elliptic_curve::{Group, PrimeField, ff::FromUniformBytes, point::AffineCoordinates};
use p256::{AffinePoint, FieldBytes, ProjectivePoint, Scalar};
use septet_simd::{
    Simd,
    nonce::{self, Stretch},
    p256::{Table, ZERO},
};

use crate::{curve::Curve, hash};

/// The curve and the signatures of FIPS 186-5. A point is x and y, and a signature r and s, each in
/// 32 bytes with the greatest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct P256;

static ORDER: LazyLock<nonce::Modulus> = LazyLock::new(|| {
    nonce::Modulus::new(Scalar::from(1_u64 << 32), |it| reversed(P256::scalar_to_bytes(it)))
});

fn reversed<const N: usize>(mut bytes: [u8; N]) -> [u8; N] {
    bytes.reverse();
    bytes
}

pub(super) fn reduce_sum(sum: &nonce::Sum) -> Scalar {
    P256::reduce(&reversed(ORDER.shorten(sum)))
}

/// A hash or a coordinate as a scalar.
pub(super) fn modulo_order(bytes: impl Into<FieldBytes>) -> Scalar {
    Scalar::reduce(&bytes.into())
}

pub(super) fn concat(halves: [[u8; 32]; 2]) -> [u8; 64] {
    halves.as_flattened().try_into().expect("two halves")
}

pub(super) fn halves(bytes: &[u8; 64]) -> [[u8; 32]; 2] {
    bytes.as_chunks().0.try_into().expect("two halves")
}

/// The secret scalar times the base point, and its encoding.
pub(super) fn encoded_multiple(scalar: &Scalar) -> (ProjectivePoint, [u8; 64]) {
    // AWS-LC refuses zero. The point would show it anyway, so the branch tells nothing.
    if *scalar == Scalar::ZERO {
        return (ProjectivePoint::IDENTITY, ZERO);
    }
    let multiple = || {
        let secret = PrivateKey::from_private_key(&ECDH_P256, &scalar.to_bytes()).ok()?;
        let encoded = *secret.compute_public_key().ok()?.as_ref().last_chunk()?;
        Some((P256::decode(&encoded)?, encoded))
    };
    multiple().expect("only a fault in the memory or the processor fails AWS-LC's own check")
}

impl Curve for P256 {
    const NAME: &str = "P-256";
    const BATCH_DOMAIN: &str = hash::ECDSA_BATCH;
    const COFACTOR: i64 = 1;
    const WORDS: usize = 2;

    type Scalar = Scalar;
    type Point = ProjectivePoint;
    /// With y, which saves each peer a square root.
    type Encoded = [u8; 64];
    type Shift = [u8; 32];
    /// Multiples of the key. They take 220 kB, and are made when first used.
    type KeyTables = OnceLock<Option<Table>>;

    fn scalar_from_bytes(bytes: &[u8; 32]) -> Option<Scalar> {
        Scalar::from_repr((*bytes).into()).into_option()
    }

    fn scalar_to_bytes(scalar: &Scalar) -> [u8; 32] {
        scalar.to_bytes().into()
    }

    fn reduce(bytes: &[u8; 64]) -> Scalar {
        Scalar::from_uniform_bytes(bytes)
    }

    fn invert(scalar: &Scalar) -> Scalar {
        scalar.invert().unwrap_or(Scalar::ZERO)
    }

    fn derive(simd: Option<Simd>, seeds: &[[u8; 32]], weights: &[i16], input: &[u8; 32]) -> Scalar {
        reduce_sum(&nonce::sum(simd, Stretch::Twice, seeds, weights, [(1, *input)]))
    }

    fn mul_base(scalar: &Scalar) -> ProjectivePoint {
        encoded_multiple(scalar).0
    }

    fn double(point: &ProjectivePoint) -> ProjectivePoint {
        Group::double(point)
    }

    fn weighted_sum(weights: &[Scalar], points: &[ProjectivePoint]) -> ProjectivePoint {
        let terms = Vec::from_iter(points.iter().copied().zip(weights.iter().copied()));
        ProjectivePoint::lincomb_vartime(&terms[..])
    }

    fn is_small_order(point: &ProjectivePoint) -> bool {
        point.is_identity().into()
    }

    fn encode_each(points: &[ProjectivePoint]) -> Vec<[u8; 64]> {
        septet_simd::p256::encode_each(points)
    }

    fn decode(bytes: &[u8; 64]) -> Option<ProjectivePoint> {
        if *bytes == ZERO {
            return Some(ProjectivePoint::IDENTITY);
        }
        let [x, y] = halves(bytes);
        AffinePoint::from_coordinates(&x.into(), &y.into()).into_option().map(Into::into)
    }

    fn decode_strictly(bytes: &[u8; 64]) -> Option<ProjectivePoint> {
        Self::decode(bytes)
    }

    fn shift(hash: [u8; 32]) -> [u8; 32] {
        hash
    }

    fn shifted_by(shift: &[u8; 32]) -> Scalar {
        modulo_order(*shift)
    }
}
