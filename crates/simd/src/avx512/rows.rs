//! Arithmetic on lists of points, as threshold signing has one from each site.

use super::{
    Points,
    point::{NEUTRAL, Point, digits},
};
use crate::LANES;

/// A weight has 128 bits, and its last digit may carry.
const WEIGHT_DIGITS: usize = 33;
/// So many groups of points share their doublings. Their multiples fit into the second-level cache.
const GROUPS_AT_ONCE: usize = 16;

ifma! {
    pub fn decompress(encoded: &[[u8; 32]]) -> Option<Vec<Point>> {
        let mut groups = Vec::with_capacity(encoded.len().div_ceil(LANES));
        for group in encoded.chunks(LANES) {
            let mut lanes = [NEUTRAL; LANES];
            lanes[..group.len()].copy_from_slice(group);
            let (points, on_curve) = Point::decompress(&lanes);
            (on_curve == u8::MAX).then_some(())?;
            groups.push(points);
        }
        Some(groups)
    }

    /// Doubles and adds, since the coefficients are small and the same in every lane.
    pub fn combine(coefficients: &[i64], lists: &[&Points]) -> Vec<Point> {
        let bits = coefficients.iter().fold(0, |bits, it| bits | it.unsigned_abs());
        let mut sums = vec![Point::neutral(); lists[0].groups.len()];
        for (at, sum) in sums.iter_mut().enumerate() {
            for bit in (0..u64::BITS - bits.leading_zeros()).rev() {
                *sum = sum.double(1);
                for (&coefficient, list) in coefficients.iter().zip(lists) {
                    if coefficient.unsigned_abs() >> bit & 1 == 1 {
                        let term = list.groups[at];
                        *sum = sum.add(&if coefficient < 0 { term.neg() } else { term });
                    }
                }
            }
        }
        sums
    }

    /// Straus's method in each lane, and then the sum of the lanes.
    pub fn weighted_sum(groups: &[Point], weights: &[u128]) -> [u8; 32] {
        let mut total = Point::neutral();
        let parts = groups.chunks(GROUPS_AT_ONCE).zip(weights.chunks(GROUPS_AT_ONCE * LANES));
        for (groups, weights) in parts {
            let mut terms = Vec::with_capacity(groups.len());
            for (group, weights) in groups.iter().zip(weights.chunks(LANES)) {
                let bytes: [_; LANES] =
                    std::array::from_fn(|lane| weights.get(lane).unwrap_or(&0).to_le_bytes());
                let digits = digits::<WEIGHT_DIGITS>(bytes.each_ref().map(|it| &it[..]));
                terms.push((group.multiples(), digits));
            }
            let mut sum = Point::neutral();
            for place in (0..WEIGHT_DIGITS).rev() {
                sum = sum.double(4);
                for (multiples, digits) in &terms {
                    sum = sum.add_multiple(multiples, digits[place]);
                }
            }
            total = total.add(&sum);
        }
        Point::compress(&[total.sum_of_lanes()])[0]
    }
}
