//! Prints what checking a signature costs, by how many are checked together.
//!
//!     cargo run --release -p septet-simd --example signature-costs

use ed25519_dalek::{Signer, SigningKey};
use septet_simd::{Signed, verify_each};
use std::time::Instant;

/// They sign in turn, so that their tables do not stay in the processor's nearer caches.
const KEYS: usize = 3_000;

fn main() {
    let keys = Vec::from_iter((0..KEYS).map(|_| SigningKey::from_bytes(&rand::random())));
    let sign = |key: &SigningKey| {
        let message: [u8; 250] = rand::random();
        (key.verifying_key().to_bytes(), message, key.sign(&message).to_bytes())
    };
    let made = Vec::from_iter(keys.iter().cycle().take(4 * KEYS).map(sign));
    let signed = made.iter().map(|(key, message, signature)| Signed { key, message, signature });
    let signed = Vec::from_iter(signed);
    for count in [64, 8, 4, 3, 2, 1] {
        let time = |_| {
            let start = Instant::now();
            assert!(signed.chunks(count).all(|some| !verify_each(some).contains(&false)));
            start.elapsed()
        };
        let least = (0..5).map(time).min().unwrap_or_default();
        let each_us = least.as_secs_f64() * 1e6 / signed.len() as f64;
        println!("{count} at once: {each_us:.1} microseconds each");
    }
}
