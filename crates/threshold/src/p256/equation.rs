//! The equation that verifies signatures, (h G + r X) / s = R, folded over any of a batch's positions.
//! Each SIMD lane has an equation of its own, so the positions that lie side by side can share a weight.
//!
//! Rule 12: it compares whole points. Liars can steer a quorum to -s, which has the same r.

use std::collections::BTreeMap;

use p256::Scalar;
use septet_simd::{
    Simd,
    p256::{Encoded, ZERO},
};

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
    folded: Vec<Encoded>,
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
        let groups = nonce_points.len().div_ceil(sums::width(simd));
        let folded = sums::weighted(simd, &nonce_points, &weights[..groups])?;
        Some(Self { simd, nonce_points, challenges, weights, folded, multiplications: 0 })
    }

    /// Whether all these claims are right. They must be for different positions.
    pub fn holds(&mut self, share: &Share, claims: &[Claim]) -> bool {
        let width = sums::width(self.simd);
        let mut factors = vec![[Scalar::ZERO; 2]; self.folded.len()];
        for claim in claims {
            let Challenge { h, r } = self.challenges[claim.position];
            let factor = Scalar::from(self.weights[claim.position / width]) * claim.inverse;
            let [of_base, of_key] = &mut factors[claim.position % width];
            (*of_base, *of_key) = (*of_base + factor * h, *of_key + factor * r);
        }
        self.multiplications += 2;
        Some(sums::of_base_and_key(self.simd, share, &factors)) == self.fold(claims)
    }

    /// The position of one wrong claim, among claims that do not all hold.
    pub fn wrong_position(&mut self, share: &Share, mut claims: &[Claim]) -> usize {
        while claims.len() > 1 {
            let (left, right) = claims.split_at(claims.len() / 2);
            claims = if self.holds(share, left) { right } else { left };
        }
        claims[0].position
    }

    fn fold(&mut self, claims: &[Claim]) -> Option<Vec<Encoded>> {
        if claims.len() == self.weights.len() {
            return Some(self.folded.clone());
        }
        self.multiplications += claims.len();
        let (width, mut groups) = (sums::width(self.simd), BTreeMap::new());
        for &Claim { position, .. } in claims {
            groups.entry(position / width).or_insert_with(|| vec![ZERO; width])[position % width] =
                self.nonce_points[position];
        }
        let weights = Vec::from_iter(groups.keys().map(|group| self.weights[*group]));
        let mut sums =
            sums::weighted(self.simd, &Vec::from_iter(groups.into_values().flatten()), &weights)?;
        sums.truncate(self.folded.len());
        Some(sums)
    }
}
