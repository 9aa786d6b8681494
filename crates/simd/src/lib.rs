//! Curve25519, P-256 and SHA-512 on eight values at once, and BLAKE3 on sixteen, in the lanes of AVX-512 or AVX2.
//!
//! **Rule:** secrets go only to [`nonce::sum`], [`checksum::of`], [`FixedBase::times_each`],
//! [`FixedBase::confirms`] and [`p256::Arithmetic::times_base`]. Those take constant time, which a test checks step by step.
//!
//! **Rule:** every result is the one that `curve25519-dalek`, `p256`, `sha2` or `blake3` gives, so replicas with and
//! without these instructions agree. [`compare`] checks that at each start, in the tests and in the
//! fuzzer.

// Other processors compile the interface, and never get a `Simd` to call it with.
#![cfg_attr(not(target_arch = "x86_64"), allow(unused))]

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg_attr(not(target_arch = "x86_64"), path = "unsupported.rs")]
#[cfg_attr(target_arch = "x86_64", path = "x86.rs")]
mod backend;
pub mod challenge;
pub mod checksum;
pub mod compare;
pub mod hash;
mod key_tables;
pub mod nonce;
pub mod p256;
mod plan;
mod prefetch;
#[cfg(all(test, target_arch = "x86_64", target_os = "linux"))]
mod single_step;
mod table;

pub use backend::{FixedBase, Points, Simd};
pub use prefetch::prefetch;

use ed25519_dalek::{Signature, VerifyingKey};
use std::sync::LazyLock;

/// With this environment variable set to `off`, none of this crate's SIMD code runs. With `avx2`,
/// the processor is taken to have no AVX-512, which serves to measure that case.
pub const SWITCH: &str = "SEPTET_SIMD";
/// So many values are calculated at once.
pub const LANES: usize = 8;
/// The functions for secrets leave traces on at most so much of the stack, for the caller to clean.
pub const SECRET_STACK_BYTES: usize = 20 << 10;
/// Fewer signatures than this are checked faster one by one, unless both AVX-512 and their keys'
/// tables are there. With neither, all are.
const MIN_SIGNATURES: usize = 2;

/// An Ed25519 signature, and what it claims.
#[derive(Clone, Copy, Debug)]
pub struct Signed<'a> {
    /// The signer's public key.
    pub key: &'a [u8; 32],
    /// What is signed.
    pub message: &'a [u8],
    /// R and S.
    pub signature: &'a [u8; 64],
}

impl Signed<'_> {
    /// Checks it alone, by dalek's `verify_strict`.
    pub fn verify(&self) -> bool {
        let signature = Signature::from_bytes(self.signature);
        VerifyingKey::from_bytes(self.key)
            .is_ok_and(|key| key.verify_strict(self.message, &signature).is_ok())
    }
}

/// The verdict of [`Signed::verify`] on each signature. This is no batch verification: each has its
/// own equation, so a forgery slows no other, and no verdict depends on chance.
///
/// Keys that sign often get a table, which makes their checks faster. All tables take up to 78 MiB.
pub fn verify_each(signatures: &[Signed]) -> Vec<bool> {
    let Some(simd) = Simd::get().filter(|it| it.is_avx512() || signatures.len() >= MIN_SIGNATURES)
    else {
        return signatures.iter().map(Signed::verify).collect();
    };
    let tables = key_tables::find(signatures.iter().map(|it| it.key));
    let (mut with, mut without) = (Vec::with_capacity(signatures.len()), Vec::new());
    for (signed, table) in signatures.iter().zip(&tables) {
        match table {
            Some(table) => with.push((*signed, &**table)),
            None => without.push(*signed),
        }
    }
    let with = if with.is_empty() { Vec::new() } else { simd.verify_by_tables(&with) };
    let mut verdicts =
        [verify_without_tables(simd, &without, signatures.len() == 1), with].map(Vec::into_iter);
    tables.iter().filter_map(|table| verdicts[usize::from(table.is_some())].next()).collect()
}

fn verify_without_tables(simd: Simd, signatures: &[Signed], is_alone: bool) -> Vec<bool> {
    let mut verdicts = Vec::with_capacity(signatures.len());
    for group in signatures.chunks(LANES) {
        match simd.is_avx512() && group.len() >= MIN_SIGNATURES {
            true => verdicts.extend(&simd.verify(group)[..group.len()]),
            false => verdicts.extend(group.iter().map(Signed::verify)),
        }
        let all = group.iter().zip(&verdicts[verdicts.len() - group.len()..]);
        let good = all.filter_map(|(it, is_good)| is_good.then_some(it.key));
        key_tables::note_miss(simd, good, is_alone);
    }
    verdicts
}

impl Simd {
    /// Gives nothing if the processor lacks the instructions, if [`SWITCH`] is off, or if they gave
    /// a wrong result in a test that runs on the first call.
    pub fn get() -> Option<Self> {
        static CHECKED: LazyLock<Option<Simd>> = LazyLock::new(|| {
            let switch = std::env::var_os(SWITCH).unwrap_or_default();
            let is_off = |simd: &Simd| switch == "off" || switch == "avx2" && simd.is_avx512();
            let simd = Simd::detect().find(|simd| !is_off(simd))?;
            let compared = (0..2).try_for_each(|seed| compare::with_dalek(simd, &[seed]));
            let report = |what: &_| tracing::error!("SIMD is not used: it miscalculated {what}");
            compared.inspect_err(report).ok().map(|()| simd)
        });
        *CHECKED
    }
}
