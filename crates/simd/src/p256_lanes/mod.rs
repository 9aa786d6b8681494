//! Lists of points of P-256, on the limbs of the module that includes this one. It is compiled once
//! for each set of instructions.
//!
//! A [`Simd`] proves that the processor has those, which is all that the calls below need to be sound.

mod field;
mod point;

use super::{curve::Simd, limbs};
use crate::p256::{Arithmetic, Combination, Encoded, Table};
use limbs::WIDTH;
use point::Point;

/// So many points share their doublings. Their multiples fit into the second-level cache.
const POINTS_AT_ONCE: usize = 256;

/// For each group of points, 0 to 15 times that group.
struct Multiples(Vec<[Point; 16]>);

impl Arithmetic for Simd {
    fn combine(&self, rows: &[&[Encoded]], each: &[Combination]) -> Option<Vec<Vec<Encoded>>> {
        assert!(rows.iter().all(|row| row.len() == rows[0].len()));
        assert!(each.iter().all(|it| it.coefficients.len() == rows.len()));
        // SAFETY: see the top of this file.
        unsafe { combine(rows, each) }
    }

    fn weighted_sum(&self, points: &[Encoded], weights: &[u128]) -> Option<Encoded> {
        assert_eq!(points.len(), weights.len());
        // SAFETY: see the top of this file.
        unsafe { weighted_sum(points, weights) }
    }

    fn table(&self, points: &[Encoded]) -> Option<Table> {
        // SAFETY: see the top of this file.
        let (multiples, len) = (unsafe { Multiples::of(points) }?, points.len());
        Some(Box::new(move |digits| {
            assert_eq!(digits.len(), len);
            // SAFETY: see the top of this file.
            unsafe { total(&multiples.add_to(Point::zero(), digits)) }
        }))
    }
}

vectorized! {
    fn combine(rows: &[&[Encoded]], each: &[Combination]) -> Option<Vec<Vec<Encoded>>> {
        let (len, groups) = (rows[0].len(), rows[0].len().div_ceil(WIDTH));
        let mut sums = vec![Point::zero(); groups * each.len()];
        for at in 0..groups {
            let points: Vec<_> = rows.iter().map(|row| Point::decode(&row[at * WIDTH..])).collect::<Option<_>>()?;
            for (sum, it) in sums[at..].iter_mut().step_by(groups).zip(each) {
                *sum = double_and_add(&[it.factor], &[double_and_add(&it.coefficients, &points)]);
            }
        }
        let encoded = Point::encode(&sums);
        Some((0..each.len()).map(|at| encoded[at * groups * WIDTH..][..len].to_vec()).collect())
    }

    /// The coefficients are small, and the same in every lane. They are taken in non-adjacent form,
    /// whose digits are those of 3 c less those of c, halved.
    fn double_and_add(coefficients: &[i64], points: &[Point]) -> Point {
        let bits = coefficients.iter().fold(0, |bits, it| bits | it.unsigned_abs());
        let mut sum: Option<Point> = None;
        for bit in (1..=u64::BITS + 1 - bits.leading_zeros()).rev() {
            sum = sum.map(|sum| sum.add(&sum));
            for (&coefficient, point) in coefficients.iter().zip(points) {
                let size = i128::from(coefficient.unsigned_abs());
                let digit = (((3 * size) >> bit) & 1) - ((size >> bit) & 1);
                if digit != 0 {
                    let term = if (digit < 0) == (coefficient < 0) { *point } else { point.neg() };
                    sum = Some(sum.map_or(term, |sum| sum.add(&term)));
                }
            }
        }
        sum.unwrap_or(Point::zero())
    }

    /// Straus's method in each lane.
    fn weighted_sum(points: &[Encoded], weights: &[u128]) -> Option<Encoded> {
        let mut all = Point::zero();
        for (points, weights) in points.chunks(POINTS_AT_ONCE).zip(weights.chunks(POINTS_AT_ONCE)) {
            let (multiples, mut sum) = (Multiples::of(points)?, Point::zero());
            let bits = u128::BITS - weights.iter().fold(0, |bits, it| bits | it).leading_zeros();
            for shift in (0..bits).step_by(4).rev() {
                let digits = Vec::from_iter(weights.iter().map(|it| (it >> shift) as u8 & 15));
                sum = multiples.add_to((0..4).fold(sum, |sum, _| sum.add(&sum)), &digits);
            }
            all = all.add(&sum);
        }
        Some(total(&all))
    }

    fn total(lanes: &Point) -> Encoded {
        Point::encode(&[lanes.sum_of_lanes()])[0]
    }
}

impl Multiples {
    vectorized! {
        fn of(points: &[Encoded]) -> Option<Self> {
            let mut all = Vec::with_capacity(points.len().div_ceil(WIDTH));
            for group in points.chunks(WIDTH) {
                let mut multiples = [Point::zero(); 16];
                multiples[1] = Point::decode(group)?;
                for at in 2..16 {
                    multiples[at] = multiples[at - 1].add(&multiples[1]);
                }
                all.push(multiples);
            }
            Some(Self(all))
        }

        /// Adds each point, times its digit, to its lane of `sum`.
        fn add_to(&self, sum: Point, digits: &[u8]) -> Point {
            self.0.iter().zip(digits.chunks(WIDTH)).fold(sum, |sum, (multiples, digits)| {
                let indices = std::array::from_fn(|lane| *digits.get(lane).unwrap_or(&0));
                sum.add(&Point::pick(multiples, indices))
            })
        }
    }
}
