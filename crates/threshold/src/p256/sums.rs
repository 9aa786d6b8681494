//! The public sums of points: in SIMD lanes if there are any, and otherwise by the `p256` crate.

use p256::{ProjectivePoint, Scalar};
use septet_simd::Simd;
use septet_simd::p256::{Combination, Encoded, ZERO};

use super::{P256, Share};
use crate::poly::{Cleared, Parity};
use crate::{Group, curve::Curve, sign::Row};

/// The points R, if the rows of these 2f+1 sites lie on one polynomial at every position.
///
/// R is interpolated twice, from the first f+1 rows and from the last. A liar might aim its points
/// at a flaw in the arithmetic, but the two calculations share only one row and no intermediate value.
pub(super) fn nonce_points(simd: Simd, group: Group, rows: &[(u8, &Row)]) -> Option<Vec<Encoded>> {
    let (sites, rows): (Vec<u8>, Vec<&[Encoded]>) =
        rows.iter().map(|(site, row)| (*site, row.as_flattened().as_chunks().0)).unzip();
    let of_rows = |members: &[u8], coefficients: &[i64], factor| {
        let place = |site| members.iter().position(|member| member == site);
        let coefficients = sites.iter().map(|site| place(site).map_or(0, |at| coefficients[at]));
        Combination { coefficients: coefficients.collect(), factor }
    };
    let (basis, witnesses) = sites.split_at(group.threshold().into());
    let at_zero = [basis, &sites[group.faults().into()..]].map(|basis| {
        let Cleared { coefficients, factor } = Cleared::new(group, basis, 0);
        of_rows(basis, &coefficients, factor)
    });
    let parities = witnesses
        .iter()
        .map(|&site| of_rows(&[basis, &[site]].concat(), &Parity::new(group, basis, site).0, 1));
    let mut sums = simd.p256().combine(&rows, &Vec::from_iter(parities.chain(at_zero)))?;
    let (points, again) = (sums.pop()?, sums.pop()?);
    (points == again && sums.iter().flatten().all(|sum| *sum == ZERO)).then_some(points)
}

/// The sum of the points, each times its weight. Gives nothing if one is not on the curve.
pub(super) fn weighted(
    simd: Option<Simd>,
    points: &[Encoded],
    weights: &[u128],
) -> Option<Encoded> {
    if let Some(simd) = simd {
        return simd.p256().weighted_sum(points, weights);
    }
    let points: Vec<_> = points.iter().map(P256::decode).collect::<Option<_>>()?;
    let weights = Vec::from_iter(weights.iter().copied().map(Scalar::from));
    Some(P256::encode(&P256::weighted_sum(&weights, &points)))
}

/// The first factor times the base point, plus the second times the key.
pub(super) fn of_base_and_key(simd: Option<Simd>, share: &Share, factors: [Scalar; 2]) -> Encoded {
    let points = [ProjectivePoint::GENERATOR, *share.point(0)];
    let Some(simd) = simd else { return P256::encode(&P256::weighted_sum(&factors, &points)) };
    let table = share.key_tables.get_or_init(|| {
        let doublings = |point| std::iter::successors(Some(point), |it| Some(P256::double(it)));
        let powers = points.into_iter().flat_map(|point| doublings(point).take(256).step_by(4));
        simd.p256().table(&P256::encode_each(&Vec::from_iter(powers))).expect("they are points")
    });
    let bytes = factors.iter().flat_map(|factor| P256::scalar_to_bytes(factor).into_iter().rev());
    table(&Vec::from_iter(bytes.flat_map(|byte| [byte & 15, byte >> 4])))
}
