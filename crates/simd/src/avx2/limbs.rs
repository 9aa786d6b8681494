//! What the field of P-256 is made of: four integers, in nine limbs of 29 bits.

use std::arch::x86_64::*;
pub use std::arch::x86_64::{
    __m256i as Limb, _mm256_add_epi64 as add, _mm256_and_si256 as and,
    _mm256_sllv_epi64 as shift_left, _mm256_srlv_epi64 as shift_right, _mm256_sub_epi64 as sub,
    _mm256_xor_si256 as xor,
};

pub const WIDTH: usize = 4;
pub const COUNT: usize = 9;
pub const BITS: usize = 29;

/// One limb of 64 integers, in 32 bits each.
pub type Row = [Limb; 8];

vectorized! {
    pub fn widen(words: &[u32; WIDTH]) -> Limb {
        let [a, b, c, d] = *words;
        _mm256_cvtepu32_epi64(_mm_setr_epi32(a as i32, b as i32, c as i32, d as i32))
    }

    pub fn row(values: &[u64; 64]) -> Row {
        std::array::from_fn(|at| super::to_register(values.as_chunks().0[at].map(|it| it as u32)))
    }

    /// Each lane takes the value that the low six bits of its index name. Those are **secret**.
    pub fn pick(row: &Row, indices: Limb) -> Limb {
        let of_8 = |at: usize| _mm256_castsi256_ps(_mm256_permutevar8x32_epi32(row[at], indices));
        let by_bit = |bit: u32, low, high| _mm256_blendv_ps(low, high, _mm256_castsi256_ps(_mm256_sllv_epi32(indices, super::splat(31 - bit))));
        let of_32 = |at: usize| by_bit(4, by_bit(3, of_8(at), of_8(at + 1)), by_bit(3, of_8(at + 2), of_8(at + 3)));
        and(_mm256_castps_si256(by_bit(5, of_32(0), of_32(4))), from_lanes([u32::MAX.into(); WIDTH]))
    }

    /// Adds a whole product. A column has room for 64 of them.
    pub fn add_low(sum: Limb, a: Limb, b: Limb) -> Limb {
        add(sum, _mm256_mul_epu32(a, b))
    }

    /// Nothing is left for the next column.
    pub fn add_high(sum: Limb, _: Limb, _: Limb) -> Limb {
        sum
    }
}

#[inline]
pub fn from_lanes(lanes: [u64; WIDTH]) -> Limb {
    // SAFETY: both types have 32 bytes, and any bytes are a value of either.
    unsafe { std::mem::transmute(lanes) }
}

#[inline]
pub fn to_lanes(limb: Limb) -> [u64; WIDTH] {
    // SAFETY: as above.
    unsafe { std::mem::transmute(limb) }
}
