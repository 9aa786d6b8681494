//! BLAKE3 in its modes with a key, on sixteen messages of one chunk each.
//!
//! The `blake3` crate fills its lanes with the chunks of one long message. A Merkle trie has only
//! short ones, and hashing those one by one takes several times as long. The names below are those of
//! section 2 of the BLAKE3 specification.

use super::{from_register, load, load_half, to_register};
use crate::hash::{Hash, LANES, Message, Mode};
use crate::nonce::Block;
use std::arch::x86_64::*;

const BLOCK_BYTES: usize = 64;
const IV: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const ROOT: u32 = 8;

/// One word of 32 bits for each message.
type Words = __m512i;

ifma! {
    /// Appends the hash of each message. None is longer than a chunk.
    pub fn keyed_each(mode: Mode, key: &[u8; 32], messages: &[Message], hashes: &mut Vec<Hash>) {
        for group in messages.chunks(LANES) {
            let mut rows = [splat(0); LANES];
            rows[..8].copy_from_slice(&hash_chunks(mode, key, group));
            for row in &transpose(rows)[..group.len()] {
                let mut hash = Hash::default();
                for (bytes, number) in hash.as_chunks_mut().0.iter_mut().zip(from_register(*row)) {
                    *bytes = number.to_le_bytes();
                }
                hashes.push(hash);
            }
        }
    }

    /// The hash of `message` under each of up to sixteen keys, by word. The keys are **secret**.
    pub fn hash_with_each(keys: &[[u8; 32]], message: &Block) -> [Words; 8] {
        let mut rows = [splat(0); LANES];
        for (row, key) in rows.iter_mut().zip(keys) {
            *row = _mm512_zextsi256_si512(load_half(key));
        }
        let (mut bytes, mut block) = ([0; BLOCK_BYTES], [splat(0); 16]);
        bytes[..message.len()].copy_from_slice(message);
        for (words, word) in block.iter_mut().zip(bytes.as_chunks().0) {
            *words = splat(u32::from_le_bytes(*word));
        }
        let [chaining @ .., _, _, _, _, _, _, _, _] = transpose(rows);
        let flags = splat(Mode::Keyed as u32 | CHUNK_START | CHUNK_END | ROOT);
        compress(&chaining, block, splat(message.len() as u32), flags)
    }

    fn hash_chunks(mode: Mode, key: &[u8; 32], group: &[Message]) -> [Words; 8] {
        let mut lengths = [0; LANES];
        for (length, [head, tail]) in lengths.iter_mut().zip(group) {
            *length = (head.len() + tail.len()) as u32;
        }
        let key = key.as_chunks().0;
        let mut chaining: [Words; 8] = std::array::from_fn(|at| splat(u32::from_le_bytes(key[at])));
        let (mut left, block_bytes) = (words(lengths), splat(BLOCK_BYTES as u32));
        let (mut unfinished, mut index) = (u16::MAX, 0);
        while unfinished != 0 {
            let mut blocks = [[0; BLOCK_BYTES]; LANES];
            for (block, message) in blocks.iter_mut().zip(group) {
                copy_block(message, index * BLOCK_BYTES, block);
            }
            let block = transpose(std::array::from_fn(|lane| load(&blocks[lane])));
            let is_last = _mm512_cmple_epi32_mask(left, block_bytes);
            let flags = splat(mode as u32 | if index == 0 { CHUNK_START } else { 0 });
            let flags = _mm512_mask_or_epi32(flags, is_last, flags, splat(CHUNK_END | ROOT));
            let next = compress(&chaining, block, _mm512_min_epi32(left, block_bytes), flags);
            for (old, new) in chaining.iter_mut().zip(next) {
                *old = _mm512_mask_mov_epi32(*old, unfinished, new);
            }
            (unfinished, index) = (unfinished & !is_last, index + 1);
            left = _mm512_sub_epi32(left, block_bytes);
        }
        chaining
    }

    fn compress(chaining: &[Words; 8], mut m: [Words; 16], length: Words, flags: Words) -> [Words; 8] {
        // The chunk counter is zero.
        let mut v = [splat(0); 16];
        v[..8].copy_from_slice(chaining);
        v[8..12].copy_from_slice(&IV.map(|word| splat(word)));
        (v[14], v[15]) = (length, flags);
        for _ in 0..7 {
            g::<0, 4, 8, 12>(&mut v, m[0], m[1]);
            g::<1, 5, 9, 13>(&mut v, m[2], m[3]);
            g::<2, 6, 10, 14>(&mut v, m[4], m[5]);
            g::<3, 7, 11, 15>(&mut v, m[6], m[7]);
            g::<0, 5, 10, 15>(&mut v, m[8], m[9]);
            g::<1, 6, 11, 12>(&mut v, m[10], m[11]);
            g::<2, 7, 8, 13>(&mut v, m[12], m[13]);
            g::<3, 4, 9, 14>(&mut v, m[14], m[15]);
            let before = m;
            for at in 0..16 {
                m[at] = before[PERMUTATION[at]];
            }
        }
        std::array::from_fn(|at| _mm512_xor_si512(v[at], v[at + 8]))
    }

    fn g<const A: usize, const B: usize, const C: usize, const D: usize>(v: &mut [Words; 16], x: Words, y: Words) {
        v[A] = _mm512_add_epi32(_mm512_add_epi32(v[A], x), v[B]);
        v[D] = _mm512_ror_epi32::<16>(_mm512_xor_si512(v[D], v[A]));
        v[C] = _mm512_add_epi32(v[C], v[D]);
        v[B] = _mm512_ror_epi32::<12>(_mm512_xor_si512(v[B], v[C]));
        v[A] = _mm512_add_epi32(_mm512_add_epi32(v[A], y), v[B]);
        v[D] = _mm512_ror_epi32::<8>(_mm512_xor_si512(v[D], v[A]));
        v[C] = _mm512_add_epi32(v[C], v[D]);
        v[B] = _mm512_ror_epi32::<7>(_mm512_xor_si512(v[B], v[C]));
    }

    /// Four perfect shuffles of 256 words exchange their rows and columns.
    fn transpose(mut rows: [Words; 16]) -> [Words; 16] {
        let low = words([0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23]);
        let high = _mm512_add_epi32(low, splat(8));
        for _ in 0..4 {
            let before = rows;
            for at in 0..8 {
                rows[2 * at] = _mm512_permutex2var_epi32(before[at], low, before[at + 8]);
                rows[2 * at + 1] = _mm512_permutex2var_epi32(before[at], high, before[at + 8]);
            }
        }
        rows
    }

    fn splat(word: u32) -> Words {
        _mm512_set1_epi32(word.cast_signed())
    }

    fn words(each: [u32; LANES]) -> Words {
        to_register(std::array::from_fn(|at| u64::from(each[2 * at]) | u64::from(each[2 * at + 1]) << 32))
    }
}

/// Copies as much of the message from `start` on as `block` can take.
#[inline]
fn copy_block([head, tail]: &Message, start: usize, block: &mut [u8; BLOCK_BYTES]) {
    let tail = tail.get(start.saturating_sub(head.len())..).unwrap_or_default();
    let head = head.get(start..).unwrap_or_default();
    if let Some(whole) = if head.is_empty() { tail } else { head }.first_chunk() {
        *block = *whole;
    } else {
        let (first, rest) = block.split_at_mut(head.len());
        let length = rest.len().min(tail.len());
        first.copy_from_slice(head);
        rest[..length].copy_from_slice(&tail[..length]);
    }
}
