//! The equation that verifies signatures, s B - c A = R, with tables for B and for the key A.

use std::sync::OnceLock;

use curve25519_dalek::{
    EdwardsPoint, Scalar, edwards::EdwardsBasepointTable, traits::BasepointTable,
};
use septet_simd::{FixedBase, Points, Simd};

use super::own_nonces::Bases;
use crate::Share;

/// Multiples of the public key, for either arithmetic. Each has 30 kB, and is made when first used.
#[derive(Default)]
pub struct KeyTables {
    plain: OnceLock<Box<EdwardsBasepointTable>>,
    in_lanes: OnceLock<FixedBase>,
}

/// Up to so many signatures in lanes are verified faster one by one than folded.
pub(super) const MAX_UNFOLDED: usize = septet_simd::LANES;

/// The right side of the equation. No point has torsion.
pub(super) enum Expected {
    /// The weighted sum of a batch's points R.
    Folded(EdwardsPoint),
    FoldedInLanes(Simd, Points),
    /// The points R themselves.
    Each(Simd, Points),
}

/// The batch's values of s or of c, and their weighted sum.
type Values<'a> = (&'a [Scalar], Scalar);

impl Expected {
    /// Whether the responses answer the challenges, under the batch's nonce points and the key.
    pub fn verifies(&self, share: &Share, responses: Values, challenges: Values) -> bool {
        let (tables, key) = (&share.key_tables, share.point(0));
        let (simd, points, responses, challenges) = match self {
            Self::Folded(point) => {
                let key = tables.plain.get_or_init(|| Box::new(EdwardsBasepointTable::create(key)));
                return EdwardsPoint::mul_base(&responses.1) - key.mul_base(&challenges.1)
                    == *point;
            }
            Self::FoldedInLanes(simd, sum) => (*simd, sum, &[responses.1][..], &[challenges.1][..]),
            Self::Each(simd, points) => (*simd, points, responses.0, challenges.0),
        };
        let key = tables.in_lanes.get_or_init(|| simd.fixed_base(key));
        let sums = simd.combine(&[1, 1], &[points, &key.times_public(challenges)]);
        Bases::get(simd).standard.times_public(responses).equals(&sums)
    }
}
