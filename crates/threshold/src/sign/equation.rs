//! The one equation that verifies a batch, s B - c A = R, with tables for B and for the key A.

use std::sync::OnceLock;

use curve25519_dalek::{
    EdwardsPoint, Scalar, edwards::EdwardsBasepointTable, traits::BasepointTable,
};
use septet_simd::{FixedBase, Points, Simd};

use super::own_nonces::Bases;
use crate::Share;

/// Multiples of the public key, for either arithmetic. Each has 30 kB, and is made when first used.
#[derive(Default)]
pub(crate) struct KeyTables {
    plain: OnceLock<Box<EdwardsBasepointTable>>,
    in_lanes: OnceLock<FixedBase>,
}

/// The weighted sum of a batch's points R. It has no torsion.
pub(super) enum FoldedNonce {
    Plain(EdwardsPoint),
    InLanes(Simd, Points),
}

impl FoldedNonce {
    /// Whether `response` answers `challenge` under this nonce point and the key.
    pub fn verifies(&self, share: &Share, response: &Scalar, challenge: &Scalar) -> bool {
        let (KeyTables { plain, in_lanes }, key) = (&share.key_tables, share.point(0));
        match self {
            Self::Plain(point) => {
                let key = plain.get_or_init(|| Box::new(EdwardsBasepointTable::create(key)));
                EdwardsPoint::mul_base(response) - key.mul_base(challenge) == *point
            }
            Self::InLanes(simd, point) => {
                let key = in_lanes.get_or_init(|| simd.fixed_base(key));
                let terms = [(&Bases::get(*simd).standard, response), (key, &-challenge)];
                simd.sum_of_products(terms).equals(point)
            }
        }
    }
}
