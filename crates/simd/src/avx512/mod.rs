//! The safe interface to the arithmetic. A [`Simd`] proves that the processor has the instructions,
//! and [`Points`] come only from one. That is all that the calls below need to be sound.

#![allow(unsafe_code)]

/// Marks functions as needing AVX-512 IFMA, which makes its intrinsics safe inside them.
macro_rules! ifma {
    ($($function:item)*) => {
        $(#[target_feature(enable = "avx512f,avx512ifma")] #[inline] $function)*
    };
}

mod blake3;
mod field;
mod point;
mod rows;
mod verify;

use crate::{
    LANES, Signed,
    hash::{Hash, Message},
};
use point::Point;
use std::arch::x86_64::__m512i;

/// The processor has AVX-512 IFMA.
#[derive(Clone, Copy, Debug)]
pub struct Simd(());

/// A list of points. The lanes after its end hold the neutral point.
pub struct Points {
    groups: Vec<Point>,
    len: usize,
}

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
    pub(crate) fn keyed_each(self, key: &[u8; 32], messages: &[Message], hashes: &mut Vec<Hash>) {
        // SAFETY: see the top of this file.
        unsafe { blake3::keyed_each(key, messages, hashes) }
    }

    /// Decodes a list, unless one of its points is not on the curve.
    pub fn decompress(self, encoded: &[[u8; 32]]) -> Option<Points> {
        // SAFETY: see the top of this file.
        let groups = unsafe { rows::decompress(encoded) }?;
        Some(Points { groups, len: encoded.len() })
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

impl Points {
    /// Encodes them.
    pub fn compress(&self) -> Vec<[u8; 32]> {
        // SAFETY: see the top of this file.
        let mut encoded = unsafe { Point::compress(&self.groups) };
        encoded.truncate(self.len);
        encoded
    }

    /// Whether the cofactor takes each of them to the neutral point.
    pub fn are_of_small_order(&self) -> bool {
        // SAFETY: see the top of this file.
        self.groups.iter().all(|group| unsafe { group.small_order_lanes() } == u8::MAX)
    }

    /// The sum of the points, each times its weight, encoded.
    ///
    /// # Panics
    ///
    /// Unless there is one weight for each point.
    pub fn weighted_sum(&self, weights: &[u128]) -> [u8; 32] {
        assert_eq!(weights.len(), self.len);
        // SAFETY: see the top of this file.
        unsafe { rows::weighted_sum(&self.groups, weights) }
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
