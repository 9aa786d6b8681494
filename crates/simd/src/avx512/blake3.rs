//! BLAKE3 in its modes with a key, on sixteen messages of one chunk each.
//!
//! The `blake3` crate fills its lanes with the chunks of one long message. A Merkle trie has only
//! short ones, and hashing those one by one takes several times as long. The names below are those of
//! section 2 of the BLAKE3 specification.

use super::blake3_rounds::{BLOCK_BYTES, CHUNK_END, CHUNK_START, ROOT, compress, stretched};
use super::parts::Parts;
use super::{load_half, to_hashes, to_register, to_words};
use crate::hash::{Hash, LANES, Message, Mode};
use crate::nonce::{Integers, Stretch};
use std::arch::x86_64::*;
pub use std::arch::x86_64::{
    _mm512_add_epi32 as add, _mm512_ror_epi32 as rotate_right, _mm512_xor_si512 as xor,
};

/// One word of 32 bits for each message.
pub type Words = __m512i;

vectorized! {
    /// Appends the hash of each message. None is longer than a chunk.
    pub fn keyed_each(mode: Mode, key: &[u8; 32], messages: &[Message], hashes: &mut Vec<Hash>) {
        for group in messages.chunks(LANES) {
            let pairs = transpose(hash_chunks(mode, key, group)).map(to_hashes);
            hashes.extend_from_slice(&pairs.as_flattened()[..group.len()]);
        }
    }

    /// Those of up to sixteen **secret** seeds.
    pub fn integers(stretch: Stretch, seeds: &[[u8; 32]], input: &[u8; 32]) -> Integers {
        let mut rows = [splat(0); LANES];
        for (at, row) in rows.iter_mut().enumerate() {
            *row = _mm512_zextsi256_si512(load_half(seeds.get(at).unwrap_or(&[0; 32])));
        }
        let [by_word @ .., _, _, _, _, _, _, _, _] = transpose(rows);
        to_words(transpose(stretched(stretch, &by_word, input)))
    }

    fn hash_chunks(mode: Mode, key: &[u8; 32], group: &[Message]) -> [Words; 8] {
        let parts = Parts::of(group);
        let key = key.as_chunks().0;
        let mut chaining: [Words; 8] = std::array::from_fn(|at| splat(u32::from_le_bytes(key[at])));
        let (mut left, block_bytes) = (parts.lengths(), splat(BLOCK_BYTES as u32));
        let (mut unfinished, mut index) = (u16::MAX, 0);
        while unfinished != 0 {
            let block = transpose(parts.blocks(index * BLOCK_BYTES));
            let is_last = _mm512_cmple_epi32_mask(left, block_bytes);
            let flags = splat(mode as u32 | if index == 0 { CHUNK_START } else { 0 });
            let flags = _mm512_mask_or_epi32(flags, is_last, flags, splat(CHUNK_END | ROOT));
            let next = compress(&chaining, &block, _mm512_min_epi32(left, block_bytes), flags);
            for (old, new) in chaining.iter_mut().zip(next) {
                *old = _mm512_mask_mov_epi32(*old, unfinished, new);
            }
            (unfinished, index) = (unfinished & !is_last, index + 1);
            left = _mm512_sub_epi32(left, block_bytes);
        }
        chaining
    }

    /// Perfect shuffles of all their words turn so many `ROWS` into sixteen columns, one after another.
    fn transpose<const ROWS: usize>(mut rows: [Words; ROWS]) -> [Words; ROWS] {
        let low = words([0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23]);
        let high = _mm512_add_epi32(low, splat(8));
        for _ in 0..ROWS.ilog2() {
            let before = rows;
            for at in 0..ROWS / 2 {
                rows[2 * at] = _mm512_permutex2var_epi32(before[at], low, before[at + ROWS / 2]);
                rows[2 * at + 1] = _mm512_permutex2var_epi32(before[at], high, before[at + ROWS / 2]);
            }
        }
        rows
    }

    pub fn splat(word: u32) -> Words {
        _mm512_set1_epi32(word.cast_signed())
    }

    pub fn words(each: [u32; LANES]) -> Words {
        to_register(std::array::from_fn(|at| u64::from(each[2 * at]) | u64::from(each[2 * at + 1]) << 32))
    }
}
