//! What sharing a key needs of its curve.

use std::fmt::Debug;
use std::iter::Sum;
use std::ops::{Add, Mul, Neg, Sub};

use borsh::{BorshDeserialize, BorshSerialize};
use septet_simd::Simd;
use subtle::ConstantTimeEq;
use zeroize::Zeroize;

/// A public value that goes on the log.
pub trait Logged: Copy + Debug + Eq + BorshSerialize + BorshDeserialize + Send + Sync {}
impl<T: Copy + Debug + Eq + BorshSerialize + BorshDeserialize + Send + Sync> Logged for T {}

/// A scalar or a point. The default is zero.
pub trait Additive:
    Copy + Default + Eq + Add<Output = Self> + Neg<Output = Self> + Sum + Send + Sync
{
}
impl<T> Additive for T where
    T: Copy + Default + Eq + Add<Output = T> + Neg<Output = T> + Sum + Send + Sync
{
}

/// A curve's arithmetic and encodings. All that takes only scalars runs in constant time.
pub trait Curve: Logged + 'static {
    /// Tells the keys of this curve from those of any other.
    const NAME: &str;
    /// It changes whenever rows are derived otherwise, so that no honest row passes for a wrong one.
    const BATCH_DOMAIN: &str;
    /// The number of points, over the order of the base point.
    const COFACTOR: i64;
    /// How many words of 32 bytes a row has for each message, in either round.
    const WORDS: usize;

    /// A number modulo the order of the base point.
    type Scalar: Additive
        + Sub<Output = Self::Scalar>
        + Mul<Output = Self::Scalar>
        + From<u128>
        + ConstantTimeEq
        + Zeroize;
    /// A point of the curve.
    type Point: Additive;
    /// A point as bytes.
    type Encoded: Logged + AsRef<[u8]> + for<'a> TryFrom<&'a [u8]>;
    /// What is added to the dealt parts of a new key (Rule 7). The default adds nothing.
    type Shift: Logged + Default;
    /// What a share keeps to verify signatures quickly.
    type KeyTables: Default + Send + Sync;

    /// `None` unless the bytes are canonical.
    fn scalar_from_bytes(bytes: &[u8; 32]) -> Option<Self::Scalar>;
    /// The canonical bytes.
    fn scalar_to_bytes(scalar: &Self::Scalar) -> [u8; 32];
    /// A uniform scalar, from uniform bytes.
    fn reduce(bytes: &[u8; 64]) -> Self::Scalar;
    /// Zero for zero.
    fn invert(scalar: &Self::Scalar) -> Self::Scalar;
    /// [`septet_simd::nonce::sum`] as a scalar.
    fn derive(
        simd: Option<Simd>,
        seeds: &[[u8; 32]],
        weights: &[i16],
        input: &[u8; 32],
    ) -> Self::Scalar;

    /// The scalar times the base point.
    fn mul_base(scalar: &Self::Scalar) -> Self::Point;
    /// Twice the point.
    fn double(point: &Self::Point) -> Self::Point;
    /// The sum of each point times its weight, in variable time.
    fn weighted_sum(weights: &[Self::Scalar], points: &[Self::Point]) -> Self::Point;
    /// Whether the cofactor times the point is zero.
    fn is_small_order(point: &Self::Point) -> bool;
    /// Canonical encodings, for one inversion in all.
    fn encode_each(points: &[Self::Point]) -> Vec<Self::Encoded>;
    /// The canonical encoding.
    fn encode(point: &Self::Point) -> Self::Encoded {
        Self::encode_each(&[*point])[0]
    }
    /// Any point of the curve, also one with torsion.
    fn decode(bytes: &Self::Encoded) -> Option<Self::Point>;
    /// A point that is canonically encoded and has no torsion. That includes zero, which a hostile
    /// dealer can make its own share.
    fn decode_strictly(bytes: &Self::Encoded) -> Option<Self::Point>;

    /// The shift of a new key, from a hash of all that was dealt.
    fn shift(hash: [u8; 32]) -> Self::Shift;
    /// What the shift adds to the key, and to every share.
    fn shifted_by(shift: &Self::Shift) -> Self::Scalar;
}
