//! The curve, on the field of the module that includes this one. It is compiled once for each set
//! of instructions, and `x86.rs` documents this safe interface.
//!
//! A [`Simd`] proves that the processor has the instructions, and the other types come only from
//! one. That is all that the calls below need to be sound.

mod comb;
#[cfg(all(test, target_os = "linux"))]
mod constant_time;
mod point;
mod powers;
mod related;
mod rows;
mod tabled;
mod verify;

use super::{blake3, blake3_rounds, digits, field, is_available, sha512_each};
use crate::{LANES, Signed, challenge::Parts, hash, nonce::Stretch, table::Table};
use comb::{Comb, Scalars};
use curve25519_dalek::{EdwardsPoint, Scalar};
use point::{NEUTRAL, Point};

/// The processor has the instructions.
#[derive(Clone, Copy, Debug)]
pub struct Simd(());

/// A list of points. The lanes after its end hold the neutral point.
#[derive(Clone)]
pub struct Points {
    groups: Vec<Point>,
    len: usize,
}

/// A table of 50 kB for multiplying one point.
pub struct FixedBase(Comb);

impl Simd {
    pub fn detect() -> Option<Self> {
        is_available().then_some(Self(()))
    }

    pub fn verify(self, signatures: &[Signed]) -> [bool; LANES] {
        // SAFETY: see the top of this file.
        unsafe { verify::strictly(signatures) }
    }

    pub fn challenges(self, group: &[Parts]) -> [Scalar; LANES] {
        // SAFETY: see the top of this file.
        unsafe { verify::challenges(group) }
    }

    pub fn table_of_key(self, key: &[u8; 32]) -> Option<Table> {
        // SAFETY: see the top of this file.
        unsafe { verify::table_of_key(key) }
    }

    pub fn verify_by_tables(self, signatures: &[(Signed, &Table)]) -> Vec<bool> {
        // SAFETY: see the top of this file.
        unsafe { verify::by_tables(signatures) }
    }

    pub(crate) fn keyed_each(
        self,
        mode: hash::Mode,
        key: &[u8; 32],
        messages: &[hash::Message],
        hashes: &mut Vec<hash::Hash>,
    ) {
        // SAFETY: see the top of this file.
        unsafe { blake3::keyed_each(mode, key, messages, hashes) }
    }

    pub(crate) fn nonce_columns(
        self,
        stretch: Stretch,
        seeds: &[[u8; 32]],
        weights: &[i16],
        input: &[u8; 32],
    ) -> [i64; 16] {
        // SAFETY: see the top of this file.
        unsafe { blake3_rounds::nonce_columns(stretch, seeds, weights, input) }
    }

    pub fn fixed_base(self, point: &EdwardsPoint) -> FixedBase {
        // SAFETY: see the top of this file.
        FixedBase(unsafe { Comb::new(&Point::decompress(&[[point.compress().0; LANES]])[0].0) })
    }

    pub fn decompress(self, lists: &[&[[u8; 32]]]) -> Option<Vec<Points>> {
        let len = lists[0].len();
        // SAFETY: see the top of this file.
        let lists = unsafe { rows::decompress(lists, len) }?;
        Some(lists.into_iter().map(|groups| Points { groups, len }).collect())
    }

    pub fn decompress_related(
        self,
        known: &Points,
        lists: &[&[[u8; 32]]; 4],
        relations: &[[i64; 4]; 2],
    ) -> Option<Vec<Points>> {
        assert!(lists.iter().all(|list| list.len() == known.len));
        // SAFETY: see the top of this file.
        let lists = unsafe { related::decompress(&known.groups, lists, relations) }?;
        Some(lists.into_iter().map(|groups| Points { groups, len: known.len }).collect())
    }

    pub fn combine(self, coefficients: &[i64], lists: &[&Points]) -> Points {
        let len = lists[0].len;
        assert!(coefficients.len() == lists.len() && lists.iter().all(|list| list.len == len));
        // SAFETY: see the top of this file.
        Points { groups: unsafe { rows::combine(coefficients, lists) }, len }
    }
}

impl FixedBase {
    pub fn times_each(&self, secrets: &[Scalar]) -> (Points, Vec<[u8; 32]>) {
        let mut points = self.times_public(secrets);
        // SAFETY: see the top of this file.
        let encoded = unsafe { rows::compress(&mut points.groups, points.len) };
        (points, encoded)
    }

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

    pub fn confirms(&self, checksum: &[Scalar], points: &Points, encoded: &[[u8; 32]]) -> bool {
        let mut agree = checksum.len() == points.len.min(LANES) && encoded.len() == points.len;
        for (group, encoded) in points.groups.iter().zip(encoded.chunks(LANES)) {
            let lanes = std::array::from_fn(|lane| *encoded.get(lane).unwrap_or(&NEUTRAL));
            // SAFETY: see the top of this file.
            agree &= unsafe { group.is_encoded_as(&lanes) };
        }
        // SAFETY: see the top of this file.
        agree & unsafe { self.times(checksum).equals(&rows::checksum(&points.groups)) }
    }
}

/// Fills the spare lanes with zero.
fn padded(scalars: &[Scalar]) -> Scalars {
    std::array::from_fn(|lane| scalars.get(lane).unwrap_or(&Scalar::ZERO).to_bytes())
}

impl Points {
    pub fn compress(&self) -> Vec<[u8; 32]> {
        // SAFETY: see the top of this file.
        unsafe { rows::compress(&mut self.groups.clone(), self.len) }
    }

    pub fn equals(&self, other: &Self) -> bool {
        let mut pairs = self.groups.iter().zip(&other.groups);
        // SAFETY: see the top of this file.
        self.len == other.len && pairs.all(|(ours, theirs)| unsafe { ours.equals(theirs) })
    }

    pub fn are_of_small_order(&self) -> bool {
        // SAFETY: see the top of this file.
        self.groups.iter().all(|group| unsafe {
            group.neutral_lanes() == u8::MAX || group.small_order_lanes() == u8::MAX
        })
    }

    pub fn weighted_sums(&self, weights: &[u128]) -> Self {
        // SAFETY: see the top of this file.
        let sums = unsafe { rows::weighted_sum(&self.groups, &weights[..self.groups.len()]) };
        Self { groups: vec![sums], len: self.len.min(LANES) }
    }
}
