//! A site's share of a nonce: a weighted sum of keyed hashes, modulo the order of the group.
//!
//! **Secret:** the seeds, the hashes and the sum. No branch and no address may depend on them, so
//! the arithmetic is of the wrapping kind, which has no check for overflow. Nothing is put on the
//! heap, and the caller cleans the stack.

use crate::{Simd, hash::LANES};
use curve25519_dalek::Scalar;
use std::{
    ops::{Mul, Neg},
    sync::LazyLock,
};

/// What is hashed: the number of a half, and the input.
pub(crate) type Block = [u8; 33];

/// With weights of 16 bits, this keeps a sum of 32-bit words below 2^57.
const MAX_SEEDS: usize = 1 << 10;
/// More than such a sum can carry out of its last word, so adding it leaves no carry negative.
const BIAS: u32 = 1 << 26;

static ED25519: LazyLock<Modulus> =
    LazyLock::new(|| Modulus::new(Scalar::from(1_u64 << 32), Scalar::to_bytes));

/// An integer: `low` + 2^512 (`high` - a fixed bias).
pub struct Sum {
    /// With the least word first.
    low: [u32; 16],
    /// Below twice the bias.
    high: u32,
}

/// The order of a group, as far as it takes to shorten a [`Sum`].
pub struct Modulus {
    /// The remainder of 2^480.
    unit: [u8; 32],
    /// That of -2^512 [`BIAS`].
    offset: [u8; 32],
}

impl Modulus {
    /// Takes 2^32 as a scalar, and the way to write a scalar with the least byte first.
    pub fn new<S>(word: S, to_bytes: impl Fn(&S) -> [u8; 32]) -> Self
    where
        S: Copy + From<u32> + Mul<Output = S> + Neg<Output = S>,
    {
        let unit = (1..15).fold(word, |power, _| power * word);
        Self { unit: to_bytes(&unit), offset: to_bytes(&-(unit * word * BIAS.into())) }
    }

    /// An integer below 2^481 with the remainder of `sum`, and the least byte first.
    pub fn shorten(&self, sum: &Sum) -> [u8; 64] {
        let top = u128::from(sum.high) << 32 | u128::from(sum.low[15]);
        let (mut short, mut carry) = ([0; 64], 0_u128);
        for (at, bytes) in short.as_chunks_mut().0.iter_mut().enumerate() {
            let word =
                |of: &[u8; 32]| of.as_chunks().0.get(at).map_or(0, |it| u32::from_le_bytes(*it));
            carry = carry
                .wrapping_add(top.wrapping_mul(word(&self.unit).into()))
                .wrapping_add(word(&self.offset).into())
                .wrapping_add(if at < 15 { sum.low[at].into() } else { 0 });
            (*bytes, carry) = ((carry as u32).to_le_bytes(), carry >> 32);
        }
        short
    }
}

/// The [`sum`] as a scalar of Ed25519. It is reduced only once.
pub fn derive(simd: Option<Simd>, seeds: &[[u8; 32]], weights: &[i16], input: &[u8; 32]) -> Scalar {
    reduce(&sum(simd, seeds, weights, input))
}

/// The sum of one integer for each seed, times that seed's weight. The integer has 512 bits, so
/// that it has no bias to speak of: the keyed BLAKE3 of 0 and `input`, and above it that of 1 and
/// `input`.
///
/// # Panics
///
/// Unless there is one weight for each seed, and at most 1,024.
pub fn sum(simd: Option<Simd>, seeds: &[[u8; 32]], weights: &[i16], input: &[u8; 32]) -> Sum {
    assert!(seeds.len() == weights.len() && seeds.len() <= MAX_SEEDS);
    let (mut block, mut sums) = ([0; 33], [[0_i64; 8]; 2]);
    block[1..].copy_from_slice(input);
    for (half, sums) in (0..2).zip(&mut sums) {
        block[0] = half;
        for (group, seeds) in seeds.chunks(LANES).enumerate() {
            let weights = &weights[group * LANES..][..seeds.len()];
            let hashes = match simd {
                Some(simd) => simd.hash_with_each(seeds, &block),
                None => hash_with_each(seeds, &block),
            };
            for (lane, &weight) in weights.iter().enumerate() {
                for (at, sum) in sums.iter_mut().enumerate() {
                    *sum =
                        sum.wrapping_add(i64::from(hashes[at][lane]).wrapping_mul(weight.into()));
                }
            }
        }
    }
    carry(&sums)
}

/// The hash of `block` under each key, by word and then by key.
fn hash_with_each(keys: &[[u8; 32]], block: &Block) -> [[u32; LANES]; 8] {
    let mut hashes = [[0; LANES]; 8];
    for (lane, key) in keys.iter().enumerate() {
        let hash = blake3::keyed_hash(key, block);
        for (words, bytes) in hashes.iter_mut().zip(hash.as_bytes().as_chunks().0) {
            words[lane] = u32::from_le_bytes(*bytes);
        }
    }
    hashes
}

/// Each of the `sums` counts 2^32 times as much as the one before.
fn carry(sums: &[[i64; 8]; 2]) -> Sum {
    let (mut low, mut carry) = ([0; 16], 0_i64);
    for (at, sum) in sums.as_flattened().iter().enumerate() {
        let total = sum.wrapping_add(carry);
        (low[at], carry) = (total as u32, total >> 32);
    }
    Sum { low, high: (carry as u32).wrapping_add(BIAS) }
}

fn reduce(sum: &Sum) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&ED25519.shorten(sum))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::compare::signed_scalar;

    /// No hash can be made to give the largest sums, so this builds them.
    #[test]
    fn the_largest_sums_are_reduced_as_dalek_would() {
        let most = (MAX_SEEDS as i64 * i64::from(u32::MAX)) << 15;
        let edges = [-most, -(1 << 32), -1, 0, 1, (1 << 32) - 1, most];
        for case in 0..7_usize.pow(4) {
            let half = [1, 1, 1, 7, 7, 7, 49, 343].map(|place| edges[case / place % 7]);
            let shift_in = |sum, word: &i64| sum * Scalar::from(1_u64 << 32) + signed_scalar(*word);
            let expected = [half; 2].as_flattened().iter().rfold(Scalar::ZERO, shift_in);
            assert_eq!(reduce(&carry(&[half; 2])), expected);
        }
    }
}
