//! Sums of points of P-256, as threshold ECDSA needs them. Only [`Arithmetic::times_base`] takes secrets.

use p256::elliptic_curve::{BatchNormalize as _, point::AffineCoordinates as _};
use p256::{AffinePoint, ProjectivePoint};

/// x and y, each with the greatest byte first.
pub type Encoded = [u8; 64];
/// The point at infinity. No point of the curve has these coordinates.
pub const ZERO: Encoded = [0; 64];

/// A scalar, with the greatest byte first.
pub type Integer = [u8; 32];

/// By the `p256` crate, for one inversion in all.
pub fn encode_each(points: &[ProjectivePoint]) -> Vec<Encoded> {
    let encode = |point: AffinePoint| match point == AffinePoint::IDENTITY {
        true => ZERO,
        false => {
            let halves: [[u8; 32]; 2] = [point.x().into(), point.y().into()];
            halves.as_flattened().try_into().expect("two halves")
        }
    };
    let affine: Vec<_> = ProjectivePoint::batch_normalize(points);
    affine.into_iter().map(encode).collect()
}

/// The sum of one point from each row, each times its coefficient, and that sum times `factor`.
#[derive(Clone, Debug)]
pub struct Combination {
    /// One for each row.
    pub coefficients: Vec<i64>,
    /// It is cheaper apart than as a part of each coefficient.
    pub factor: i64,
}

/// For each of up to a group's pairs, gives the first times the base point plus the second times a key.
pub type Table = Box<dyn Fn(&[[Integer; 2]]) -> Vec<Encoded> + Send + Sync>;

/// What [`Simd::p256`](crate::Simd::p256) can do. Each gives nothing if any point is off the curve, or
/// has a coordinate that is not reduced. Each panics if lists that belong together differ in length.
pub trait Arithmetic {
    /// A row for each combination, which is taken at every position of `rows`.
    fn combine(&self, rows: &[&[Encoded]], each: &[Combination]) -> Option<Vec<Vec<Encoded>>>;

    /// So many points make a group, with one in each lane.
    fn width(&self) -> usize;

    /// For each lane in use, the sum of its points. Each group has one weight.
    fn weighted_sums(&self, points: &[Encoded], weights: &[u128]) -> Option<Vec<Encoded>>;

    /// The [checksum](crate::checksum) of the points, for each lane in use.
    fn checksum(&self, points: &[Encoded]) -> Option<Vec<Encoded>>;

    /// The base point times each scalar. The products are taken to be public. It takes constant
    /// time, and leaves traces of the scalars only on the stack.
    fn times_base(&self, secrets: &[Integer]) -> Vec<Encoded>;

    /// A table of 220 kB. There is none for the point at infinity.
    fn table(&self, key: &ProjectivePoint) -> Option<Table>;
}
