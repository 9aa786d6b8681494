//! BLAKE3 in its modes with a key: of eight messages of one chunk each, or of one block under eight keys.

use super::blake3_rounds::{BLOCK_BYTES, CHUNK_END, CHUNK_START, ROOT, compress, stretched};
pub(super) use super::splat;
use super::{from_register, load, to_register, transpose};
use crate::hash::{Hash, LANES, Message, Mode};
use crate::nonce::{Integers, Stretch};
use std::arch::x86_64::*;
pub use std::arch::x86_64::{_mm256_add_epi32 as add, _mm256_xor_si256 as xor};

/// One word of 32 bits for each message or key.
pub type Words = __m256i;

vectorized! {
    pub fn rotate_right<const BITS: i32>(words: Words) -> Words {
        _mm256_or_si256(_mm256_srli_epi32::<BITS>(words), _mm256_sllv_epi32(words, _mm256_set1_epi32(32 - BITS)))
    }

    /// Appends the hash of each message. None is longer than a chunk.
    pub fn keyed_each(mode: Mode, key: &[u8; 32], messages: &[Message], hashes: &mut Vec<Hash>) {
        for group in messages.chunks(8) {
            for row in &transpose(hash_chunks(mode, key, group))[..group.len()] {
                let mut hash = Hash::default();
                for (bytes, word) in hash.as_chunks_mut().0.iter_mut().zip(from_register(*row)) {
                    *bytes = word.to_le_bytes();
                }
                hashes.push(hash);
            }
        }
    }

    /// Those of up to sixteen **secret** seeds.
    pub fn integers(stretch: Stretch, seeds: &[[u8; 32]], input: &[u8; 32]) -> Integers {
        let mut integers = [[0; 16]; LANES];
        for (integers, seeds) in integers.chunks_mut(8).zip(seeds.chunks(8)) {
            let mut rows = [splat(0); 8];
            for (at, row) in rows.iter_mut().enumerate() {
                *row = load(seeds.get(at).unwrap_or(&[0; 32]));
            }
            for (half, by_word) in stretched(stretch, &transpose(rows), input).as_chunks().0.iter().enumerate() {
                for (integer, words) in integers.iter_mut().zip(transpose(*by_word)) {
                    integer.as_chunks_mut().0[half] = from_register(words);
                }
            }
        }
        integers
    }

    fn hash_chunks(mode: Mode, key: &[u8; 32], group: &[Message]) -> [Words; 8] {
        let (mut lengths, mut chaining) = ([0; 8], transpose([load(key); 8]));
        for (length, [head, tail]) in lengths.iter_mut().zip(group) {
            *length = (head.len() + tail.len()) as u32;
        }
        let (mut left, block_bytes) = (to_register(lengths), splat(BLOCK_BYTES as u32));
        let (mut unfinished, mut start) = (splat(u32::MAX), 0);
        while _mm256_movemask_epi8(unfinished) != 0 {
            let goes_on = _mm256_cmpgt_epi32(left, block_bytes);
            let flags = splat(mode as u32 | if start == 0 { CHUNK_START } else { 0 });
            let flags = xor(flags, _mm256_andnot_si256(goes_on, splat(CHUNK_END | ROOT)));
            let next = compress(&chaining, &blocks_of(group, start), _mm256_min_epi32(left, block_bytes), flags);
            for (old, new) in chaining.iter_mut().zip(next) {
                *old = _mm256_blendv_epi8(*old, new, unfinished);
            }
            (unfinished, start) = (goes_on, start + BLOCK_BYTES);
            left = _mm256_sub_epi32(left, block_bytes);
        }
        chaining
    }

    /// The block of each message from its byte `start` on, with zeros after its end.
    fn blocks_of(group: &[Message], start: usize) -> [Words; 16] {
        let mut blocks = [[0; BLOCK_BYTES]; 8];
        for (block, [head, tail]) in blocks.iter_mut().zip(group) {
            let tail = tail.get(start.saturating_sub(head.len())..).unwrap_or_default();
            let head = head.get(start..).unwrap_or_default();
            if let Some(whole) = if head.is_empty() { tail } else { head }.first_chunk() {
                *block = *whole;
            } else {
                let (for_head, rest) = block.split_at_mut(head.len());
                let count = rest.len().min(tail.len());
                for_head.copy_from_slice(head);
                rest[..count].copy_from_slice(&tail[..count]);
            }
        }
        let mut words = [splat(0); 16];
        for (half, words) in words.as_chunks_mut().0.iter_mut().enumerate() {
            for (row, block) in words.iter_mut().zip(&blocks) {
                *row = load(&block.as_chunks().0[half]);
            }
            *words = transpose(*words);
        }
        words
    }
}
