//! Multiples of a fixed point, by the comb method.
//!
//! **Secret:** the scalars, and the products until their Z is 1, since Z tells of the way to a
//! point. A scalar goes from memory straight into vector registers. Every row of the table is read
//! whole, and a permutation of registers picks the entry. The formulas are complete, so adding the
//! neutral point is no special case. The caller cleans the stack.

use super::{field::Field, load, point::Point, to_register};
use crate::LANES;
use std::arch::x86_64::*;

/// One for each 16 bits of a scalar. That makes 30 kB, which fit into the first-level cache.
const ROWS: usize = 16;

/// Eight little-endian integers.
pub type Scalars = [[u8; 32]; LANES];

/// Row i has 0 to 15 times 2^(16 i) times the point, in two sets of lanes: Y + X, Y - X and 2dT.
pub struct Comb(Vec<[[Field; 3]; 2]>);

impl Comb {
    ifma! {
        /// Takes the same point in every lane.
        pub fn new(point: &Point) -> Self {
            let low = Point::neutral().add_multiple(&point.multiples(), [0, 1, 2, 3, 4, 5, 6, 7]);
            let mut halves = vec![low, low.add(&point.double(3))];
            for at in 2..2 * ROWS {
                halves.push(halves[at - 2].double(16));
            }
            Point::normalize(&mut halves);
            let row = |pair: &[Point]| [pair[0].affine_addend(), pair[1].affine_addend()];
            Self(halves.chunks(2).map(row).collect())
        }

        /// Each lane's scalar times the point.
        pub fn times(&self, scalars: &Scalars) -> Point {
            let (words, mut product) = (words(scalars), Point::neutral());
            for shift in [12, 8, 4, 0] {
                self.add_digits(&mut product, &words, _mm512_set1_epi64(shift));
                if shift > 0 {
                    product = product.double(4);
                }
            }
            product
        }

        /// The sum of a few products, in the first lane. The four passes of [`Self::times`] run
        /// side by side.
        pub fn sum_of_products(terms: &[(&Self, &[u8; 32])]) -> Point {
            let (shifts, mut sum) = (to_register([0, 4, 8, 12, 0, 0, 0, 0]), Point::neutral());
            for (comb, scalar) in terms {
                comb.add_digits(&mut sum, &words(&[**scalar; LANES]), shifts);
            }
            sum = sum.add(&sum.swap_lanes(1).double(4));
            sum.add(&sum.swap_lanes(2).double(8)).first_lanes(1)
        }

        /// Adds an entry of each row: the one that four of the row's 16 bits name, from `shifts` on.
        fn add_digits(&self, sum: &mut Point, words: &[__m512i; 4], shifts: __m512i) {
            for (rows, word) in self.0.chunks(4).zip(words) {
                let mut digits = _mm512_srlv_epi64(*word, shifts);
                for [low, high] in rows {
                    *sum = sum.plus_affine(&[
                        Field::pick(&low[0], &high[0], digits),
                        Field::pick(&low[1], &high[1], digits),
                        Field::pick(&low[2], &high[2], digits),
                    ]);
                    digits = _mm512_srli_epi64::<16>(digits);
                }
            }
        }
    }
}

ifma! {
    /// The four 64-bit words of each lane's scalar.
    fn words(scalars: &Scalars) -> [__m512i; 4] {
        let pairs = scalars.as_flattened().as_chunks().0;
        let (mut words, mut order) = ([_mm512_setzero_si512(); 4], to_register([0, 4, 8, 12, 0, 4, 8, 12]));
        for word in &mut words {
            let low = _mm512_permutex2var_epi64(load(&pairs[0]), order, load(&pairs[1]));
            let high = _mm512_permutex2var_epi64(load(&pairs[2]), order, load(&pairs[3]));
            *word = _mm512_mask_blend_epi64(0xf0, low, high);
            order = _mm512_add_epi64(order, _mm512_set1_epi64(1));
        }
        words
    }
}
