//! The equation that verifies signatures, s B - c A = R, with tables for B and for the key A.

use std::sync::OnceLock;

use curve25519_dalek::{
    EdwardsPoint, Scalar, edwards::EdwardsBasepointTable, traits::BasepointTable,
};
use septet_simd::{FixedBase, LANES, Points, Simd};

use super::{own_nonces::Bases, products};
use crate::Share;

/// Multiples of the public key, for either arithmetic. Each has up to 50 kB, and is made when first used.
#[derive(Default)]
pub struct KeyTables {
    plain: OnceLock<Box<EdwardsBasepointTable>>,
    in_lanes: OnceLock<FixedBase>,
}

/// The right side of the equation. No point has torsion.
pub(super) enum Expected {
    /// The weighted sum of a batch's points R.
    Folded(EdwardsPoint),
    /// Each lane has an equation of its own, so the positions that lie side by side share a weight.
    InLanes(Simd, Points),
}

impl Expected {
    /// Whether the responses answer the challenges, under the batch's nonce points and the key.
    pub fn verifies(&self, share: &Share, weights: &[u128], values: [&[Scalar]; 2]) -> bool {
        let (tables, key) = (&share.key_tables, share.point(0));
        let fold = |values: &[Scalar], width: usize| {
            let lane = |first| values.iter().skip(first).step_by(width).map(Scalar::to_bytes);
            Vec::from_iter((0..width.min(values.len())).map(|it| products::fold(weights, lane(it))))
        };
        match self {
            Self::Folded(point) => {
                let [response, challenge] = values.map(|it| fold(it, 1)[0]);
                let key = tables.plain.get_or_init(|| Box::new(EdwardsBasepointTable::create(key)));
                EdwardsPoint::mul_base(&response) - key.mul_base(&challenge) == *point
            }
            Self::InLanes(simd, points) => {
                let [responses, challenges] = values.map(|it| fold(it, LANES));
                let key = tables.in_lanes.get_or_init(|| simd.fixed_base(key));
                let sums = simd.combine(&[1, 1], &[points, &key.times_public(&challenges)]);
                Bases::get(*simd).standard.times_public(&responses).equals(&sums)
            }
        }
    }
}
