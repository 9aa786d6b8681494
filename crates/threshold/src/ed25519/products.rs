//! Sums of products of scalars, added as integers and reduced once. No share or nonce comes here.

use curve25519_dalek::Scalar;

/// Takes little-endian integers, in whole words of 64 bits.
///
/// # Panics
///
/// If the sum reaches 2^512. That takes over 64 products of reduced scalars, or over 2^128 products
/// of one and a weight of 128 bits.
pub(super) fn sum<const BYTES: usize>(
    pairs: impl Iterator<Item = ([u8; BYTES], [u8; 32])>,
) -> Scalar {
    let word = |bytes: &[u8; 8]| u128::from(u64::from_le_bytes(*bytes));
    let mut columns = [0_u128; 8];
    for (left, right) in pairs {
        for (i, left) in left.as_chunks().0.iter().enumerate() {
            for (j, right) in right.as_chunks().0.iter().enumerate() {
                let product = word(left) * word(right);
                columns[i + j] += u128::from(product as u64);
                columns[i + j + 1] += product >> 64;
            }
        }
    }
    let (mut wide, mut carry) = ([0; 64], 0);
    for (bytes, column) in wide.as_chunks_mut().0.iter_mut().zip(columns) {
        carry += column;
        (*bytes, carry) = ((carry as u64).to_le_bytes(), carry >> 64);
    }
    assert_eq!(carry, 0);
    Scalar::from_bytes_mod_order_wide(&wide)
}

pub(super) fn fold(weights: &[u128], values: impl Iterator<Item = [u8; 32]>) -> Scalar {
    sum(weights.iter().zip(values).map(|(weight, value)| (weight.to_le_bytes(), value)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_of_the_largest_and_of_random_products_are_those_of_dalek() {
        let pick = |kind| {
            [-Scalar::ONE, u128::MAX.into(), Scalar::from_bytes_mod_order(rand::random())][kind]
        };
        for case in 0..65 * 9_usize {
            let pairs: Vec<(Scalar, Scalar)> =
                (0..case / 9).map(|_| (pick(case % 3), pick(case / 3 % 3))).collect();
            let expected: Scalar = pairs.iter().map(|(a, b)| a * b).sum();
            assert_eq!(sum(pairs.iter().map(|(a, b)| (a.to_bytes(), b.to_bytes()))), expected);
        }
    }
}
