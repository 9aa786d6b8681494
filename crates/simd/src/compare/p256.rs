//! Compares the sums on P-256 with those of the `p256` crate.

use super::choices::Choices;
use crate::p256::{Arithmetic, Combination, Encoded, ZERO};
use p256::elliptic_curve::ops::LinearCombination;
use p256::elliptic_curve::point::{AffineCoordinates, DecompressPoint};
use p256::{AffinePoint, ProjectivePoint, Scalar};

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
    let weights = Vec::from_iter((0..len).map(|_| u128::from_le_bytes(choices.bytes())));
    let digits = Vec::from_iter(weights.iter().map(|weight| *weight as u8 & 15));
    let by_digits = sum(right.iter().copied().zip(digits.iter().map(|it| u128::from(*it))));

    let mut damaged = pool[choices.below(4)].1;
    damaged[choices.below(64)] ^= 1 << choices.below(8);
    let half = |at: usize| damaged.as_chunks::<32>().0[at].into();
    let is_point = bool::from(AffinePoint::from_coordinates(&half(0), &half(1)).is_some());

    lanes.combine(&[&left_bytes, &right_bytes], &combination) == Some(vec![combined.collect()])
        && lanes.weighted_sum(&left_bytes, &weights) == Some(sum(left.into_iter().zip(weights)))
        && lanes.table(&right_bytes).map(|table| table(&digits)) == Some(by_digits)
        && lanes.weighted_sum(&[damaged], &[1]) == is_point.then_some(damaged)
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
    match point.to_affine() {
        zero if zero == AffinePoint::IDENTITY => ZERO,
        point => [point.x(), point.y()].concat().try_into().expect("two halves"),
    }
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
            let read = |point| simd.p256().weighted_sum(&[point], &[1]);
            assert_eq!([sound, unreduced].map(read), [Some(sound), None]);
        }
    }
}
