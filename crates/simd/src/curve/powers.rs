//! The powers that give square roots and inverses. They take constant time.

use super::field::Field;

impl Field {
    vectorized! {
        /// Squares each so many `times`, and then multiplies it by its factor.
        fn square_then_mul<const N: usize>(mut each: [Self; N], times: u32, factors: &[Self; N]) -> [Self; N] {
            for _ in 0..times {
                for one in &mut each {
                    *one = one.square();
                }
            }
            for i in 0..N {
                each[i] = each[i].mul(factors[i]);
            }
            each
        }

        /// Each to the power (p - 5) / 8 = 2^252 - 3. A squaring waits for the one before, so two
        /// chains side by side use the processor better. Each `xN` is to the power 2^N - 1.
        pub fn pow_p58<const N: usize>(x1: [Self; N]) -> [Self; N] {
            let x2 = Self::square_then_mul(x1, 1, &x1);
            let x4 = Self::square_then_mul(x2, 2, &x2);
            let x5 = Self::square_then_mul(x4, 1, &x1);
            let x10 = Self::square_then_mul(x5, 5, &x5);
            let x20 = Self::square_then_mul(x10, 10, &x10);
            let x40 = Self::square_then_mul(x20, 20, &x20);
            let x50 = Self::square_then_mul(x40, 10, &x10);
            let x100 = Self::square_then_mul(x50, 50, &x50);
            let x200 = Self::square_then_mul(x100, 100, &x100);
            let x250 = Self::square_then_mul(x200, 50, &x50);
            Self::square_then_mul(x250, 2, &x1)
        }

        /// To the power p - 2 = 8 (2^252 - 3) + 3.
        pub fn invert(self) -> Self {
            Self::square_then_mul(Self::pow_p58([self]), 3, &[self.square().mul(self)])[0]
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{super::is_available, *};

    /// Points from outside cannot be made to have the largest limbs, so this builds them.
    #[test]
    fn the_largest_limbs_overflow_nothing() {
        vectorized! {
            fn compare(loose: Field) {
                let tight = Field::from_bytes(&loose.to_bytes());
                let of = |x: Field| [x.mul(x), x.square(), x.add(x), x.neg(), x.sub(x.neg())];
                for (left, right) in of(loose).into_iter().zip(of(tight)) {
                    assert_eq!(left.to_bytes(), right.to_bytes());
                    assert!(left.is_within_bounds());
                }
            }
        }
        if is_available() {
            // SAFETY: the processor has the instructions.
            Field::edge_cases().for_each(|case| unsafe { compare(case) });
        }
    }
}
