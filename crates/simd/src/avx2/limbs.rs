//! What the field of P-256 is made of: four integers, in nine limbs of 29 bits.

use std::arch::x86_64::*;
pub use std::arch::x86_64::{
    __m256i as Limb, _mm256_add_epi64 as add, _mm256_and_si256 as and,
    _mm256_sllv_epi64 as shift_left, _mm256_srlv_epi64 as shift_right, _mm256_sub_epi64 as sub,
};

pub const WIDTH: usize = 4;
pub const COUNT: usize = 9;
pub const BITS: usize = 29;

vectorized! {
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
