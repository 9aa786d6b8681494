//! Our own curve arithmetic and BLAKE3.

use septet_simd::{Simd, compare};

/// Every result is the libraries'. A processor without the instructions has nothing to compare.
pub fn run(input: &[u8]) -> bool {
    Simd::detect().for_each(|simd| assert_eq!(compare::with_dalek(simd, input), Ok(())));
    true
}

pub fn seeds() -> Vec<Vec<u8>> {
    vec![vec![1], vec![0; 2048], vec![0xff; 2048], (0..=u8::MAX).cycle().take(2048).collect()]
}
