//! Estimates how many IPv4 addresses and IPv6 /64s have sent queries, with a HyperLogLog for each.
//!
//! A query costs one hash and one read of a byte that seldom changes, so all threads share the
//! registers. The standard error is 1.6%, and no address is kept.

use std::net::IpAddr;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

const INDEX_BITS: u32 = 12;
const PER_FAMILY: usize = 1 << INDEX_BITS;
pub(super) const REGISTERS: usize = 2 * PER_FAMILY;

static OWN: [AtomicU8; REGISTERS] = [const { AtomicU8::new(0) }; REGISTERS];

#[inline]
pub(super) fn note(client: IpAddr) {
    let (at, rank) = place(client);
    if OWN[at].load(Relaxed) < rank {
        OWN[at].fetch_max(rank, Relaxed);
    }
}

/// A register, and its least value. The hash is SplitMix64's, and has no key, so that the registers
/// of different processes can be merged.
#[inline]
fn place(client: IpAddr) -> (usize, u8) {
    let (first, mut hash) = match client {
        IpAddr::V4(address) => (0, u64::from(address.to_bits())),
        IpAddr::V6(address) => (PER_FAMILY, (address.to_bits() >> 64) as u64),
    };
    hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    (first + (hash >> (64 - INDEX_BITS)) as usize, (hash << INDEX_BITS).leading_zeros() as u8 + 1)
}

pub(super) fn read() -> [u8; REGISTERS] {
    std::array::from_fn(|at| OWN[at].load(Relaxed))
}

pub(super) fn clear() {
    OWN.iter().for_each(|register| register.store(0, Relaxed));
}

/// For IPv4, and for IPv6. While few registers are in use, their number tells more than their values.
pub(super) fn estimate(registers: &[u8; REGISTERS]) -> [u64; 2] {
    std::array::from_fn(|family| {
        let (registers, count) =
            (&registers[family * PER_FAMILY..][..PER_FAMILY], PER_FAMILY as f64);
        let sum: f64 = registers.iter().map(|rank| 0.5_f64.powi((*rank).into())).sum();
        let by_values = 0.7213 / (1.0 + 1.079 / count) * count * count / sum;
        let unused = registers.iter().filter(|rank| **rank == 0).count() as f64;
        let by_number = count * (count / unused).ln();
        (if by_number <= 3.0 * count { by_number } else { by_values }).round() as u64
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_is_near_and_an_ipv6_network_counts_once() {
        for count in [0_u32, 1, 30, 1_000, 12_000, 300_000] {
            let mut registers = [0; REGISTERS];
            for k in 0..2 * count {
                let v6 = 0x2001_0db8 << 96 | u128::from(k / 2) << 64 | u128::from(k);
                for (at, rank) in [IpAddr::V4((k / 2).into()), IpAddr::V6(v6.into())].map(place) {
                    registers[at] = rank.max(registers[at]);
                }
            }
            let found = estimate(&registers);
            assert!(
                found.iter().all(|it| it.abs_diff(count.into()) <= (count / 20).into()),
                "{found:?}"
            );
        }
    }
}
