//! The interface of `avx512` on other processors, where its types have no values.

use crate::{
    LANES, Signed,
    hash::{Hash, Message},
};

/// Cannot be had on this processor.
#[derive(Clone, Copy, Debug)]
pub enum Simd {}

/// Cannot be had on this processor.
pub enum Points {}

#[allow(missing_docs)]
impl Simd {
    pub fn detect() -> Option<Self> {
        None
    }

    pub fn verify(self, _: &[Signed]) -> [bool; LANES] {
        match self {}
    }

    pub(crate) fn keyed_each(self, _: &[u8; 32], _: &[Message], _: &mut Vec<Hash>) {
        match self {}
    }

    pub fn decompress(self, _: &[[u8; 32]]) -> Option<Points> {
        match self {}
    }

    pub fn combine(self, _: &[i64], _: &[&Points]) -> Points {
        match self {}
    }
}

#[allow(missing_docs)]
impl Points {
    pub fn compress(&self) -> Vec<[u8; 32]> {
        match *self {}
    }

    pub fn are_of_small_order(&self) -> bool {
        match *self {}
    }

    pub fn weighted_sum(&self, _: &[u128]) -> [u8; 32] {
        match *self {}
    }
}
