//! The arithmetic for processors with AVX-512 IFMA.

#![allow(unsafe_code)]

/// Marks functions as needing AVX-512 IFMA, which makes its intrinsics safe inside them.
macro_rules! vectorized {
    ($($function:item)*) => {
        $(#[target_feature(enable = "avx512f,avx512ifma")] #[inline] $function)*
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

use crate::{
    LANES,
    hash::{self, Hash, Message, Mode},
};
use std::arch::x86_64::{__m256i, __m512i};

fn is_available() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")
}

pub fn keyed_each(
    _: curve::Simd,
    mode: Mode,
    key: &[u8; 32],
    messages: &[Message],
    hashes: &mut Vec<Hash>,
) {
    // SAFETY: a `Simd` proves that the processor has the instructions.
    unsafe { blake3::keyed_each(mode, key, messages, hashes) }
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
fn load(bytes: &[u8; 64]) -> __m512i {
    // SAFETY: as above.
    unsafe { std::mem::transmute(*bytes) }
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
fn to_words(registers: [__m512i; 8]) -> [[u32; hash::LANES]; 8] {
    // SAFETY: as above, with 512 bytes.
    unsafe { std::mem::transmute(registers) }
}
