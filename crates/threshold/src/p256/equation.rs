//! The equation that verifies signatures, (h G + r X) / s = R, folded over any of a batch's positions.
//!
//! Rule 12: it compares whole points. Liars can steer a quorum to -s, which has the same r.

use p256::Scalar;
use septet_simd::{Simd, p256::Encoded};

use super::{Share, answer::Challenge, sums};

/// What a quorum's rows give at one position.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub position: usize,
    pub s: Scalar,
    pub inverse: Scalar,
}

pub(super) struct Equation {
    simd: Option<Simd>,
    nonce_points: Vec<Encoded>,
    pub challenges: Vec<Challenge>,
    /// Secret, so that errors at two positions cancel only by a chance of 2^-128.
    pub weights: Vec<u128>,
    /// The right side for the whole batch. No row has a part in it, so it is made once.
    folded: Encoded,
    /// How many points have been multiplied since, to test the bound on what liars can cost.
    pub multiplications: usize,
}

impl Equation {
    /// Gives nothing if a point is not on the curve.
    pub fn new(
        simd: Option<Simd>,
        nonce_points: Vec<Encoded>,
        challenges: Vec<Challenge>,
        weights: Vec<u128>,
    ) -> Option<Self> {
        let folded = sums::weighted(simd, &nonce_points, &weights[..nonce_points.len()])?;
        Some(Self { simd, nonce_points, challenges, weights, folded, multiplications: 0 })
    }

    /// Whether all these claims are right. They must be for different positions.
    pub fn holds(&mut self, share: &Share, claims: &[Claim]) -> bool {
        let mut factors = [Scalar::ZERO; 2];
        for claim in claims {
            let Challenge { h, r } = self.challenges[claim.position];
            let factor = Scalar::from(self.weights[claim.position]) * claim.inverse;
            factors = [factors[0] + factor * h, factors[1] + factor * r];
        }
        self.multiplications += 2;
        Some(sums::of_base_and_key(self.simd, share, factors)) == self.fold(claims)
    }

    /// The position of one wrong claim, among claims that do not all hold.
    pub fn wrong_position(&mut self, share: &Share, mut claims: &[Claim]) -> usize {
        while claims.len() > 1 {
            let (left, right) = claims.split_at(claims.len() / 2);
            claims = if self.holds(share, left) { right } else { left };
        }
        claims[0].position
    }

    fn fold(&mut self, claims: &[Claim]) -> Option<Encoded> {
        if claims.len() == self.weights.len() {
            return Some(self.folded);
        }
        self.multiplications += claims.len();
        let term = |it: &Claim| (self.weights[it.position], self.nonce_points[it.position]);
        let (weights, points): (Vec<_>, Vec<_>) = claims.iter().map(term).unzip();
        sums::weighted(self.simd, &points, &weights)
    }
}
