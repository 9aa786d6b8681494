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

vectorized! {
    /// The groups of each list. All have `len` points, and short lists share their square roots.
    pub fn decompress(lists: &[&[[u8; 32]]], len: usize) -> Option<Vec<Vec<Point>>> {
        let stride = if len < LANES { len.next_power_of_two() } else { len.next_multiple_of(LANES) };
        let mut encoded = vec![[NEUTRAL; LANES]; (stride * lists.len()).div_ceil(LANES)];
        for (place, list) in encoded.as_flattened_mut().chunks_mut(stride).zip(lists) {
            place[..len].copy_from_slice(list);
        }
        let mut decoded = Vec::from_iter(lists.iter().map(|_| Vec::with_capacity(len.div_ceil(LANES))));
        let (mut start, mut all_on_curve) = (0, true);
        let mut take = |(group, on_curve): &(Point, u8)| {
            let owners = decoded[start / stride..].iter_mut();
            for (list, lane) in owners.zip((0..LANES as u64).step_by(stride)).filter(|_| len > 0) {
                list.push(if len < LANES { group.swap_lanes(lane).first_lanes(len) } else { *group });
            }
            (start, all_on_curve) = (start + LANES, all_on_curve && *on_curve == u8::MAX);
        };
        let (pairs, rest) = encoded.as_chunks::<2>();
        pairs.iter().for_each(|pair| Point::decompress(pair).iter().for_each(&mut take));
        rest.iter().for_each(|last| take(&Point::decompress(&[*last])[0]));
        all_on_curve.then_some(decoded)
    }

    /// Makes each Z 1, and encodes the first `len` points.
    pub fn compress(groups: &mut [Point], len: usize) -> Vec<[u8; 32]> {
        Point::normalize(groups);
        let mut encoded = Vec::from_iter(groups.iter().map(|group| group.encode())).into_flattened();
        encoded.truncate(len);
        encoded
    }

    /// Doubles and adds, since the coefficients are small and the same in every lane.
    pub fn combine(coefficients: &[i64], lists: &[&Points]) -> Vec<Point> {
        let bits = coefficients.iter().fold(0, |bits, it| bits | it.unsigned_abs());
        let mut sums = vec![Point::neutral(); lists[0].groups.len()];
        for (at, sum) in sums.iter_mut().enumerate() {
            // The place of the last term that was added.
            let mut place = None;
            for bit in (0..u64::BITS - bits.leading_zeros()).rev() {
                for (&coefficient, list) in coefficients.iter().zip(lists) {
                    if coefficient.unsigned_abs() >> bit & 1 == 1 {
                        let term = if coefficient < 0 { &list.groups[at].neg() } else { &list.groups[at] };
                        if let Some(last) = place.replace(bit) {
                            sum.double(last - bit);
                            sum.add(term);
                        } else {
                            *sum = *term;
                        }
                    }
                }
            }
            sum.double(place.unwrap_or(0));
        }
        sums
    }

    /// Straus's method in each lane, and then the sum of the lanes.
    pub fn weighted_sum(groups: &[Point], weights: &[u128]) -> Point {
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
                sum.double(4);
                for (multiples, digits) in &terms {
                    sum.add_multiple(multiples, digits[place]);
                }
            }
            total.add(&sum);
        }
        total.sum_of_lanes().first_lanes(1)
    }
}
