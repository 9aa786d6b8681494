//! The safe interface to the arithmetic. A [`Simd`] proves that the processor has the instructions,
//! and the other types come only from one. That is all that the calls below need to be sound.

#![allow(unsafe_code)]

/// Marks functions as needing AVX-512 IFMA, which makes its intrinsics safe inside them.
macro_rules! ifma {
    ($($function:item)*) => {
        $(#[target_feature(enable = "avx512f,avx512ifma")] #[inline] $function)*
    };
}

mod blake3;
mod comb;
#[cfg(all(test, target_os = "linux"))]
mod constant_time;
mod field;
mod point;
mod rows;
mod verify;

use crate::{
    LANES, Signed,
    hash::{self, Hash, Message, Mode},
    nonce::Block,
};
use comb::{Comb, Scalars};
use curve25519_dalek::{EdwardsPoint, Scalar};
use point::{NEUTRAL, Point};
use std::arch::x86_64::{__m256i, __m512i};

/// The processor has AVX-512 IFMA.
#[derive(Clone, Copy, Debug)]
pub struct Simd(());

/// A list of points. The lanes after its end hold the neutral point.
#[derive(Clone)]
pub struct Points {
    groups: Vec<Point>,
    len: usize,
}

/// A table of 30 kB for multiplying one point.
pub struct FixedBase(Comb);

impl Simd {
    /// As [`Self::get`], without its test and its switch.
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma"))
            .then_some(Self(()))
    }

    /// The verdicts of [`Signed::verify`] on up to eight signatures.
    pub fn verify(self, signatures: &[Signed]) -> [bool; LANES] {
        // SAFETY: see the top of this file.
        unsafe { verify::strictly(signatures) }
    }

    /// Appends the keyed BLAKE3 hashes of messages that have at most one chunk each.
    pub(crate) fn keyed_each(
        self,
        mode: Mode,
        key: &[u8; 32],
        messages: &[Message],
        hashes: &mut Vec<Hash>,
    ) {
        // SAFETY: see the top of this file.
        unsafe { blake3::keyed_each(mode, key, messages, hashes) }
    }

    /// The hash of `block` under each of up to sixteen secret keys, by word and then by key.
    pub(crate) fn hash_with_each(
        self,
        keys: &[[u8; 32]],
        block: &Block,
    ) -> [[u32; hash::LANES]; 8] {
        // SAFETY: see the top of this file. Any 64 bytes are sixteen words.
        unsafe { std::mem::transmute(blake3::hash_with_each(keys, block)) }
    }

    /// Makes the table for a public point.
    pub fn fixed_base(self, point: &EdwardsPoint) -> FixedBase {
        // SAFETY: see the top of this file.
        FixedBase(unsafe { Comb::new(&Point::decompress(&[[point.compress().0; LANES]])[0].0) })
    }

    /// Decodes lists, unless one of their points is not on the curve.
    ///
    /// # Panics
    ///
    /// If there is no list, or their lengths differ.
    pub fn decompress(self, lists: &[&[[u8; 32]]]) -> Option<Vec<Points>> {
        let len = lists[0].len();
        // SAFETY: see the top of this file.
        let lists = unsafe { rows::decompress(lists, len) }?;
        Some(lists.into_iter().map(|groups| Points { groups, len }).collect())
    }

    /// At each position, the sum of the lists' points, each times its list's coefficient.
    ///
    /// # Panics
    ///
    /// If there is no list, or their lengths differ.
    pub fn combine(self, coefficients: &[i64], lists: &[&Points]) -> Points {
        let len = lists[0].len;
        assert!(coefficients.len() == lists.len() && lists.iter().all(|list| list.len == len));
        // SAFETY: see the top of this file.
        Points { groups: unsafe { rows::combine(coefficients, lists) }, len }
    }
}

