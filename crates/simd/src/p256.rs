//! Sums of **public** points of P-256, as threshold ECDSA needs them. Nothing here takes constant time.

/// x and y, each with the greatest byte first.
pub type Encoded = [u8; 64];
/// The point at infinity. No point of the curve has these coordinates.
pub const ZERO: Encoded = [0; 64];

/// The sum of one point from each row, each times its coefficient, and that sum times `factor`.
#[derive(Clone, Debug)]
pub struct Combination {
    /// One for each row.
    pub coefficients: Vec<i64>,
    /// It is cheaper apart than as a part of each coefficient.
    pub factor: i64,
}

/// Gives the sum of some fixed points, each times its digit, which is below 16.
pub type Table = Box<dyn Fn(&[u8]) -> Encoded + Send + Sync>;

/// What [`Simd::p256`](crate::Simd::p256) can do. Each gives nothing if any point is off the curve, or
/// has a coordinate that is not reduced. Each panics if lists that belong together differ in length.
pub trait Arithmetic {
    /// A row for each combination, which is taken at every position of `rows`.
    fn combine(&self, rows: &[&[Encoded]], each: &[Combination]) -> Option<Vec<Vec<Encoded>>>;

    /// The sum of the points, each times its weight.
    fn weighted_sum(&self, points: &[Encoded], weights: &[u128]) -> Option<Encoded>;

    /// A table of these points, which takes 2 kB for each.
    fn table(&self, points: &[Encoded]) -> Option<Table>;
}
