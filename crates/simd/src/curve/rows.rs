//! Arithmetic on lists of points, as threshold signing has one from each site.

use super::{
    Points,
    point::{NEUTRAL, Point},
};
use crate::{LANES, plan::Plan};

/// So many groups of points share their doublings. Their multiples fit into the second-level cache.
const GROUPS_AT_ONCE: usize = 64;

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

    pub fn combine(coefficients: &[i64], lists: &[&Points]) -> Vec<Point> {
        let (plan, mut table) = (Plan::of_coefficients(coefficients), Vec::new());
        let (mut terms, mut sums) = (Vec::new(), Vec::with_capacity(lists[0].groups.len()));
        for at in 0..lists[0].groups.len() {
            terms.splice(.., lists.iter().map(|list| &list.groups[at]));
            sums.push(Point::sum(&plan, &terms, &mut table));
        }
        sums
    }

    /// In each lane, the sum of the groups, each times its weight.
    pub fn weighted_sum(groups: &[Point], weights: &[u128]) -> Point {
        let (mut total, mut table) = (Point::neutral(), Vec::new());
        for (groups, weights) in groups.chunks(GROUPS_AT_ONCE).zip(weights.chunks(GROUPS_AT_ONCE)) {
            total.add(&Point::sum(&Plan::of_weights(weights), &Vec::from_iter(groups), &mut table));
        }
        total
    }

    /// As [`checksum::of`](crate::checksum::of).
    pub fn checksum(groups: &[Point]) -> Point {
        let Some((&(mut sum), others)) = groups.split_first() else { return Point::neutral() };
        for group in others {
            sum.add({ sum }.double(1));
            sum.add(group);
        }
        sum
    }
}
