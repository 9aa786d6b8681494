//! The interface of `avx512` on other processors, where its types have no values.

use crate::{
    LANES, Signed,
    hash::{self, Hash, Message, Mode},
    nonce::Block,
};
use curve25519_dalek::{EdwardsPoint, Scalar};

/// Cannot be had on this processor.
#[derive(Clone, Copy, Debug)]
pub enum Simd {}

/// Cannot be had on this processor.
#[derive(Clone)]
pub enum Points {}

/// Cannot be had on this processor.
pub enum FixedBase {}

#[allow(missing_docs)]
impl Simd {
    pub fn detect() -> Option<Self> {
        None
    }

    pub fn verify(self, _: &[Signed]) -> [bool; LANES] {
        match self {}
    }

    pub(crate) fn keyed_each(self, _: Mode, _: &[u8; 32], _: &[Message], _: &mut Vec<Hash>) {
        match self {}
    }

    pub(crate) fn hash_with_each(self, _: &[[u8; 32]], _: &Block) -> [[u32; hash::LANES]; 8] {
        match self {}
    }

    pub fn fixed_base(self, _: &EdwardsPoint) -> FixedBase {
        match self {}
    }

    pub fn decompress(self, _: &[&[[u8; 32]]]) -> Option<Vec<Points>> {
        match self {}
    }

    pub fn combine(self, _: &[i64], _: &[&Points]) -> Points {
        match self {}
    }
}

#[allow(missing_docs)]
impl FixedBase {
    pub fn times_each(&self, _: &[Scalar]) -> (Points, Vec<[u8; 32]>) {
        match *self {}
    }

    pub fn times_public(&self, _: &[Scalar]) -> Points {
        match *self {}
    }

    pub fn confirms(&self, _: &[Scalar], _: &Points, _: &[[u8; 32]]) -> bool {
        match *self {}
    }
}

#[allow(missing_docs)]
impl Points {
    pub fn compress(&self) -> Vec<[u8; 32]> {
        match *self {}
    }

    pub fn equals(&self, _: &Self) -> bool {
        match *self {}
    }

    pub fn are_of_small_order(&self) -> bool {
        match *self {}
    }

    pub fn weighted_sum(&self, _: &[u128]) -> Self {
        match *self {}
    }
}
