//! BLAKE3's compression function, compiled once for each set of instructions. The names are those
//! of section 2 of its specification.

use super::blake3::{Words, add, rotate_right, splat, xor};
use crate::{hash::Mode, nonce::Block};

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
    /// The hash of `message` under each lane's key.
    pub fn hash_block(keys: &[Words; 8], message: &Block) -> [Words; 8] {
        let (mut bytes, mut block) = ([0; BLOCK_BYTES], [splat(0); 16]);
        bytes[..message.len()].copy_from_slice(message);
        for (words, word) in block.iter_mut().zip(bytes.as_chunks().0) {
            *words = splat(u32::from_le_bytes(*word));
        }
        let flags = splat(Mode::Keyed as u32 | CHUNK_START | CHUNK_END | ROOT);
        compress(keys, block, splat(message.len() as u32), flags)
    }

    pub fn compress(chaining: &[Words; 8], m: [Words; 16], length: Words, flags: Words) -> [Words; 8] {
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
        let mut output = *chaining;
        for at in 0..8 {
            output[at] = xor(v[at], v[at + 8]);
        }
        output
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
