//! What the fields are made of: limbs of four integers.
//!
//! AVX2 multiplies integers of only 32 bits, so limbs of up to 52 are multiplied as doubles.

pub use std::arch::x86_64::{
    __m256i as Limb, _mm256_add_epi64 as add, _mm256_and_si256 as and,
    _mm256_sllv_epi64 as shift_left, _mm256_srlv_epi64 as shift_right, _mm256_sub_epi64 as sub,
    _mm256_xor_si256 as xor,
};
use std::arch::{asm, x86_64::*};

pub const WIDTH: usize = 4;
/// See [`add_product`].
pub const BIASES: [u64; 2] = biases(52);

/// Within 2^51 of this, the last place of a double counts 1. Only with this sign is its sum with
/// `high_bias(52)` a double.
const LOW_BIAS: f64 = -((3_u64 << 51) as f64);

/// From here to twice as much, the last place of a double counts 2^bits.
const fn high_bias(bits: u32) -> f64 {
    (1_u128 << (52 + bits)) as f64
}

/// What either column gets from [`add_halves`] besides the product.
pub const fn biases(bits: u32) -> [u64; 2] {
    [LOW_BIAS.to_bits().wrapping_neg(), high_bias(bits).to_bits()]
}

/// One limb of 64 integers, as their low and their high 32 bits.
pub type Row = [[Limb; 8]; 2];

vectorized! {
    pub fn widen(words: &[u32; WIDTH]) -> Limb {
        let [a, b, c, d] = *words;
        _mm256_cvtepu32_epi64(_mm_setr_epi32(a as i32, b as i32, c as i32, d as i32))
    }

    pub fn row(values: &[u64; 64]) -> Row {
        [0, 32].map(|shift| std::array::from_fn(|at| super::to_register(values.as_chunks().0[at].map(|it| (it >> shift) as u32))))
    }

    /// Each lane takes the value that the low six bits of its index name. Those are **secret**.
    pub fn pick([low, high]: &Row, indices: Limb) -> Limb {
        _mm256_blend_epi32::<0xaa>(pick_words(low, indices), _mm256_slli_epi64::<32>(pick_words(high, indices)))
    }

    fn pick_words(row: &[Limb; 8], indices: Limb) -> Limb {
        let of_8 = |at: usize| _mm256_castsi256_ps(_mm256_permutevar8x32_epi32(row[at], indices));
        let by_bit = |bit: u32, low, high| _mm256_blendv_ps(low, high, _mm256_castsi256_ps(_mm256_sllv_epi32(indices, super::splat(31 - bit))));
        let of_32 = |at: usize| by_bit(4, by_bit(3, of_8(at), of_8(at + 1)), by_bit(3, of_8(at + 2), of_8(at + 3)));
        _mm256_castps_si256(by_bit(5, of_32(0), of_32(4)))
    }

    /// Takes factors below 2^32 and 2^20.
    pub fn add_short_product(sum: Limb, a: Limb, b: Limb) -> Limb {
        add(sum, _mm256_mul_epu32(a, b))
    }

    /// Takes less than 2^52.
    pub fn factor(limb: Limb) -> __m256d {
        let unit = _mm256_set1_pd((1_u64 << 52) as f64);
        _mm256_sub_pd(_mm256_or_pd(_mm256_castsi256_pd(limb), unit), unit)
    }

    /// Rounds a b to a multiple of 2^BITS, and then takes that off the exact product, which must be
    /// below 2^(52 + BITS). This is from Emmart, Zheng and Weems, ARITH 2018. Adds the low half, which
    /// has a sign, and the high one to two columns, each with one of the [`biases`].
    ///
    /// All doubles here are integers, so none is subnormal, which alone would change an instruction's time.
    pub fn add_halves<const BITS: u32>(columns: [Limb; 2], a: __m256d, b: __m256d) -> [Limb; 2] {
        let high = _mm256_fmadd_pd(a, b, _mm256_set1_pd(const { high_bias(BITS) }));
        let low = _mm256_fmadd_pd(a, b, _mm256_sub_pd(_mm256_set1_pd(const { high_bias(BITS) + LOW_BIAS }), high));
        [in_register(sub(columns[0], _mm256_castpd_si256(low))), in_register(add(columns[1], _mm256_castpd_si256(high)))]
    }

    pub fn add_product(columns: [Limb; 2], a: __m256d, b: __m256d) -> [Limb; 2] {
        add_halves::<52>(columns, a, b)
    }

    /// Hides where a value came from, so that the compiler keeps the order and the kind of the steps.
    pub fn in_register(mut x: Limb) -> Limb {
        // SAFETY: there is no instruction.
        unsafe { asm!("/* {} */", inout(ymm_reg) x, options(nomem, nostack, preserves_flags)) };
        x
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
