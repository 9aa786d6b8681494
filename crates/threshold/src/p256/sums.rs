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

/// How many sums an equation has. Position i counts in sum i modulo this.
pub(super) fn width(simd: Option<Simd>) -> usize {
    simd.map_or(1, |simd| simd.p256().width())
}

/// The sums of the points, with one weight for each group of [`width`]. Gives nothing if a point is not on the curve.
pub(super) fn weighted(
    simd: Option<Simd>,
    points: &[Encoded],
    weights: &[u128],
) -> Option<Vec<Encoded>> {
    if let Some(simd) = simd {
        return simd.p256().weighted_sums(points, weights);
    }
    let points: Vec<_> = points.iter().map(P256::decode).collect::<Option<_>>()?;
    let weights = Vec::from_iter(weights.iter().copied().map(Scalar::from));
    Some(vec![P256::encode(&P256::weighted_sum(&weights, &points))])
}

/// For each pair, the first factor times the base point, plus the second times the key.
pub(super) fn of_base_and_key(
    simd: Option<Simd>,
    share: &Share,
    pairs: &[[Scalar; 2]],
) -> Vec<Encoded> {
    let key = share.point(0);
    match simd.and_then(|simd| share.key_tables.get_or_init(|| simd.p256().table(key)).as_ref()) {
        Some(table) => {
            table(&Vec::from_iter(pairs.iter().map(|it| it.each_ref().map(P256::scalar_to_bytes))))
        }
        None => {
            let sum = |pair: &[_; 2]| P256::weighted_sum(pair, &[ProjectivePoint::GENERATOR, *key]);
            P256::encode_each(&Vec::from_iter(pairs.iter().map(sum)))
        }
    }
}
