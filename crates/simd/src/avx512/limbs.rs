//! What the field of P-256 is made of: eight integers, in five limbs of 52 bits.

pub(super) use super::{from_register as to_lanes, to_register as from_lanes};
use std::arch::x86_64::*;
pub use std::arch::x86_64::{
    __m512i as Limb, _mm512_add_epi64 as add, _mm512_and_si512 as and,
    _mm512_sllv_epi64 as shift_left, _mm512_srlv_epi64 as shift_right, _mm512_sub_epi64 as sub,
};

pub const WIDTH: usize = 8;
pub const COUNT: usize = 5;
pub const BITS: usize = 52;

vectorized! {
    /// Adds the low half of a product.
    pub fn add_low(sum: Limb, a: Limb, b: Limb) -> Limb {
        _mm512_madd52lo_epu64(sum, a, b)
    }

    /// Adds the high half, which belongs into the next column.
    pub fn add_high(sum: Limb, a: Limb, b: Limb) -> Limb {
        _mm512_madd52hi_epu64(sum, a, b)
    }
}
