//! What round 1 has found, in either of its two forms.

use curve25519_dalek::{EdwardsPoint, Scalar, traits::VartimeMultiscalarMul};
use septet_simd::Simd;

use super::equation::Expected;
use super::{Ed25519, nonce_rows::NonceRows};
use crate::sign::{ByPosition, Row};
use crate::{Group, curve::Curve, poly::Cleared};

/// The nonce polynomial of each position. Its value at zero, cleared of torsion, is the point R.
pub(super) enum Polynomials {
    ByPosition(ByPosition<Ed25519>),
    ByRow(NonceRows),
}

impl Polynomials {
    /// The lanes in which they were found, if any.
    pub fn simd(&self) -> Option<Simd> {
        if let Self::ByRow(rows) = self { Some(rows.simd) } else { None }
    }

    /// The points R.
    pub fn nonce_points(&self) -> Row {
        match self {
            Self::ByPosition(accepted) => Ed25519::encode_each(&accepted.at_zero),
            Self::ByRow(rows) => rows.at_zero.compress(),
        }
    }

    /// The points R, interpolated anew. Gives nothing if the bases are damaged.
    pub fn nonce_points_again(&self, group: Group) -> Option<Row> {
        match self {
            Self::ByPosition(accepted) => {
                Some(Ed25519::encode_each(&accepted.at_zero_again(group)?))
            }
            Self::ByRow(rows) => Some(rows.at_zero_again(group).compress()),
        }
    }

    /// What the signatures are verified against. The first weight is 1.
    pub fn expected(&self, weights: &[u128]) -> Expected {
        match self {
            Self::ByRow(rows) => Expected::InLanes(rows.simd, rows.at_zero.weighted_sums(weights)),
            Self::ByPosition(accepted) => Expected::Folded(match &accepted.at_zero[..] {
                [] => EdwardsPoint::default(),
                [only] => *only,
                [first, rest @ ..] => {
                    let weights = weights[1..].iter().map(|weight| Scalar::from(*weight));
                    first + EdwardsPoint::vartime_multiscalar_mul(weights, rest)
                }
            }),
        }
    }

    /// The true nonce point of `site`, whatever that site claimed.
    pub fn at(&self, group: Group, position: usize, site: u8) -> Option<EdwardsPoint> {
        let (basis, points) = match self {
            Self::ByPosition(accepted) => accepted.basis_at(position)?,
            Self::ByRow(rows) => rows.basis_at(position)?,
        };
        Some(Cleared::new(group, basis, site).evaluate::<Ed25519>(&points))
    }
}
