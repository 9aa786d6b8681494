//! The arithmetic for processors with AVX-512 IFMA.

#![allow(unsafe_code)]

/// Marks functions as needing AVX-512 IFMA, which makes its intrinsics safe inside them.
macro_rules! vectorized {
    ($($function:item)*) => {
        $(#[target_feature(enable = "avx512f,avx512bw,avx512ifma")] #[inline] $function)*
    };
}

mod blake3;
#[path = "../blake3_rounds.rs"]
mod blake3_rounds;
#[path = "../curve/mod.rs"]
pub mod curve;
mod digits;
mod field;
mod limbs;
#[path = "../p256_lanes/mod.rs"]
mod p256_lanes;
mod parts;
mod sha512;

use crate::{LANES, challenge::Parts, hash};
use std::arch::x86_64::{__m256i, __m512i, _mm512_mask_loadu_epi8};

fn is_available() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512ifma")
}

vectorized! {
    fn sha512_each(messages: &[Parts]) -> Option<[[u8; 64]; LANES]> {
        Some(sha512::each(messages))
    }
}

#[inline]
fn to_register(lanes: [u64; LANES]) -> __m512i {
    // SAFETY: both types have 64 bytes, and any bytes are a value of either.
    unsafe { std::mem::transmute(lanes) }
}

#[inline]
fn from_register(register: __m512i) -> [u64; LANES] {
    // SAFETY: as above.
    unsafe { std::mem::transmute(register) }
}

#[inline]
fn to_hashes(register: __m512i) -> [hash::Hash; 2] {
    // SAFETY: as above.
    unsafe { std::mem::transmute(register) }
}

#[inline]
fn load(bytes: &[u8; 64]) -> __m512i {
    // SAFETY: as above.
    unsafe { std::mem::transmute(*bytes) }
}

vectorized! {
    /// `block`, with as many of `bytes` from its byte `at` on as fit.
    fn load_at(block: __m512i, at: usize, bytes: &[u8]) -> __m512i {
        let count = bytes.len().min(64_usize.saturating_sub(at));
        if count == 0 {
            return block;
        }
        let mask = u64::MAX >> (64 - count) << at;
        // SAFETY: only the bytes in the mask are read, and those are the first `count` of `bytes`.
        unsafe { _mm512_mask_loadu_epi8(block, mask, bytes.as_ptr().wrapping_sub(at).cast()) }
    }
}

#[inline]
fn load_half(bytes: &[u8; 32]) -> __m256i {
    // SAFETY: as above, with 32 bytes.
    unsafe { std::mem::transmute(*bytes) }
}

#[inline]
fn to_half(lanes: [u32; LANES]) -> __m256i {
    // SAFETY: as above, with 32 bytes.
    unsafe { std::mem::transmute(lanes) }
}

#[inline]
fn to_words(registers: [__m512i; 16]) -> [[u32; 16]; hash::LANES] {
    // SAFETY: as above, with 1,024 bytes.
    unsafe { std::mem::transmute(registers) }
}
