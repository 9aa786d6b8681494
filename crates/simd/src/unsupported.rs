//! The interface of `x86.rs` on other processors, where its types have no values.

use crate::{
    LANES, Signed,
    challenge::Parts,
    hash::{Hash, Message, Mode},
    nonce::Stretch,
    p256::Arithmetic,
    table::Table,
};
use curve25519_dalek::{EdwardsPoint, Scalar};
use std::convert::Infallible;

/// Cannot be had on this processor.
#[derive(Clone, Copy, Debug)]
pub struct Simd(Infallible);

/// Cannot be had on this processor.
#[derive(Clone)]
pub struct Points(Infallible);

/// Cannot be had on this processor.
pub struct FixedBase(Infallible);

#[allow(missing_docs)]
impl Simd {
    pub fn detect() -> impl Iterator<Item = Self> {
        std::iter::empty()
    }

    pub fn is_avx512(self) -> bool {
        match self.0 {}
    }

    pub fn p256(&self) -> &dyn Arithmetic {
        match self.0 {}
    }

    pub fn verify(self, _: &[Signed]) -> [bool; LANES] {
        match self.0 {}
    }

    pub fn challenges(self, _: &[Parts]) -> Vec<Scalar> {
        match self.0 {}
    }

    pub(crate) fn table_of_key(self, _: &[u8; 32]) -> Option<Table> {
        match self.0 {}
    }

    pub(crate) fn verify_by_tables(self, _: &[(Signed, &Table)]) -> Vec<bool> {
        match self.0 {}
    }

    pub(crate) fn keyed_each(self, _: Mode, _: &[u8; 32], _: &[Message], _: &mut Vec<Hash>) {
        match self.0 {}
    }

    pub(crate) fn nonce_columns(
        self,
        _: Stretch,
        _: &[[u8; 32]],
        _: &[i16],
        _: &[u8; 32],
    ) -> [i64; 16] {
        match self.0 {}
    }

    pub fn fixed_base(self, _: &EdwardsPoint) -> FixedBase {
        match self.0 {}
    }

    pub fn decompress(self, _: &[&[[u8; 32]]]) -> Option<Vec<Points>> {
        match self.0 {}
    }

    pub fn decompress_related(
        self,
        _: &Points,
        _: &[&[[u8; 32]]; 4],
        _: &[[i64; 4]; 2],
    ) -> Option<Vec<Points>> {
        match self.0 {}
    }

    pub fn combine(self, _: &[i64], _: &[&Points]) -> Points {
        match self.0 {}
    }
}

#[allow(missing_docs)]
impl FixedBase {
    pub fn times_each(&self, _: &[Scalar]) -> (Points, Vec<[u8; 32]>) {
        match self.0 {}
    }

    pub fn times_public(&self, _: &[Scalar]) -> Points {
        match self.0 {}
    }

    pub fn confirms(&self, _: &[Scalar], _: &Points, _: &[[u8; 32]]) -> bool {
        match self.0 {}
    }
}

#[allow(missing_docs)]
impl Points {
    pub fn compress(&self) -> Vec<[u8; 32]> {
        match self.0 {}
    }

    pub fn equals(&self, _: &Self) -> bool {
        match self.0 {}
    }

    pub fn are_of_small_order(&self) -> bool {
        match self.0 {}
    }

    pub fn weighted_sums(&self, _: &[u128]) -> Self {
        match self.0 {}
    }
}
