//! Tests that the code for secrets takes constant time, as this build compiled it.

use super::{FixedBase, Simd, blake3, comb::Scalars, padded, point::Point};
use crate::{
    LANES, checksum,
    nonce::{self, Stretch},
    single_step::{Same, compare_runs},
};
use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_POINT};
use std::hint::black_box;

/// The smallest digits, the largest, and random ones.
fn scalars() -> [[Scalar; LANES]; 3] {
    let random = || std::array::from_fn(|_| Scalar::from_bytes_mod_order(rand::random()));
    let ones =
        Scalar::from_bytes_mod_order(std::array::from_fn(|at| if at < 31 { 0xff } else { 0x0f }));
    [[Scalar::ZERO; LANES], [ones; LANES], random()]
}

fn base() -> Option<FixedBase> {
    Some(Simd::detect()?.fixed_base(&ED25519_BASEPOINT_POINT))
}

#[test]
fn no_secret_leaves_the_vector_registers_while_points_are_made() {
    let Some(FixedBase(comb)) = base() else { return };
    for count in [2, LANES] {
        // SAFETY: the processor has the instructions.
        let multiply = |secrets: &Scalars| unsafe {
            let mut products = [comb.times(secrets, black_box(count))];
            Point::normalize(&mut products);
            black_box(&products);
        };
        let secrets = scalars().map(|lanes| padded(&lanes[..count]));
        assert_eq!(compare_runs(&secrets, multiply), Same::InstructionsAndRegisters);
    }
}

#[test]
fn no_seed_leaves_the_vector_registers_while_it_is_hashed() {
    let Some(_) = Simd::detect() else { return };
    for stretch in [Stretch::Twice, Stretch::Extended] {
        // SAFETY: the processor has the instructions.
        let hash = |seeds: &[[u8; 32]; 15]| unsafe { blake3::integers(stretch, seeds, &[1; 32]) };
        let secrets = [[[0; 32]; 15], [[0xff; 32]; 15], rand::random()];
        assert_eq!(compare_runs(&secrets, hash), Same::InstructionsAndRegisters);
    }
}

#[test]
fn making_and_encoding_points_takes_the_same_instructions_for_any_scalars() {
    let Some(base) = base() else { return };
    let make = |secrets: &[Scalar; LANES]| base.times_each(&secrets[..2]);
    assert!(compare_runs(&scalars(), make) >= Same::Instructions);
}

#[test]
fn checking_points_takes_the_same_instructions_for_any_scalars() {
    let Some(base) = base() else { return };
    let (points, encoded) = base.times_each(&[Scalar::ONE; 9]);
    let check = |secrets: &[Scalar; LANES]| {
        base.confirms(&checksum::of(secrets, LANES / 2), &points, &encoded)
    };
    assert!(compare_runs(&scalars(), check) >= Same::Instructions);
}

#[test]
fn deriving_a_nonce_takes_the_same_instructions_for_any_seeds() {
    // These weights make about half of the sums negative.
    let weights: [i16; 15] = std::array::from_fn(|at| at as i16 - 7);
    for simd in [None, Simd::detect().map(Into::into)] {
        let derive = |seeds: &[[u8; 32]; 15]| nonce::derive(simd, seeds, &weights, &[1; 32]);
        assert!(compare_runs(&rand::random::<[_; 10]>(), derive) >= Same::Instructions);
        let mask = |seeds: &[_; 15]| {
            nonce::sum(simd, Stretch::Extended, seeds, &weights, [(7, [1; 32]); 2])
        };
        assert!(compare_runs(&rand::random::<[_; 3]>(), mask) >= Same::Instructions);
    }
}
