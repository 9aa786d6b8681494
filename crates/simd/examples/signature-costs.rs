//! Prints what checking a signature costs, by how many are checked together.
//!
//!     cargo run --release -p septet-simd --example signature-costs

use ed25519_dalek::{Signer, SigningKey};
use septet_simd::{Signed, verify_each};
use std::time::Instant;

fn main() {
    let (key, message) = (SigningKey::from_bytes(&rand::random()), &[7; 250]);
    let (public, signature) = (key.verifying_key().to_bytes(), key.sign(message).to_bytes());
    for count in [1, 2, 3, 4, 8, 64] {
        let signed = vec![Signed { key: &public, message, signature: &signature }; count];
        let time = |_| {
            let start = Instant::now();
            assert!(!verify_each(&signed).contains(&false));
            start.elapsed()
        };
        let least = (0..200).map(time).min().unwrap_or_default();
        println!(
            "{count} at once: {:.1} microseconds each",
            least.as_secs_f64() * 1e6 / count as f64
        );
    }
}
