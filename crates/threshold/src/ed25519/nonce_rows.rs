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

/// Shorter rows share their square roots, which then cost less than the way around them.
const MIN_FOR_PARITIES: usize = 5;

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
        let threshold = usize::from(group.threshold());
        let (basis, witnesses) = sites.split_at(threshold);
        let parities =
            Vec::from_iter(witnesses.iter().map(|site| Parity::new(group, basis, *site)));
        let theirs = Vec::from_iter(rows[1..].iter().map(|(_, row)| &row[..]));
        let mut decoded = decode_by_parities(simd, &own, &theirs, &parities)
            .or_else(|| simd.decompress(&theirs))?;
        decoded.insert(0, own);
        let basis_rows = &decoded[..threshold];
        for (parity, row) in parities.iter().zip(&decoded[threshold..]) {
            parity.holds_for_rows(simd, basis_rows, row).then_some(())?;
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

/// Spares the square roots, in a group of seven whose first quorum is honest.
fn decode_by_parities(
    simd: Simd,
    own: &Points,
    theirs: &[&[[u8; 32]]],
    parities: &[Parity],
) -> Option<Vec<Points>> {
    let [first, second] = parities else { return None };
    let relations = [first.0[..].try_into().ok()?, second.0[..].try_into().ok()?];
    (theirs[0].len() >= MIN_FOR_PARITIES).then_some(())?;
    simd.decompress_related(own, theirs.try_into().ok()?, &relations)
}
