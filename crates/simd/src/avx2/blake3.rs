//! Keyed BLAKE3 of one block, under eight keys at once.

pub(super) use super::splat;
use super::{blake3_rounds::hash_block, from_register, load, transpose};
use crate::{hash::LANES, nonce::Block};
use std::arch::x86_64::*;
pub use std::arch::x86_64::{_mm256_add_epi32 as add, _mm256_xor_si256 as xor};

/// One word of 32 bits for each key.
pub type Words = __m256i;

vectorized! {
    pub fn rotate_right<const BITS: i32>(words: Words) -> Words {
        _mm256_or_si256(_mm256_srli_epi32::<BITS>(words), _mm256_sllv_epi32(words, _mm256_set1_epi32(32 - BITS)))
    }

    /// The hash of `message` under each of up to sixteen keys, by word. The keys are **secret**.
    pub fn hash_with_each(keys: &[[u8; 32]], message: &Block) -> [[u32; LANES]; 8] {
        let mut hashes = [[0; LANES]; 8];
        for (half, keys) in keys.chunks(8).enumerate() {
            let mut rows = [splat(0); 8];
            for (row, key) in rows.iter_mut().zip(keys) {
                *row = load(key);
            }
            for (all, words) in hashes.iter_mut().zip(hash_block(&transpose(rows), message)) {
                all.as_chunks_mut().0[half] = from_register(words);
            }
        }
        hashes
    }
}
