//! SHA-512 of eight public messages at once. The names are those of FIPS 180-4, section 6.4.

use super::{from_register, load_at, to_register};
use crate::{LANES, challenge::Parts};
use std::arch::x86_64::{
    __m512i, _mm512_add_epi64 as add, _mm512_mask_add_epi64, _mm512_permutex2var_epi64,
    _mm512_ror_epi64 as rotate, _mm512_shuffle_epi8, _mm512_srli_epi64 as shift,
    _mm512_ternarylogic_epi64 as logic,
};

const BLOCK_BYTES: usize = 128;
/// A byte with one bit set follows the message, and its length ends the last block.
const PADDING_BYTES: usize = 1 + 16;
/// Truth tables.
const XOR: i32 = 0x96;
const CH: i32 = 0xca;
const MAJ: i32 = 0xe8;

const H: [u64; 8] = [
    0x6a09e667f3bcc908,
    0xbb67ae8584caa73b,
    0x3c6ef372fe94f82b,
    0xa54ff53a5f1d36f1,
    0x510e527fade682d1,
    0x9b05688c2b3e6c1f,
    0x1f83d9abfb41bd6b,
    0x5be0cd19137e2179,
];
const K: [u64; 80] = [
    0x428a2f98d728ae22,
    0x7137449123ef65cd,
    0xb5c0fbcfec4d3b2f,
    0xe9b5dba58189dbbc,
    0x3956c25bf348b538,
    0x59f111f1b605d019,
    0x923f82a4af194f9b,
    0xab1c5ed5da6d8118,
    0xd807aa98a3030242,
    0x12835b0145706fbe,
    0x243185be4ee4b28c,
    0x550c7dc3d5ffb4e2,
    0x72be5d74f27b896f,
    0x80deb1fe3b1696b1,
    0x9bdc06a725c71235,
    0xc19bf174cf692694,
    0xe49b69c19ef14ad2,
    0xefbe4786384f25e3,
    0x0fc19dc68b8cd5b5,
    0x240ca1cc77ac9c65,
    0x2de92c6f592b0275,
    0x4a7484aa6ea6e483,
    0x5cb0a9dcbd41fbd4,
    0x76f988da831153b5,
    0x983e5152ee66dfab,
    0xa831c66d2db43210,
    0xb00327c898fb213f,
    0xbf597fc7beef0ee4,
    0xc6e00bf33da88fc2,
    0xd5a79147930aa725,
    0x06ca6351e003826f,
    0x142929670a0e6e70,
    0x27b70a8546d22ffc,
    0x2e1b21385c26c926,
    0x4d2c6dfc5ac42aed,
    0x53380d139d95b3df,
    0x650a73548baf63de,
    0x766a0abb3c77b2a8,
    0x81c2c92e47edaee6,
    0x92722c851482353b,
    0xa2bfe8a14cf10364,
    0xa81a664bbc423001,
    0xc24b8b70d0f89791,
    0xc76c51a30654be30,
    0xd192e819d6ef5218,
    0xd69906245565a910,
    0xf40e35855771202a,
    0x106aa07032bbd1b8,
    0x19a4c116b8d2d0c8,
    0x1e376c085141ab53,
    0x2748774cdf8eeb99,
    0x34b0bcb5e19b48a8,
    0x391c0cb3c5c95a63,
    0x4ed8aa4ae3418acb,
    0x5b9cca4f7763e373,
    0x682e6ff3d6b2b8a3,
    0x748f82ee5defb2fc,
    0x78a5636f43172f60,
    0x84c87814a1f0ab72,
    0x8cc702081a6439ec,
    0x90befffa23631e28,
    0xa4506cebde82bde9,
    0xbef9a3f7b2c67915,
    0xc67178f2e372532b,
    0xca273eceea26619c,
    0xd186b8c721c0c207,
    0xeada7dd6cde0eb1e,
    0xf57d4f7fee6ed178,
    0x06f067aa72176fba,
    0x0a637dc5a2c898a6,
    0x113f9804bef90dae,
    0x1b710b35131c471b,
    0x28db77f523047d84,
    0x32caab7b40c72493,
    0x3c9ebe0a15c9bebc,
    0x431d67c49c100d4c,
    0x4cc5d4becb3e42b6,
    0x597f299cfc657e2a,
    0x5fcb6fab3ad6faec,
    0x6c44198c4a475817,
];

