//! Threshold Ed25519: its curve, and its two rounds.
//!
//! For each message, site i derives a nonce share r_i from its seeds. The r_i lie on a polynomial
//! of degree f that no f sites know.
//!
//! - Round 1 sends r_i B. From 2f+1 points on one polynomial p follows R = scale p(0).
//! - Round 2 sends z_i = scale r_i + c x_i, where c = SHA-512(R, key, message). Any f+1 of those
//!   interpolate to the signature.
//!
//! The invariant: for one message and sharing, every honest site in every run gets the same c. One
//! share with another c gives f colluders the key, so each share is calculated twice before it is
//! sent, from separate copies of R and the key.

mod curve;
mod equation;
mod nonce_rows;
mod own_nonces;
mod polynomials;
mod products;
mod round1;
mod round2;
#[cfg(test)]
mod tests;

pub use curve::Ed25519;
