//! BLAKE3's compression function, compiled once for each set of instructions. The names are those
//! of section 2 of its specification.

use super::blake3::{Words, add, integers, rotate_right, splat, xor};
use super::limbs::{WIDTH, add_short_product, from_lanes, sub, to_lanes, widen};
use crate::hash::{LANES, Mode};
use crate::nonce::{self, Block, Stretch};

pub const BLOCK_BYTES: usize = 64;
const IV: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
/// The order in which each round takes the words of a block.
const SCHEDULE: [[usize; 16]; 7] = {
    let (mut rounds, mut at) = ([[0; 16]; 7], 0);
    while at < 7 * 16 {
        rounds[at / 16][at % 16] =
            if at < 16 { at } else { rounds[at / 16 - 1][PERMUTATION[at % 16]] };
        at += 1;
    }
    rounds
};
pub const CHUNK_START: u32 = 1;
pub const CHUNK_END: u32 = 2;
pub const ROOT: u32 = 8;

vectorized! {
    pub fn nonce_columns(stretch: Stretch, seeds: &[[u8; 32]], weights: &[i16], input: &[u8; 32]) -> [i64; 16] {
        // The products are of unsigned integers, so those of either sign are summed apart.
        let mut sums = [[from_lanes([0; WIDTH]); 16 / WIDTH]; 2];
        for (seeds, weights) in seeds.chunks(LANES).zip(weights.chunks(LANES)) {
            for (words, weight) in integers(stretch, seeds, input).iter().zip(weights) {
                let size = from_lanes([weight.unsigned_abs().into(); WIDTH]);
                for (sum, words) in sums[usize::from(*weight < 0)].iter_mut().zip(words.as_chunks().0) {
                    *sum = add_short_product(*sum, widen(words), size);
                }
            }
        }
        std::array::from_fn(|at| to_lanes(sub(sums[0][at / WIDTH], sums[1][at / WIDTH]))[at % WIDTH].cast_signed())
    }

    /// The integer of each lane's **secret** seed, by word.
    pub fn stretched(stretch: Stretch, seeds: &[Words; 8], input: &[u8; 32]) -> [Words; 16] {
        let mut words = [splat(0); 16];
        match stretch {
            Stretch::Twice => {
                for (number, half) in (0..2).zip(words.chunks_mut(8)) {
                    half.copy_from_slice(&hash_block(seeds, &nonce::block(number, input))[..8]);
                }
            }
            Stretch::Extended => words = hash_block(seeds, &nonce::block(2, input)),
        }
        words
    }

    /// The first 64 bytes of the hash of `message` under each lane's key.
    fn hash_block(keys: &[Words; 8], message: &Block) -> [Words; 16] {
        let (mut bytes, mut block) = ([0; BLOCK_BYTES], [splat(0); 16]);
        bytes[..message.len()].copy_from_slice(message);
        for (words, word) in block.iter_mut().zip(bytes.as_chunks().0) {
            *words = splat(u32::from_le_bytes(*word));
        }
        let flags = splat(Mode::Keyed as u32 | CHUNK_START | CHUNK_END | ROOT);
        compress(keys, &block, splat(message.len() as u32), flags)
    }

    /// The first half of the result is the next chaining value.
    pub fn compress(chaining: &[Words; 8], m: &[Words; 16], length: Words, flags: Words) -> [Words; 16] {
        // The chunk counter is zero.
        let mut v = [splat(0); 16];
        v[..8].copy_from_slice(chaining);
        (v[8], v[9], v[10], v[11]) = (splat(IV[0]), splat(IV[1]), splat(IV[2]), splat(IV[3]));
        (v[14], v[15]) = (length, flags);
        // The compiler would keep a loop, and move all of `m` through memory in each round.
        macro_rules! rounds {
            ($($number:literal)*) => {$(
                let word = |at: usize| m[SCHEDULE[$number][at]];
                g::<0, 4, 8, 12>(&mut v, word(0), word(1));
                g::<1, 5, 9, 13>(&mut v, word(2), word(3));
                g::<2, 6, 10, 14>(&mut v, word(4), word(5));
                g::<3, 7, 11, 15>(&mut v, word(6), word(7));
                g::<0, 5, 10, 15>(&mut v, word(8), word(9));
                g::<1, 6, 11, 12>(&mut v, word(10), word(11));
                g::<2, 7, 8, 13>(&mut v, word(12), word(13));
                g::<3, 4, 9, 14>(&mut v, word(14), word(15));
            )*};
        }
        rounds!(0 1 2 3 4 5 6);
        for at in 0..8 {
            (v[at], v[at + 8]) = (xor(v[at], v[at + 8]), xor(v[at + 8], chaining[at]));
        }
        v
    }

    fn g<const A: usize, const B: usize, const C: usize, const D: usize>(v: &mut [Words; 16], x: Words, y: Words) {
        v[A] = add(add(v[A], x), v[B]);
        v[D] = rotate_right::<16>(xor(v[D], v[A]));
        v[C] = add(v[C], v[D]);
        v[B] = rotate_right::<12>(xor(v[B], v[C]));
        v[A] = add(add(v[A], y), v[B]);
        v[D] = rotate_right::<8>(xor(v[D], v[A]));
        v[C] = add(v[C], v[D]);
        v[B] = rotate_right::<7>(xor(v[B], v[C]));
    }
}
