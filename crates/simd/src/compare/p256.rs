//! Compares the sums on P-256 with those of the `p256` crate.

use super::choices::Choices;
use crate::p256::{Arithmetic, Combination, Encoded, encode_each};
use p256::elliptic_curve::ops::{LinearCombination, Reduce};
use p256::elliptic_curve::point::{AffineCoordinates, DecompressPoint};
use p256::{AffinePoint, FieldBytes, ProjectivePoint, Scalar};

/// Whether all results are the same.
pub(super) fn agrees(lanes: &dyn Arithmetic, choices: &mut Choices) -> bool {
    // With so few, many sums are of a point and itself, its negative or zero.
    let [one, other] = [(); 2].map(|()| point(choices));
    let pool = [one, -one, other, ProjectivePoint::IDENTITY].map(|it| (it, encode(it)));
    let len = 1 + choices.below(10);
    let [(left, left_bytes), (right, right_bytes)]: [(Vec<_>, Vec<_>); 2] =
        [(); 2].map(|()| (0..len).map(|_| pool[choices.below(4)]).unzip());

    let [a, b, factor] = choices.bytes::<3>().map(|byte| i64::from(byte.cast_signed()));
    let combined = left.iter().zip(&right).map(|(left, right)| {
        sum([(left, a * factor), (right, b * factor)]
            .map(|(point, by)| (if by < 0 { -*point } else { *point }, by.unsigned_abs().into())))
    });
    let combination = [Combination { coefficients: vec![a, b], factor }];
    let (width, groups) = (lanes.width(), len.div_ceil(lanes.width()));
    let by_lane = |points: &[ProjectivePoint], weights: &[u128]| {
        let terms = |lane| points.iter().copied().skip(lane).step_by(width).zip(weights.to_vec());
        Some(Vec::from_iter((0..len.min(width)).map(|lane| sum(terms(lane)))))
    };
    let weights = Vec::from_iter((0..groups).map(|_| u128::from_le_bytes(choices.bytes())));

    let scalars = [(); 2].map(|()| scalar(choices));
    let products = scalars.map(|it| encode(ProjectivePoint::GENERATOR * it));
    let picks = Vec::from_iter((0..len).map(|_| choices.below(2)));
    let secrets = Vec::from_iter(picks.iter().map(|it| scalars[*it].to_bytes().into()));

    let mut damaged = pool[choices.below(4)].1;
    damaged[choices.below(64)] ^= 1 << choices.below(8);
    let half = |at: usize| damaged.as_chunks::<32>().0[at].into();
    let is_point = bool::from(AffinePoint::from_coordinates(&half(0), &half(1)).is_some());

    lanes.combine(&[&left_bytes, &right_bytes], &combination) == Some(vec![combined.collect()])
        && lanes.weighted_sums(&left_bytes, &weights) == by_lane(&left, &weights)
        && lanes.checksum(&right_bytes) == by_lane(&right, &[9, 3, 1][3 - groups..])
        && lanes.times_base(&secrets).into_iter().eq(picks.iter().map(|it| products[*it]))
        && lanes.weighted_sums(&[damaged], &[1]) == is_point.then(|| vec![damaged])
}

/// Some are near zero or the order, or have long runs of one digit.
fn scalar(choices: &mut Choices) -> Scalar {
    let mut bytes: [u8; 32] = choices.bytes();
    if let Some(fill) = [0, 0xff].get(choices.below(4)) {
        bytes[choices.below(2)..=choices.below(48).min(31)].fill(*fill);
    }
    let scalar = Scalar::reduce(&FieldBytes::from(bytes));
    if choices.below(2) == 0 { scalar } else { -scalar }
}

/// Some have an x near zero, or of long runs of ones.
fn point(choices: &mut Choices) -> ProjectivePoint {
    loop {
        let mut x: [u8; 32] = choices.bytes();
        if let Some(fill) = [0, 0xff].get(choices.below(6)) {
            x[..31].fill(*fill);
            x[3] &= 0xfe;
        }
        if let Some(point) = AffinePoint::decompress(&x.into(), 0.into()).into_option() {
            return point.into();
        }
    }
}

fn sum(terms: impl IntoIterator<Item = (ProjectivePoint, u128)>) -> Encoded {
    let terms = Vec::from_iter(terms.into_iter().map(|(point, by)| (point, Scalar::from(by))));
    encode(ProjectivePoint::lincomb_vartime(&terms[..]))
}

fn encode(point: ProjectivePoint) -> Encoded {
    encode_each(&[point])[0]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_coordinate_that_is_not_reduced_is_refused() {
        let sound = encode(AffinePoint::decompress(&[0; 32].into(), 0.into()).unwrap().into());
        let mut unreduced = sound;
        let p = [0xffff_ffff_0000_0001 << 64, (1 << 96) - 1].map(u128::to_be_bytes);
        unreduced[..32].copy_from_slice(p.as_flattened());
        for simd in crate::Simd::detect() {
            let read = |point| simd.p256().weighted_sums(&[point], &[1]);
            assert_eq!([sound, unreduced].map(read), [Some(vec![sound]), None]);
        }
    }

    /// A table takes too long to make for [`agrees`], which checks the base point's.
    #[test]
    fn a_keys_table_gives_the_sums_of_the_crate() {
        let choices = &mut Choices { literal: &[], state: rand::random() };
        let base = ProjectivePoint::GENERATOR;
        for simd in crate::Simd::detect() {
            assert!(simd.p256().table(&ProjectivePoint::IDENTITY).is_none());
            for key in [base, -base, point(choices)] {
                let table = simd.p256().table(&key).unwrap();
                for _ in 0..100 {
                    let [a, b] = [(); 2].map(|()| scalar(choices));
                    let pairs = [[a, b], [a, a], [Scalar::ZERO, b]];
                    let sums = table(&pairs.map(|pair| pair.map(|it| it.to_bytes().into())));
                    assert_eq!(sums, pairs.map(|[a, b]| encode(base * a + key * b)));
                }
            }
        }
    }

    #[test]
    fn a_weighted_sum_of_many_points_is_that_of_the_crate() {
        let points =
            Vec::from_iter((1..=603_u64).map(|it| ProjectivePoint::GENERATOR * Scalar::from(it)));
        for simd in crate::Simd::detect() {
            let width = simd.p256().width();
            let weights =
                Vec::from_iter((1..=603_usize.div_ceil(width) as u128).map(|it| u128::MAX / it));
            let lane =
                |lane| sum(points.iter().copied().skip(lane).step_by(width).zip(weights.clone()));
            let sums = simd.p256().weighted_sums(&encode_each(&points), &weights);
            assert_eq!(sums, Some((0..width).map(lane).collect()));
        }
    }
}
