//! What the field of P-256 is made of: limbs of eight integers.

pub(super) use super::{from_register as to_lanes, to_register as from_lanes};
use std::arch::x86_64::*;
pub use std::arch::x86_64::{
    __m512i as Limb, _mm512_add_epi64 as add, _mm512_and_si512 as and,
    _mm512_sllv_epi64 as shift_left, _mm512_srlv_epi64 as shift_right, _mm512_sub_epi64 as sub,
    _mm512_xor_si512 as xor,
};

pub const WIDTH: usize = 8;
/// What [`add_product`] adds to either column besides the product.
pub const BIASES: [u64; 2] = [0; 2];

/// One limb of 64 integers.
pub type Row = [Limb; 8];

vectorized! {
    pub fn widen(words: &[u32; WIDTH]) -> Limb {
        _mm512_cvtepu32_epi64(super::to_half(*words))
    }

    pub fn row(values: &[u64; 64]) -> Row {
        std::array::from_fn(|at| from_lanes(values.as_chunks().0[at]))
    }

    /// Each lane takes the value that the low six bits of its index name. Those are **secret**.
    pub fn pick(row: &Row, indices: Limb) -> Limb {
        let of_16 = |at: usize| _mm512_permutex2var_epi64(row[at], indices, row[at + 1]);
        let by_bit = |bit, low, high| _mm512_mask_blend_epi64(_mm512_test_epi64_mask(indices, _mm512_set1_epi64(bit)), low, high);
        by_bit(32, by_bit(16, of_16(0), of_16(2)), by_bit(16, of_16(4), of_16(6)))
    }

    /// Takes factors below 2^32 and 2^20.
    pub fn add_short_product(sum: Limb, a: Limb, b: Limb) -> Limb {
        _mm512_madd52lo_epu64(sum, a, b)
    }

    pub fn factor(limb: Limb) -> Limb {
        limb
    }

    /// Adds the halves of a product to two columns.
    pub fn add_product([low, high]: [Limb; 2], a: Limb, b: Limb) -> [Limb; 2] {
        [_mm512_madd52lo_epu64(low, a, b), _mm512_madd52hi_epu64(high, a, b)]
    }
}
