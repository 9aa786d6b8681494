//! Takes the digits out of **secret** scalars, in vector registers only.

use super::{load, to_half, to_register};
use crate::LANES;
use std::arch::x86_64::*;

/// The four 64-bit words of each lane's scalar.
pub struct Digits([__m512i; 4]);

impl Digits {
    vectorized! {
        /// Repeats the first `width` scalars to fill the lanes.
        pub fn new(scalars: &[[u8; 32]; LANES], width: usize) -> Self {
            let pairs = scalars.as_flattened().as_chunks().0;
            let mut order = to_register(std::array::from_fn(|lane| (lane % width * 4) as u64));
            let mut words = [_mm512_setzero_si512(); 4];
            for word in &mut words {
                let low = _mm512_permutex2var_epi64(load(&pairs[0]), order, load(&pairs[1]));
                let high = _mm512_permutex2var_epi64(load(&pairs[2]), order, load(&pairs[3]));
                *word = _mm512_mask_blend_epi64(if width > 4 { 0xf0 } else { 0 }, low, high);
                order = _mm512_add_epi64(order, _mm512_set1_epi64(1));
            }
            Self(words)
        }

        /// In each lane's low four bits, those of its scalar from 16 `row` plus its shift on.
        pub fn at(&self, row: usize, shifts: [u32; LANES]) -> __m512i {
            let start = _mm512_set1_epi64((row % 4 * 16) as i64);
            _mm512_srlv_epi64(self.0[row / 4], _mm512_add_epi64(_mm512_cvtepu32_epi64(to_half(shifts)), start))
        }
    }
}
