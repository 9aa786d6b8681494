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

        /// In each lane's low five bits, every fourth of its scalar from `start` plus its shift on.
        pub fn at(&self, start: usize, shifts: [u32; LANES]) -> __m256i {
            let shifts = _mm256_add_epi32(to_register(shifts), splat(start as u32 % 32));
            let next = self.0.get(start / 32 + 1).copied().unwrap_or(splat(0));
            let above = _mm256_sllv_epi32(next, _mm256_sub_epi32(splat(32), shifts));
            let bits = _mm256_or_si256(_mm256_srlv_epi32(self.0[start / 32], shifts), above);
            let teeth = _mm256_and_si256(bits, splat(0x1_1111));
            let pairs = _mm256_and_si256(_mm256_or_si256(teeth, _mm256_srli_epi32::<3>(teeth)), splat(0x1_0303));
            _mm256_or_si256(pairs, _mm256_or_si256(_mm256_srli_epi32::<6>(pairs), _mm256_srli_epi32::<12>(pairs)))
        }
    }
}
