//! Round 1 for a whole batch at once, on SIMD instructions, if no site of the quorum has lied.
//!
//! The nonce points R are interpolated twice, from the first f + 1 rows and from the last. A liar
//! chooses its own points, and so might aim at a flaw in this arithmetic. But the two calculations
//! share only one row and no intermediate value, and no share is sent unless they agree.

use curve25519_dalek::{EdwardsPoint, edwards::CompressedEdwardsY};
use septet_simd::{Points, Simd};

use crate::Group;
use crate::poly::{Cleared, Parity};
use crate::sign::Row;

/// The rows of 2f + 1 sites that lie on one polynomial at every position.
pub(super) struct NonceRows {
    pub simd: Simd,
    sites: Vec<u8>,
    /// Of the first f + 1 sites.
    encoded: Vec<Row>,
    decoded: Vec<Points>,
    pub at_zero: Points,
}

impl NonceRows {
    /// Gives nothing if any point is off the curve, or off its polynomial. The first row is ours,
    /// and `own` has its points.
    pub fn new(simd: Simd, group: Group, own: Points, rows: &[(u8, &Row)]) -> Option<Self> {
        let sites: Vec<u8> = rows.iter().map(|(site, _)| *site).collect();
        let mut decoded =
            simd.decompress(&Vec::from_iter(rows[1..].iter().map(|(_, row)| &row[..])))?;
        decoded.insert(0, own);
        let threshold = usize::from(group.threshold());
        let (basis, basis_rows) = (&sites[..threshold], &decoded[..threshold]);
        for (site, row) in sites.iter().zip(&decoded).skip(threshold) {
            Parity::new(group, basis, *site).holds_for_rows(simd, basis_rows, row).then_some(())?;
        }
        let at_zero = Cleared::new(group, basis, 0).evaluate_rows(simd, basis_rows);
        let encoded = rows[..threshold].iter().map(|(_, row)| (*row).clone()).collect();
        Some(Self { simd, sites, encoded, decoded, at_zero })
    }

    pub fn at_zero_again(&self, group: Group) -> Points {
        let start = usize::from(group.faults());
        Cleared::new(group, &self.sites[start..], 0)
            .evaluate_rows(self.simd, &self.decoded[start..])
    }

    /// The sites and points that fix the polynomial at one position.
    pub fn basis_at(&self, position: usize) -> Option<(&[u8], Vec<EdwardsPoint>)> {
        let point = |row: &Row| CompressedEdwardsY(*row.get(position)?).decompress();
        let points = self.encoded.iter().map(point).collect::<Option<_>>()?;
        Some((&self.sites[..self.encoded.len()], points))
    }
}