vectorized! {
    /// The hash of each message, of which there are at most eight.
    pub fn each(messages: &[Parts]) -> [[u8; 64]; LANES] {
        let mut blocks = [0; LANES];
        for (count, (_, _, text)) in blocks.iter_mut().zip(messages) {
            *count = (64 + text.len() + PADDING_BYTES).div_ceil(BLOCK_BYTES);
        }
        let mut state = [splat(0); 8];
        for (words, word) in state.iter_mut().zip(H) {
            *words = splat(word);
        }
        for index in 0..blocks.into_iter().max().unwrap_or(0) {
            let (mut halves, mut unfinished) = ([[splat(0); LANES]; 2], 0);
            for (lane, message) in messages.iter().enumerate().filter(|it| index < blocks[it.0]) {
                halves[0][lane] = half_block(message, 2 * index, false);
                halves[1][lane] = half_block(message, 2 * index + 1, index + 1 == blocks[lane]);
                unfinished |= 1 << lane;
            }
            let mut w = [splat(0); 16];
            w[..8].copy_from_slice(&transpose(halves[0]));
            w[8..].copy_from_slice(&transpose(halves[1]));
            let sums = rounds(state, w);
            for (words, sum) in state.iter_mut().zip(sums) {
                *words = _mm512_mask_add_epi64(*words, unfinished, *words, sum);
            }
        }
        let mut hashes = [[0; 64]; LANES];
        for (hash, row) in hashes.iter_mut().zip(transpose(state)) {
            for (bytes, word) in hash.as_chunks_mut().0.iter_mut().zip(from_register(row)) {
                *bytes = word.to_be_bytes();
            }
        }
        hashes
    }

    /// The eight words of the padded message that have this `number`.
    fn half_block(&(first, second, text): &Parts, number: usize, is_last: bool) -> __m512i {
        let mut bytes = match number.checked_sub(1).map(|it| text.get(64 * it..)) {
            None => load_at(load_at(splat(0), 0, first), first.len(), second),
            Some(Some(rest)) => load_at(load_at(splat(0), 0, rest), rest.len(), &[0x80]),
            Some(None) => splat(0),
        };
        if is_last {
            bytes = load_at(bytes, 56, &(8 * (64 + text.len() as u64)).to_be_bytes());
        }
        let [low, high] = [0x0001_0203_0405_0607, 0x0809_0a0b_0c0d_0e0f];
        _mm512_shuffle_epi8(bytes, to_register([low, high, low, high, low, high, low, high]))
    }

    fn rounds(mut state: [__m512i; 8], mut w: [__m512i; 16]) -> [__m512i; 8] {
        for (pass, constants) in K.as_chunks::<16>().0.iter().enumerate() {
            for t in 0..if pass > 0 { 16 } else { 0 } {
                let (x, y) = (w[(t + 1) % 16], w[(t + 14) % 16]);
                let sigma0 = logic::<XOR>(rotate::<1>(x), rotate::<8>(x), shift::<7>(x));
                let sigma1 = logic::<XOR>(rotate::<19>(y), rotate::<61>(y), shift::<6>(y));
                w[t] = add(add(w[t], sigma0), add(w[(t + 9) % 16], sigma1));
            }
            for t in 0..16 {
                let [a, b, c, d, e, f, g, h] = state;
                let sum0 = logic::<XOR>(rotate::<28>(a), rotate::<34>(a), rotate::<39>(a));
                let sum1 = logic::<XOR>(rotate::<14>(e), rotate::<18>(e), rotate::<41>(e));
                let t1 = add(add(h, add(w[t], splat(constants[t]))), add(sum1, logic::<CH>(e, f, g)));
                state = [add(t1, add(sum0, logic::<MAJ>(a, b, c))), a, b, c, add(d, t1), e, f, g];
            }
        }
        state
    }

    /// Three perfect shuffles of 64 words exchange their rows and columns.
    fn transpose(mut rows: [__m512i; 8]) -> [__m512i; 8] {
        let low = to_register([0, 8, 1, 9, 2, 10, 3, 11]);
        for _ in 0..3 {
            let before = rows;
            for at in 0..4 {
                rows[2 * at] = _mm512_permutex2var_epi64(before[at], low, before[at + 4]);
                rows[2 * at + 1] = _mm512_permutex2var_epi64(before[at], add(low, splat(4)), before[at + 4]);
            }
        }
        rows
    }

    fn splat(word: u64) -> __m512i {
        to_register([word; LANES])
    }
}
