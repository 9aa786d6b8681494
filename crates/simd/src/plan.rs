//! The additions and doublings that give a sum of points, each times a weight, on either curve.
//!
//! This is Straus's method on weights in windowed non-adjacent form. All lanes follow one plan, so
//! nothing has to be picked lane by lane. It takes variable time.

/// Up to this, a weight has too few digits to pay for a table of its point's multiples.
const MAX_SMALL: u128 = u32::MAX as u128;

/// A point times an odd number, which is added to the sum.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    /// Which point.
    pub term: usize,
    /// 0 for the point itself, 1 for three times the point, and so on.
    pub multiple: usize,
    pub is_negative: bool,
    /// How often the sum is doubled afterwards.
    pub doublings: u32,
}

pub(crate) struct Plan {
    /// How many odd multiples of each point the steps use.
    pub multiples: usize,
    pub steps: Vec<Step>,
}

impl Plan {
    pub fn of_weights(weights: &[u128]) -> Self {
        Self::new(weights.iter().map(|weight| (*weight, false)))
    }

    pub fn of_coefficients(coefficients: &[i64]) -> Self {
        Self::new(coefficients.iter().map(|it| (it.unsigned_abs().into(), *it < 0)))
    }

    /// Takes each weight's size, and whether it is negative.
    fn new(weights: impl Iterator<Item = (u128, bool)> + Clone) -> Self {
        let all = weights.clone().fold(0, |all, (size, _)| all | size);
        let (window, terms): (u32, _) =
            (if all <= MAX_SMALL { 2 } else { 4 }, weights.clone().count());
        // By place, and then by term. The top digit may lie one place above its weight.
        let mut digits = vec![0_i8; terms * (u128::BITS + 1 - all.leading_zeros()) as usize];
        for (term, (mut rest, is_negative)) in weights.enumerate() {
            let mut place = 0;
            while rest != 0 {
                (place, rest) = (place + rest.trailing_zeros(), rest >> rest.trailing_zeros());
                // A negative digit at the top would only make the weight longer.
                let bits = if rest >> window == 0 { window - 1 } else { window };
                let digit = (rest % (1 << bits)) as i8;
                let borrows = digit >> (window - 1) == 1;
                let digit = digit - (i8::from(borrows) << window);
                digits[place as usize * terms + term] = if is_negative { -digit } else { digit };
                (place, rest) = (place + bits, (rest >> bits) + u128::from(borrows));
            }
        }
        let mut steps: Vec<Step> = Vec::with_capacity(digits.len() / 4);
        for digits in digits.rchunks(terms.max(1)) {
            steps.last_mut().into_iter().for_each(|last| last.doublings += 1);
            for (term, digit) in digits.iter().enumerate().filter(|(_, digit)| **digit != 0) {
                let multiple = usize::from(digit.unsigned_abs() / 2);
                steps.push(Step { term, multiple, is_negative: *digit < 0, doublings: 0 });
            }
        }
        Self { multiples: 1 << (window - 2), steps }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use curve25519_dalek::Scalar;

    #[test]
    fn the_steps_add_up_to_the_weights() {
        let edges = [0, 1, 3, 7, 15, MAX_SMALL, MAX_SMALL + 1, 1 << 127, u128::MAX - 8, u128::MAX];
        for (first, second) in edges.into_iter().flat_map(|it| edges.map(|other| (it, other))) {
            let weights = [first, second, first & rand::random::<u128>()];
            let (plan, mut sums) = (Plan::of_weights(&weights), [Scalar::ZERO; 3]);
            for step in &plan.steps {
                assert!(step.multiple < plan.multiples);
                let digit = Scalar::from(2 * step.multiple as u64 + 1);
                sums[step.term] += if step.is_negative { -digit } else { digit };
                (0..step.doublings).for_each(|_| sums = sums.map(|sum| sum + sum));
            }
            assert_eq!(sums, weights.map(Scalar::from));
        }
    }
}