impl FixedBase {
    /// The point times each scalar, and the encodings of those products, which are taken to be
    /// public. It takes constant time, and leaves traces of the scalars only on the stack.
    pub fn times_each(&self, secrets: &[Scalar]) -> (Points, Vec<[u8; 32]>) {
        let mut points = self.times_public(secrets);
        // SAFETY: see the top of this file.
        let encoded = unsafe { rows::compress(&mut points.groups, points.len) };
        (points, encoded)
    }

    /// The point times each scalar. The form in which the products are kept tells of the scalars.
    pub fn times_public(&self, scalars: &[Scalar]) -> Points {
        // A vector that grew would leave copies behind.
        let mut groups = Vec::with_capacity(scalars.len().div_ceil(LANES));
        groups.extend(scalars.chunks(LANES).map(|scalars| self.times(scalars)));
        Points { groups, len: scalars.len() }
    }

    fn times(&self, scalars: &[Scalar]) -> Point {
        // SAFETY: see the top of this file.
        unsafe { self.0.times(&padded(scalars), scalars.len()) }
    }

    /// Whether [`Self::times_each`] would give these results. It treats the scalars as that does.
    pub fn confirms(&self, secrets: &[Scalar], points: &Points, encoded: &[[u8; 32]]) -> bool {
        let mut agree = secrets.len() == points.len && encoded.len() == points.len;
        let claims = points.groups.iter().zip(encoded.chunks(LANES));
        for (secrets, (group, encoded)) in secrets.chunks(LANES).zip(claims) {
            let lanes = std::array::from_fn(|lane| *encoded.get(lane).unwrap_or(&NEUTRAL));
            // SAFETY: see the top of this file.
            agree &= unsafe { self.times(secrets).equals(group) & group.is_encoded_as(&lanes) };
        }
        agree
    }
}

/// Fills the spare lanes with zero.
fn padded(scalars: &[Scalar]) -> Scalars {
    std::array::from_fn(|lane| scalars.get(lane).unwrap_or(&Scalar::ZERO).to_bytes())
}

impl Points {
    /// Encodes them.
    pub fn compress(&self) -> Vec<[u8; 32]> {
        // SAFETY: see the top of this file.
        unsafe { rows::compress(&mut self.groups.clone(), self.len) }
    }

    /// Whether both lists have the same points.
    pub fn equals(&self, other: &Self) -> bool {
        let mut pairs = self.groups.iter().zip(&other.groups);
        // SAFETY: see the top of this file.
        self.len == other.len && pairs.all(|(ours, theirs)| unsafe { ours.equals(theirs) })
    }

    /// Whether the cofactor takes each of them to the neutral point.
    pub fn are_of_small_order(&self) -> bool {
        // SAFETY: see the top of this file.
        self.groups.iter().all(|group| unsafe { group.small_order_lanes() } == u8::MAX)
    }

    /// A list of one point: the sum of these, each times its weight.
    ///
    /// # Panics
    ///
    /// Unless there is one weight for each point.
    pub fn weighted_sum(&self, weights: &[u128]) -> Self {
        assert_eq!(weights.len(), self.len);
        // SAFETY: see the top of this file.
        Self { groups: vec![unsafe { rows::weighted_sum(&self.groups, weights) }], len: 1 }
    }
}

fn to_register(lanes: [u64; LANES]) -> __m512i {
    // SAFETY: both types have 64 bytes, and any bytes are a value of either.
    unsafe { std::mem::transmute(lanes) }
}

fn from_register(register: __m512i) -> [u64; LANES] {
    // SAFETY: as above.
    unsafe { std::mem::transmute(register) }
}

fn load(bytes: &[u8; 64]) -> __m512i {
    // SAFETY: as above.
    unsafe { std::mem::transmute(*bytes) }
}

fn load_half(bytes: &[u8; 32]) -> __m256i {
    // SAFETY: as above, with 32 bytes.
    unsafe { std::mem::transmute(*bytes) }
}
