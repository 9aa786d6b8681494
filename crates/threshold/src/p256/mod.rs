//! Threshold ECDSA on P-256 with SHA-256. It takes 2f+1 sites to sign, and there is no way for fewer.
//!
//! With h for a message's hash and x for the key, site i derives from its seeds the values k_i and
//! a_i on two polynomials of degree f, and z_i and y_i on two of degree 2f that are zero at zero.
//!
//! - Round 1 sends k_i G. From 2f+1 points on one polynomial follows R = k G, and so r.
//! - Round 2 sends w_i = a_i k_i + z_i and u_i = a_i (h + r x_i) + y_i. Any 2f+1 of those
//!   interpolate to w = a k and u = a (h + r x), and s = u / w.
//!
//! Any f sites lack one seed. That makes w uniform to them, and both polynomials too, but for
//! u = s w at zero. So they learn only R and s.
//!
//! Masked products are from Gennaro, Jarecki, Krawczyk and Rabin (1996), and sharings from seeds
//! from Cramer, Damgård and Ishai (2005). Their composition here has no proof.

mod answer;
mod curve;
mod equation;
mod own_points;
mod round1;
mod round2;
mod sums;
#[cfg(test)]
mod tests;

pub use curve::P256;

crate::aliases!(P256);
