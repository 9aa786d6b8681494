//! Polynomials of degree f over scalars or points, with small integer coefficients.
//!
//! Sites are numbered 1 to 10, so Lagrange coefficients are small fractions. With their
//! denominators cleared, a combination of points costs a few dozen additions instead of a scalar
//! multiplication. Coefficients depend only on site numbers, which are public, and nothing here
//! branches on a value except [`Parity::holds`], which is for public values.

use septet_simd::{Points, Simd};

use crate::curve::Curve;
use crate::group::{Group, Sites};

/// (n-1)!, which every Lagrange denominator divides: the distances from site i to the others are
/// distinct factors of (i-1)! (n-i)!. At n = 10 a coefficient times this is below 2^31.
fn delta(group: Group) -> i64 {
    (1..i64::from(group.n())).product()
}

/// The real nonce polynomial is this many times the broadcast one. The cofactor comes on top of
/// `delta`, because `delta` times a Lagrange coefficient can be odd.
pub fn nonce_scale<C: Curve>(group: Group) -> C::Scalar {
    scalar::<C>(C::COFACTOR * delta(group))
}

pub fn scalar<C: Curve>(value: i64) -> C::Scalar {
    let magnitude = C::Scalar::from(value.unsigned_abs().into());
    if value < 0 { -magnitude } else { magnitude }
}

/// The product of (root - x) over the coalition: a polynomial of degree f that is zero there.
pub fn vanishing(coalition: Sites, x: u8) -> i64 {
    coalition.iter().map(|root| i64::from(root) - i64::from(x)).product()
}

/// Division by small integers at the price of one inversion in all. Every divisor here divides
/// (n!)^f, which is below 2^66, so that serves as the common denominator.
#[derive(Clone, Copy)]
pub struct Fractions<C: Curve> {
    group: Group,
    common: u128,
    inverse: C::Scalar,
}

impl<C: Curve> Fractions<C> {
    pub fn new(group: Group) -> Self {
        let common = (1..=u128::from(group.n())).product::<u128>().pow(group.faults().into());
        Self { group, common, inverse: C::invert(&common.into()) }
    }

    fn reciprocal(&self, divisor: i64) -> C::Scalar {
        C::Scalar::from(self.common / u128::from(divisor.unsigned_abs())) * self.inverse
    }

    /// What a coalition's summand counts for in the share of `site`: the polynomial of degree f
    /// that is 1 at zero and 0 on the coalition.
    pub fn weight(&self, coalition: Sites, site: u8) -> C::Scalar {
        scalar::<C>(vanishing(coalition, site)) * self.reciprocal(vanishing(coalition, 0))
    }

    /// The Lagrange coefficients that give the value at zero from the values at `basis`.
    pub fn at_zero(&self, basis: &[u8]) -> Vec<C::Scalar> {
        let unscale = self.reciprocal(delta(self.group));
        lagrange(self.group, basis, 0).into_iter().map(|c| scalar::<C>(c) * unscale).collect()
    }
}

/// `delta` times the Lagrange coefficients that evaluate at `x` from these different sites.
pub fn lagrange(group: Group, basis: &[u8], x: u8) -> Vec<i64> {
    let coefficient = |&site: &u8| {
        let others = || basis.iter().filter(|&&other| other != site).map(|&other| i64::from(other));
        let numerator: i64 = others().map(|other| i64::from(x) - other).product();
        let denominator: i64 = others().map(|other| i64::from(site) - other).product();
        delta(group) / denominator * numerator
    };
    basis.iter().map(coefficient).collect()
}

/// Divides the coefficients by their greatest common divisor, and returns it.
fn reduce(coefficients: &mut [i64]) -> i64 {
    fn gcd(a: i64, b: i64) -> i64 {
        if b == 0 { a.abs() } else { gcd(b, a % b) }
    }
    let divisor = coefficients.iter().copied().fold(0, gcd);
    coefficients.iter_mut().for_each(|c| *c /= divisor);
    divisor
}

