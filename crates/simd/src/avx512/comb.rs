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
            let (mut low, mut high) = (Point::neutral(), *point);
            low.add_multiple(&point.multiples(), [0, 1, 2, 3, 4, 5, 6, 7]);
            high.double(3);
            high.add(&low);
            let mut halves = vec![low, high];
            for _ in 1..ROWS {
                halves.extend([*low.double(16), *high.double(16)]);
            }
            Point::normalize(&mut halves);
            let row = |pair: &[Point]| [pair[0].affine_addend(), pair[1].affine_addend()];
            Self(halves.chunks(2).map(row).collect())
        }

        /// Each lane's scalar times the point. The scalars after the first `count` must be zero.
        ///
        /// A product takes four passes over the rows. If the scalars leave half of the lanes
        /// free, or three quarters, those lanes take on some of the passes.
        pub fn times(&self, scalars: &Scalars, count: usize) -> Point {
            let mut width = count.next_power_of_two().max(2) as u64;
            let (words, passes) = (words(scalars, width), width / 2);
            let mut product = Point::neutral();
            for pass in (0..passes).rev() {
                let shift = |lane: usize| 4 * (lane as u64 / width * passes + pass);
                self.add_digits(&mut product, &words, to_register(std::array::from_fn(shift)));
                if pass > 0 {
                    product.double(4);
                }
            }
            while width < LANES as u64 {
                product.add(product.swap_lanes(width).double(2 * width as u32));
                width *= 2;
            }
            // The other lanes hold parts of the products, which would give the scalars away.
            product.first_lanes(count)
        }

        /// Adds an entry of each row: the one that four of the row's 16 bits name, from `shifts` on.
        fn add_digits(&self, sum: &mut Point, words: &[__m512i; 4], shifts: __m512i) {
            for (rows, word) in self.0.chunks(4).zip(words) {
                let mut digits = _mm512_srlv_epi64(*word, shifts);
                for [low, high] in rows {
                    sum.add_affine(&[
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
    /// The four 64-bit words of the first `width` scalars, repeated to fill the lanes.
    fn words(scalars: &Scalars, width: u64) -> [__m512i; 4] {
        let pairs = scalars.as_flattened().as_chunks().0;
        let mut order = to_register(std::array::from_fn(|lane| lane as u64 % width * 4));
        let mut words = [_mm512_setzero_si512(); 4];
        for word in &mut words {
            let low = _mm512_permutex2var_epi64(load(&pairs[0]), order, load(&pairs[1]));
            let high = _mm512_permutex2var_epi64(load(&pairs[2]), order, load(&pairs[3]));
            *word = _mm512_mask_blend_epi64(if width > 4 { 0xf0 } else { 0 }, low, high);
            order = _mm512_add_epi64(order, _mm512_set1_epi64(1));
        }
        words
    }
}
