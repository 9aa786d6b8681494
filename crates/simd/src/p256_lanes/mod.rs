//! Lists of points of P-256, on the limbs of the module that includes this one. It is compiled once
//! for each set of instructions.
//!
//! A [`Simd`] proves that the processor has those, which is all that the calls below need to be sound.

mod comb;
#[cfg(all(test, target_os = "linux"))]
mod constant_time;
mod field;
mod point;

use super::{curve::Simd, limbs};
use crate::p256::{Arithmetic, Combination, Encoded, Integer, Table};
use crate::plan::Plan;
use comb::Comb;
use limbs::WIDTH;
use p256::ProjectivePoint;
use point::Point;
use std::sync::OnceLock;

/// So many groups of points share their doublings. Their multiples fit into the second-level cache.
const GROUPS_AT_ONCE: usize = 64;

impl Arithmetic for Simd {
    fn combine(&self, rows: &[&[Encoded]], each: &[Combination]) -> Option<Vec<Vec<Encoded>>> {
        assert!(rows.iter().all(|row| row.len() == rows[0].len()));
        assert!(each.iter().all(|it| it.coefficients.len() == rows.len()));
        // SAFETY: see the top of this file.
        unsafe { combine(rows, each) }
    }

    fn width(&self) -> usize {
        WIDTH
    }

    fn weighted_sums(&self, points: &[Encoded], weights: &[u128]) -> Option<Vec<Encoded>> {
        assert_eq!(points.len().div_ceil(WIDTH), weights.len());
        // SAFETY: see the top of this file.
        unsafe { weighted_sums(points, weights) }
    }

    fn checksum(&self, points: &[Encoded]) -> Option<Vec<Encoded>> {
        // SAFETY: see the top of this file.
        unsafe { checksum(points) }
    }

    fn times_base(&self, secrets: &[Integer]) -> Vec<Encoded> {
        // A vector that grew would leave copies behind.
        let mut groups = Vec::with_capacity(secrets.len().div_ceil(WIDTH));
        // SAFETY: see the top of this file.
        unsafe {
            groups.extend(secrets.chunks(WIDTH).map(|it| base().times(&comb::words(it.iter()))));
            Point::encode(&mut groups, secrets.len())
        }
    }

    fn table(&self, key: &ProjectivePoint) -> Option<Table> {
        // SAFETY: see the top of this file.
        let key = unsafe { Comb::new(key) }?;
        Some(Box::new(move |pairs| {
            let words = |half: usize| comb::words(pairs.iter().map(|pair| &pair[half]));
            // SAFETY: see the top of this file.
            unsafe {
                let sums = base().times(&words(0)).add(&key.times(&words(1)));
                Point::encode(&mut [sums], pairs.len())
            }
        }))
    }
}

vectorized! {
    fn base() -> &'static Comb {
        static BASE: OnceLock<Comb> = OnceLock::new();
        BASE.get_or_init(|| Comb::new(&ProjectivePoint::GENERATOR).expect("it is a point"))
    }

    fn combine(rows: &[&[Encoded]], each: &[Combination]) -> Option<Vec<Vec<Encoded>>> {
        let (len, groups) = (rows[0].len(), rows[0].len().div_ceil(WIDTH));
        let plans = |it: &Combination| [Plan::of_coefficients(&it.coefficients), Plan::of_coefficients(&[it.factor])];
        let (plans, mut sums) = (Vec::from_iter(each.iter().map(plans)), vec![Point::zero(); groups * each.len()]);
        for at in 0..groups {
            let points: Vec<_> = rows.iter().map(|row| Point::decode(&row[at * WIDTH..])).collect::<Option<_>>()?;
            for (sum, [inner, outer]) in sums[at..].iter_mut().step_by(groups).zip(&plans) {
                *sum = follow(outer, &[follow(inner, &points)]);
            }
        }
        let encoded = Point::encode(&mut sums, each.len() * groups * WIDTH);
        Some((0..each.len()).map(|at| encoded[at * groups * WIDTH..][..len].to_vec()).collect())
    }

    fn follow(plan: &Plan, terms: &[Point]) -> Point {
        let mut larger = Vec::with_capacity(terms.len() * (plan.multiples - 1));
        for term in terms.iter().filter(|_| plan.multiples > 1) {
            let (mut multiple, twice) = (*term, term.double(1));
            for _ in 1..plan.multiples {
                multiple = multiple.add(&twice);
                larger.push(multiple);
            }
        }
        let mut sum: Option<Point> = None;
        for step in &plan.steps {
            let term = match step.multiple {
                0 => &terms[step.term],
                multiple => &larger[step.term * (plan.multiples - 1) + multiple - 1],
            };
            let term = if step.is_negative { &term.neg() } else { term };
            sum = Some(sum.as_ref().map_or(*term, |sum| sum.add(term)).double(step.doublings));
        }
        sum.unwrap_or(Point::zero())
    }

    fn weighted_sums(points: &[Encoded], weights: &[u128]) -> Option<Vec<Encoded>> {
        let mut sums = Point::zero();
        for (points, weights) in points.chunks(GROUPS_AT_ONCE * WIDTH).zip(weights.chunks(GROUPS_AT_ONCE)) {
            let groups: Vec<_> = points.chunks(WIDTH).map(|it| Point::decode(it)).collect::<Option<_>>()?;
            sums = sums.add(&follow(&Plan::of_weights(weights), &groups));
        }
        Some(Point::encode(&mut [sums], points.len().min(WIDTH)))
    }

    fn checksum(points: &[Encoded]) -> Option<Vec<Encoded>> {
        let mut sums = Point::zero();
        for group in points.chunks(WIDTH) {
            sums = sums.double(1).add(&sums).add(&Point::decode(group)?);
        }
        Some(Point::encode(&mut [sums], points.len().min(WIDTH)))
    }
}
