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

        /// In each lane's low five bits, every fourth of its scalar from `start` plus its shift on.
        pub fn at(&self, start: usize, shifts: [u32; LANES]) -> __m512i {
            let shifts = _mm512_add_epi64(_mm512_cvtepu32_epi64(to_half(shifts)), _mm512_set1_epi64(start as i64 % 64));
            let next = self.0.get(start / 64 + 1).copied().unwrap_or(_mm512_setzero_si512());
            let above = _mm512_sllv_epi64(next, _mm512_sub_epi64(_mm512_set1_epi64(64), shifts));
            let bits = _mm512_or_si512(_mm512_srlv_epi64(self.0[start / 64], shifts), above);
            let teeth = _mm512_and_si512(bits, _mm512_set1_epi64(0x1_1111));
            let pairs = _mm512_and_si512(_mm512_or_si512(teeth, _mm512_srli_epi64::<3>(teeth)), _mm512_set1_epi64(0x1_0303));
            _mm512_or_si512(pairs, _mm512_or_si512(_mm512_srli_epi64::<6>(pairs), _mm512_srli_epi64::<12>(pairs)))
        }
    }
}
