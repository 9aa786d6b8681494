//! The arithmetic for processors with AVX2 and FMA.

#![allow(unsafe_code)]

/// Marks functions as needing AVX2 and FMA, which makes their intrinsics safe inside them.
macro_rules! vectorized {
    ($($function:item)*) => {
        $(#[target_feature(enable = "avx2,fma")] #[inline] $function)*
    };
}

mod blake3;
#[allow(clippy::duplicate_mod)]
#[path = "../blake3_rounds.rs"]
mod blake3_rounds;
#[allow(clippy::duplicate_mod)]
#[path = "../curve/mod.rs"]
pub mod curve;
mod digits;
mod field;
mod limbs;
#[allow(clippy::duplicate_mod)]
#[path = "../p256_lanes/mod.rs"]
mod p256_lanes;

use crate::LANES;
use std::arch::x86_64::*;

fn is_available() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")
}

vectorized! {
    /// Four lanes without a rotation gain too little.
    fn sha512_each(_: &[crate::challenge::Parts]) -> Option<[[u8; 64]; crate::LANES]> {
        None
    }
}

#[inline]
fn to_register(lanes: [u32; LANES]) -> __m256i {
    // SAFETY: both types have 32 bytes, and any bytes are a value of either.
    unsafe { std::mem::transmute(lanes) }
}

#[inline]
fn from_register(register: __m256i) -> [u32; LANES] {
    // SAFETY: as above.
    unsafe { std::mem::transmute(register) }
}

fn load(bytes: &[u8; 32]) -> __m256i {
    // SAFETY: as above.
    unsafe { std::mem::transmute(*bytes) }
}

vectorized! {
    fn splat(word: u32) -> __m256i {
        _mm256_set1_epi32(word.cast_signed())
    }

    /// Three perfect shuffles of 64 words exchange their rows and columns.
    fn transpose(mut rows: [__m256i; 8]) -> [__m256i; 8] {
        for _ in 0..3 {
            let before = rows;
            for at in 0..4 {
                let low = _mm256_unpacklo_epi32(before[at], before[at + 4]);
                let high = _mm256_unpackhi_epi32(before[at], before[at + 4]);
                rows[2 * at] = _mm256_permute2x128_si256::<0x20>(low, high);
                rows[2 * at + 1] = _mm256_permute2x128_si256::<0x31>(low, high);
            }
        }
        rows
    }
}
