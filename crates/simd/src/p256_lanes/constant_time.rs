//! Tests that the code for secrets takes constant time, as this build compiled it.

use super::{Point, Simd, WIDTH, base, comb};
use crate::p256::{Arithmetic as _, Integer};
use crate::single_step::{Same, compare_runs};
use std::hint::black_box;

/// The smallest digits, which give the point at infinity, the largest, and random ones.
fn scalars() -> [[Integer; WIDTH]; 3] {
    [[[0; 32]; WIDTH], [[0xff; 32]; WIDTH], rand::random()]
}

#[test]
fn no_secret_leaves_the_vector_registers_while_points_are_made() {
    let Some(_) = Simd::detect() else { return };
    // SAFETY: the processor has the instructions.
    let multiply = |words: &comb::Words| unsafe {
        let mut products = [base().times(words)];
        Point::normalize(&mut products);
        black_box(&products);
    };
    let secrets = scalars().map(|lanes| comb::words(lanes.iter()));
    assert_eq!(compare_runs(&secrets, multiply), Same::InstructionsAndRegisters);
}

#[test]
fn making_and_encoding_points_takes_the_same_instructions_for_any_scalars() {
    let Some(simd) = Simd::detect() else { return };
    let make = |secrets: &[Integer; WIDTH]| simd.times_base(&secrets[1..]);
    assert!(compare_runs(&scalars(), make) >= Same::Instructions);
}
