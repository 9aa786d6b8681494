//! The checksum by which a batch's nonce points are confirmed with one product for each lane.
//!
//! A list is cut into groups as wide as the lanes. Each lane sums its values by Horner's rule, so that
//! a group counts three times as much as the next. One wrong value always changes its lane's sum. So do
//! two values with one flipped bit each, since 2^a 3^i is not 2^b 3^j, and so does one error that
//! recurs with any signs. The weights are public: this finds faults, and no liar has a part in the list.

use crate::LANES;
use std::ops::Add;

/// The sum of each of the first `width` lanes. It takes constant time if the scalars' addition does.
pub fn of<S: Copy + Default + Add<Output = S>>(scalars: &[S], width: usize) -> [S; LANES] {
    let mut sums = [S::default(); LANES];
    for group in scalars.chunks(width) {
        for (lane, sum) in sums[..width].iter_mut().enumerate() {
            *sum = *sum + *sum + *sum + group.get(lane).copied().unwrap_or_default();
        }
    }
    sums
}

/// One sum for all lanes. Each counts five times as much as the next, which keeps all weights apart.
pub fn of_lanes<S: Copy + Default + Add<Output = S>>(sums: &[S]) -> S {
    sums.iter().fold(S::default(), |all, sum| {
        let twice = all + all;
        twice + twice + all + *sum
    })
}
