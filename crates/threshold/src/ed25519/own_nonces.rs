//! This site's nonces for a batch, and their points.
//!
//! One wrong point from an honest site gives f liars the key. So each nonce r is derived twice, from
//! two copies of the seeds. Whichever arithmetic makes the points, the bytes to be sent must also
//! encode both r B and (r / m)(m B), for a constant m. Those two products share no table, digit or
//! intermediate value, so a flaw in the arithmetic shows as well as a flipped bit does. In lanes, the
//! second product is made only of the nonces' [checksum], and compared with that of the points.

use std::sync::{LazyLock, OnceLock};

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT, edwards::EdwardsBasepointTable,
    traits::BasepointTable,
};
use septet_simd::{FixedBase, LANES, Points, Simd, checksum};
use zeroize::Zeroizing;

use super::Ed25519;
use crate::{Share, curve::Curve, hash, sign::Row};

/// Our nonce points, as the arithmetic that made them has them.
pub(super) enum OwnPoints {
    Plain(Vec<EdwardsPoint>),
    InLanes(Simd, Points),
}

/// The constant m.
pub(super) fn second_base() -> Scalar {
    Scalar::from_bytes_mod_order(hash::public(hash::SECOND_BASE, &()))
}

/// Tables for the base point B and for m B.
pub(super) struct Bases {
    pub standard: FixedBase,
    second: FixedBase,
    /// 1 / m.
    to_second: Scalar,
}

impl Bases {
    pub fn get(simd: Simd) -> &'static Self {
        static BASES: [OnceLock<Bases>; 2] = [const { OnceLock::new() }; 2];
        BASES[usize::from(simd.is_avx512())].get_or_init(|| Self::new(simd))
    }

    fn new(simd: Simd) -> Self {
        let m = second_base();
        Self {
            standard: simd.fixed_base(&ED25519_BASEPOINT_POINT),
            second: simd.fixed_base(&EdwardsPoint::mul_base(&m)),
            to_second: m.invert(),
        }
    }

    /// The points of `nonces`, if they are also those of `again`.
    fn checked_points(&self, nonces: &[Scalar], again: &[Scalar]) -> Option<(Points, Row)> {
        let (points, row) = self.standard.times_each(nonces);
        let sums = &mut checksum::of(again, LANES)[..again.len().min(LANES)];
        sums.iter_mut().for_each(|sum| *sum *= self.to_second);
        self.second.confirms(sums, &points, &row).then_some((points, row))
    }
}

/// The encodings of `points` that dalek has made, if they are also those of `again`.
fn checked_row(points: &[EdwardsPoint], again: &mut [Scalar]) -> Option<Row> {
    static SECOND: LazyLock<(EdwardsBasepointTable, Scalar)> = LazyLock::new(|| {
        let m = second_base();
        (EdwardsBasepointTable::create(&EdwardsPoint::mul_base(&m)), m.invert())
    });
    let (row, (second, to_second)) = (Ed25519::encode_each(points), &*SECOND);
    again.iter_mut().for_each(|nonce| *nonce *= to_second);
    let confirming = Vec::from_iter(again.iter().map(|nonce| second.mul_base(nonce)));
    (row == Ed25519::encode_each(&confirming)).then_some(row)
}

pub(super) struct OwnNonces {
    pub nonces: Zeroizing<Vec<Scalar>>,
    pub points: OwnPoints,
    pub row: Row,
}

impl OwnNonces {
    /// Gives nothing if two calculations differ.
    pub fn new(share: &Share, inputs: &[[u8; 32]], simd: Option<Simd>) -> Option<Self> {
        let [nonces, mut again] =
            share.seeds.each_ref().map(|seeds| seeds.nonces::<Ed25519>(inputs, simd));
        let Some(simd) = simd else {
            let points: Vec<_> = nonces.iter().map(EdwardsPoint::mul_base).collect();
            let row = checked_row(&points, &mut again)?;
            return Some(Self { nonces, row, points: OwnPoints::Plain(points) });
        };
        let (points, row) = Bases::get(simd).checked_points(&nonces, &again)?;
        Some(Self { nonces, points: OwnPoints::InLanes(simd, points), row })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn nonces() -> Vec<Scalar> {
        (2..13_u8).map(|number| Scalar::from(number).invert()).collect()
    }

    #[test]
    fn there_is_no_row_if_any_nonce_differs_between_its_two_derivations() {
        for bases in Simd::detect().map(Bases::get) {
            assert!(bases.checked_points(&nonces(), &nonces()).is_some());
            for position in 0..nonces().len() {
                let mut faulty = nonces();
                faulty[position] += Scalar::ONE;
                assert!(bases.checked_points(&faulty, &nonces()).is_none());
                assert!(bases.checked_points(&nonces(), &faulty).is_none());
            }
        }
    }

    /// A plain sum would miss both.
    #[test]
    fn there_is_no_row_if_two_nonces_are_swapped_or_have_opposite_errors() {
        let pairs = (0..nonces().len()).flat_map(|one| (0..one).map(move |other| (one, other)));
        for (bases, (one, other)) in
            pairs.flat_map(|it| Simd::detect().map(move |simd| (Bases::get(simd), it)))
        {
            let (mut swapped, mut opposite) = (nonces(), nonces());
            swapped.swap(one, other);
            opposite[one] += Scalar::ONE;
            opposite[other] -= Scalar::ONE;
            assert!(
                [swapped, opposite].iter().all(|it| bases.checked_points(it, &nonces()).is_none())
            );
        }
    }

    #[test]
    fn there_is_no_row_if_dalek_has_miscalculated_a_point() {
        let points = Vec::from_iter(nonces().iter().map(EdwardsPoint::mul_base));
        assert!(checked_row(&points, &mut nonces()).is_some());
        for position in 0..points.len() {
            let mut faulty = points.clone();
            faulty[position] += ED25519_BASEPOINT_POINT;
            assert!(checked_row(&faulty, &mut nonces()).is_none());
        }
    }

    #[test]
    fn there_is_no_row_if_either_table_is_wrong() {
        let Some(simd) = Simd::get() else { return };
        let wrong = || simd.fixed_base(&-ED25519_BASEPOINT_POINT);
        for bases in [
            Bases { standard: wrong(), ..Bases::new(simd) },
            Bases { second: wrong(), ..Bases::new(simd) },
        ] {
            assert!(bases.checked_points(&nonces(), &nonces()).is_none());
        }
    }
}
