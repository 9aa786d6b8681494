//! Takes the digits out of **secret** scalars, in vector registers only.

use super::{load, splat, to_register, transpose};
use crate::LANES;
use std::arch::x86_64::*;

/// The eight 32-bit words of each lane's scalar.
pub struct Digits([__m256i; 8]);

impl Digits {
    vectorized! {
        /// Repeats the first `width` scalars to fill the lanes.
        pub fn new(scalars: &[[u8; 32]; LANES], width: usize) -> Self {
            Self(transpose(std::array::from_fn(|lane| load(&scalars[lane % width]))))
        }

        /// In each lane's low four bits, those of its scalar from 16 `row` plus its shift on.
        pub fn at(&self, row: usize, shifts: [u32; LANES]) -> __m256i {
            let shifts = _mm256_add_epi32(to_register(shifts), splat(row as u32 % 2 * 16));
            _mm256_srlv_epi32(self.0[row / 2], shifts)
        }
    }
}
