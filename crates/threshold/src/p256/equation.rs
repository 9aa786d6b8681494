//! The equation that verifies signatures, (h G + r X) / s = R, folded over any of a batch's positions.
//!
//! Rule 12: it compares whole points. Liars can steer a quorum to -s, which has the same r.

use p256::{ProjectivePoint, Scalar};

use super::{P256, answer::Challenge};
use crate::curve::Curve;

/// What a quorum's rows give at one position.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub position: usize,
    pub s: Scalar,
    pub inverse: Scalar,
}

pub(super) struct Equation {
    key: ProjectivePoint,
    nonce_points: Vec<ProjectivePoint>,
    pub challenges: Vec<Challenge>,
    /// Secret, so that errors at two positions cancel only by a chance of 2^-128.
    pub weights: Vec<Scalar>,
    /// The right side for the whole batch. No row has a part in it, so it is made once.
    folded: ProjectivePoint,
    /// How many points have been multiplied since, to test the bound on what liars can cost.
    pub multiplications: usize,
}

impl Equation {
    pub fn new(
        key: ProjectivePoint,
        nonce_points: Vec<ProjectivePoint>,
        challenges: Vec<Challenge>,
        weights: Vec<u128>,
    ) -> Self {
        let weights = Vec::from_iter(weights.into_iter().map(Scalar::from));
        let folded = P256::weighted_sum(&weights, &nonce_points);
        Self { key, nonce_points, challenges, weights, folded, multiplications: 0 }
    }

    /// Whether all these claims are right. They must be for different positions.
    pub fn holds(&mut self, claims: &[Claim]) -> bool {
        let mut sums = [Scalar::ZERO; 2];
        for claim in claims {
            let Challenge { h, r } = self.challenges[claim.position];
            let factor = self.weights[claim.position] * claim.inverse;
            sums = [sums[0] + factor * h, sums[1] + factor * r];
        }
        self.multiplications += 2;
        P256::weighted_sum(&sums, &[ProjectivePoint::GENERATOR, self.key]) == self.fold(claims)
    }

    /// The position of one wrong claim, among claims that do not all hold.
    pub fn wrong_position(&mut self, mut claims: &[Claim]) -> usize {
        while claims.len() > 1 {
            let (left, right) = claims.split_at(claims.len() / 2);
            claims = if self.holds(left) { right } else { left };
        }
        claims[0].position
    }

    fn fold(&mut self, claims: &[Claim]) -> ProjectivePoint {
        if claims.len() == self.weights.len() {
            return self.folded;
        }
        self.multiplications += claims.len();
        let term = |it: &Claim| (self.weights[it.position], self.nonce_points[it.position]);
        let (weights, points): (Vec<_>, Vec<_>) = claims.iter().map(term).unzip();
        P256::weighted_sum(&weights, &points)
    }
}