/// Double and add, over all the points at once.
fn combine<'a, C: Curve>(
    coefficients: &[i64],
    points: impl Iterator<Item = &'a C::Point> + Clone,
) -> C::Point {
    let bits = coefficients.iter().fold(0, |bits, c| bits | c.unsigned_abs());
    let mut sum: Option<C::Point> = None;
    for bit in (0..u64::BITS - bits.leading_zeros()).rev() {
        sum = sum.map(|sum| C::double(&sum));
        for (&c, point) in coefficients.iter().zip(points.clone()) {
            if c.unsigned_abs() >> bit & 1 == 1 {
                let term = if c < 0 { -*point } else { *point };
                sum = Some(sum.map_or(term, |sum| sum + term));
            }
        }
    }
    sum.unwrap_or_default()
}

/// Tests whether one more site's value lies on the polynomial through a basis.
pub struct Parity(pub Vec<i64>);

impl Parity {
    pub fn new(group: Group, basis: &[u8], site: u8) -> Self {
        let mut coefficients = lagrange(group, basis, site);
        coefficients.push(-delta(group));
        reduce(&mut coefficients);
        Self(coefficients)
    }

    /// True if it does *up to torsion*. What is derived from points that passed must therefore go
    /// through [`Cleared`].
    pub fn holds<C: Curve>(&self, basis: &[C::Point], point: &C::Point) -> bool {
        C::is_small_order(&combine::<C>(&self.0, basis.iter().chain([point])))
    }

    /// The same test at every position of whole rows.
    pub fn holds_for_rows(&self, simd: Simd, basis: &[Points], row: &Points) -> bool {
        simd.combine(&self.0, &Vec::from_iter(basis.iter().chain([row]))).are_of_small_order()
    }

    /// The same test for scalars: the basis' values, and then the site's.
    pub fn holds_for_scalars<C: Curve>(&self, values: impl Iterator<Item = C::Scalar>) -> bool {
        self.0.iter().zip(values).map(|(&c, value)| scalar::<C>(c) * value).sum::<C::Scalar>()
            == C::Scalar::default()
    }
}

/// A quorum with the basis first whose parities take the fewest additions. The first site stays first.
pub fn in_cheapest_order(group: Group, quorum: &[u8]) -> Vec<u8> {
    let order = |mask: u16| {
        let mut places = Vec::from_iter(0..quorum.len());
        places.sort_by_key(|place| mask >> place & 1 == 0);
        Vec::from_iter(places.into_iter().map(|place| quorum[place]))
    };
    let additions = |sites: &Vec<u8>| {
        let (basis, witnesses) = sites.split_at(group.threshold().into());
        let coefficients = witnesses.iter().flat_map(|site| Parity::new(group, basis, *site).0);
        coefficients.map(i64::unsigned_abs).map(|it| it.ilog2() + it.count_ones()).sum::<u32>()
    };
    let bases = (1..1_u16 << quorum.len()).step_by(2);
    let bases = bases.filter(|mask| mask.count_ones() == group.threshold().into());
    bases.map(order).min_by_key(additions).expect("a quorum holds a basis")
}

/// Evaluates [`nonce_scale`] times a polynomial of points, at one place.
pub struct Cleared {
    pub coefficients: Vec<i64>,
    pub factor: i64,
}

impl Cleared {
    pub fn new(group: Group, basis: &[u8], x: u8) -> Self {
        let mut coefficients = lagrange(group, basis, x);
        let factor = reduce(&mut coefficients);
        Self { coefficients, factor }
    }

    /// Rule 1: the result has no torsion, so it is the same from whichever basis.
    pub fn evaluate<C: Curve>(&self, basis: &[C::Point]) -> C::Point {
        let reduced = combine::<C>(&self.coefficients, basis.iter());
        combine::<C>(&[C::COFACTOR * self.factor], [&reduced].into_iter())
    }

    /// The same at every position of whole rows.
    pub fn evaluate_rows(&self, simd: Simd, basis: &[Points]) -> Points {
        let reduced = simd.combine(&self.coefficients, &Vec::from_iter(basis));
        simd.combine(&[8 * self.factor], &[&reduced])
    }
}
