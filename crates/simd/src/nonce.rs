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

/// How a seed and an input become an integer of 512 bits, which has no bias to speak of.
#[derive(Clone, Copy, Debug)]
pub enum Stretch {
    /// The keyed BLAKE3 of 0 and the input, and above it that of 1 and the input. Signatures depend
    /// on their nonces, so those stay with this.
    Twice,
    /// 64 bytes of the keyed BLAKE3 of 2 and the input, which cost half as much.
    Extended,
}

/// What is hashed: that number, and the input.
pub(crate) type Block = [u8; 33];
/// The integers of up to sixteen seeds, each with the least word first.
pub(crate) type Integers = [[u32; 16]; LANES];

#[inline]
pub(crate) fn block(number: u8, input: &[u8; 32]) -> Block {
    let mut block = [number; 33];
    block[1..].copy_from_slice(input);
    block
}

/// Of all weights together, each times all factors. It keeps a sum of 32-bit words below 2^57.
const MAX_WEIGHT: i64 = 1 << 25;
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
                |of: &[u8; 32]| of.as_chunks().0.get(at).map_or(0, |it| u64::from_le_bytes(*it));
            let above = if at < 7 { sum.low[2 * at + 1] } else { 0 };
            carry = carry
                .wrapping_add(top.wrapping_mul(word(&self.unit).into()))
                .wrapping_add(word(&self.offset).into())
                .wrapping_add(u128::from(above) << 32 | u128::from(sum.low[2 * at]));
            (*bytes, carry) = ((carry as u64).to_le_bytes(), carry >> 64);
        }
        short
    }
}

/// The [`sum`] as a scalar of Ed25519. It is reduced only once.
pub fn derive(simd: Option<Simd>, seeds: &[[u8; 32]], weights: &[i16], input: &[u8; 32]) -> Scalar {
    reduce(&sum(simd, Stretch::Twice, seeds, weights, [(1, *input)]))
}

/// The sum of one integer for each seed and input, times that seed's weight and that input's factor.
///
/// # Panics
///
/// Unless there is one weight for each seed, and the weights' sizes times the factors add up to 2^25 at most.
pub fn sum(
    simd: Option<Simd>,
    stretch: Stretch,
    seeds: &[[u8; 32]],
    weights: &[i16],
    inputs: impl IntoIterator<Item = (u16, [u8; 32])>,
) -> Sum {
    let (mut sums, mut factors) = ([0_i64; 16], 0);
    for (factor, input) in inputs {
        let columns = match simd {
            Some(simd) => simd.nonce_columns(stretch, seeds, weights, &input),
            None => columns(stretch, seeds, weights, &input),
        };
        for (sum, column) in sums.iter_mut().zip(columns) {
            *sum = sum.wrapping_add(column.wrapping_mul(factor.into()));
        }
        factors += i64::from(factor);
    }
    let sizes = weights.iter().fold(0_i64, |all, it| all.wrapping_add(it.unsigned_abs().into()));
    assert!(seeds.len() == weights.len() && sizes * factors <= MAX_WEIGHT);
    carry(&sums)
}

/// The weighted sum of each word of the seeds' integers.
fn columns(stretch: Stretch, seeds: &[[u8; 32]], weights: &[i16], input: &[u8; 32]) -> [i64; 16] {
    let mut sums = [0_i64; 16];
    for (seed, &weight) in seeds.iter().zip(weights) {
        for (sum, word) in sums.iter_mut().zip(integer(stretch, seed, input).as_chunks().0) {
            *sum =
                sum.wrapping_add(i64::from(u32::from_le_bytes(*word)).wrapping_mul(weight.into()));
        }
    }
    sums
}

/// By the `blake3` crate.
pub(crate) fn integer(stretch: Stretch, seed: &[u8; 32], input: &[u8; 32]) -> [u8; 64] {
    let mut bytes = [0; 64];
    match stretch {
        Stretch::Twice => {
            for (number, half) in (0..2).zip(bytes.as_chunks_mut().0) {
                *half = blake3::keyed_hash(seed, &block(number, input)).into();
            }
        }
        Stretch::Extended => {
            blake3::Hasher::new_keyed(seed)
                .update(&block(2, input))
                .finalize_xof()
                .fill(&mut bytes);
        }
    }
    bytes
}

/// Each of the `sums` counts 2^32 times as much as the one before.
fn carry(sums: &[i64; 16]) -> Sum {
    let (mut low, mut carry) = ([0; 16], 0_i64);
    for (at, sum) in sums.iter().enumerate() {
        let total = sum.wrapping_add(carry);
        (low[at], carry) = (total as u32, total >> 32);
    }
    Sum { low, high: (carry as u32).wrapping_add(BIAS) }
}

pub(crate) fn reduce(sum: &Sum) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&ED25519.shorten(sum))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::compare::signed_scalar;

    /// No hash can be made to give the largest sums, so this builds them.
    #[test]
    fn the_largest_sums_are_reduced_as_dalek_would() {
        let most = MAX_WEIGHT * i64::from(u32::MAX);
        let edges = [-most, -(1 << 32), -1, 0, 1, (1 << 32) - 1, most];
        for case in 0..7_usize.pow(4) {
            let half = [1, 1, 1, 7, 7, 7, 49, 343].map(|place| edges[case / place % 7]);
            let shift_in = |sum, word: &i64| sum * Scalar::from(1_u64 << 32) + signed_scalar(*word);
            let sums = std::array::from_fn(|at| half[at % 8]);
            assert_eq!(reduce(&carry(&sums)), sums.iter().rfold(Scalar::ZERO, shift_in));
        }
    }
}
