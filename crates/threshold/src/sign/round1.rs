//! Round 1: finding each message's nonce polynomial among the rows of peers that may lie.
//!
//! A position of the batch is accepted when 2f+1 points, ours among them, lie on one polynomial
//! of degree f. Then f+1 of them are honest, so it is the true one. The same sites are used until
//! they disagree. Only that one position is searched, whoever is off the polynomial is dropped for
//! the batch, and decoding goes on from there. Every search after the first drops a liar or waits
//! for one more row, so a batch has at most 2f+1 searches, whatever its size.

use curve25519_dalek::{
    EdwardsPoint, Scalar, edwards::CompressedEdwardsY, traits::VartimeMultiscalarMul,
};
use septet_simd::{Points, Simd};

use super::{
    Peers,
    equation::{Expected, MAX_UNFOLDED},
    nonce_rows::NonceRows,
    own_nonces::OwnPoints,
    packet::Row,
};
use crate::Group;
use crate::poly::{Cleared, Parity};
use crate::sharing::compress;

pub(super) struct Decoder {
    group: Group,
    me: u8,
    /// Empty if our points were made in lanes.
    own: Vec<EdwardsPoint>,
    own_row: Row,
    /// In order of arrival, still encoded: only a quorum's rows are ever decoded in full.
    rows: Vec<(u8, Row)>,
    /// Taken for the first quorum. If a site of that has lied, dalek does all the work.
    own_in_lanes: Option<(Simd, Points)>,
    accepted: ByPosition,
    /// The searches made so far, to test their bound.
    pub searches: usize,
}

/// The nonce polynomial of each position. Its value at zero, cleared of torsion, is the point R.
pub(super) enum Polynomials {
    ByPosition(ByPosition),
    ByRow(NonceRows),
}

/// The positions that have been accepted one by one.
#[derive(Default)]
pub(super) struct ByPosition {
    pub at_zero: Vec<EdwardsPoint>,
    /// For each position, the f+1 points that fix its polynomial.
    points: Vec<EdwardsPoint>,
    /// The sites that those points came from, with the position from which on they did.
    bases: Vec<(usize, Vec<u8>)>,
}

impl Polynomials {
    /// The points R.
    pub fn nonce_points(&self) -> Row {
        match self {
            Self::ByPosition(accepted) => compress(&accepted.at_zero),
            Self::ByRow(rows) => rows.at_zero.compress(),
        }
    }

    /// The points R, interpolated anew. Gives nothing if the bases are damaged.
    pub fn nonce_points_again(&self, group: Group) -> Option<Row> {
        match self {
            Self::ByPosition(accepted) => Some(compress(&accepted.at_zero_again(group)?)),
            Self::ByRow(rows) => Some(rows.at_zero_again(group).compress()),
        }
    }

    /// What the signatures are verified against. The first weight is 1.
    pub fn expected(&self, weights: &[u128]) -> Expected {
        match self {
            Self::ByRow(rows) if weights.len() <= MAX_UNFOLDED => {
                Expected::Each(rows.simd, rows.at_zero.clone())
            }
            Self::ByRow(rows) => {
                Expected::FoldedInLanes(rows.simd, rows.at_zero.weighted_sum(weights))
            }
            Self::ByPosition(accepted) => Expected::Folded(match &accepted.at_zero[..] {
                [] => EdwardsPoint::default(),
                [only] => *only,
                [first, rest @ ..] => {
                    let weights = weights[1..].iter().map(|weight| Scalar::from(*weight));
                    first + EdwardsPoint::vartime_multiscalar_mul(weights, rest)
                }
            }),
        }
    }

    /// The true nonce point of `site`, whatever that site claimed.
    pub fn at(&self, group: Group, position: usize, site: u8) -> Option<EdwardsPoint> {
        let (basis, points) = match self {
            Self::ByPosition(accepted) => accepted.basis_at(position)?,
            Self::ByRow(rows) => rows.basis_at(position)?,
        };
        Some(Cleared::new(group, basis, site).evaluate(&points))
    }
}

impl ByPosition {
    fn at_zero_again(&self, group: Group) -> Option<Vec<EdwardsPoint>> {
        let mut bases = self.bases.iter().peekable();
        let mut at_zero = None;
        let evaluate = |(position, points)| {
            while let Some((_, basis)) = bases.next_if(|(start, _)| *start <= position) {
                at_zero = Some(Cleared::new(group, basis, 0));
            }
            Some(at_zero.as_ref()?.evaluate(points))
        };
        self.points.chunks(group.threshold().into()).enumerate().map(evaluate).collect()
    }

    fn basis_at(&self, position: usize) -> Option<(&[u8], Vec<EdwardsPoint>)> {
        let (_, basis) = self.bases.iter().rfind(|(start, _)| *start <= position)?;
        Some((basis, self.points.chunks(basis.len()).nth(position)?.to_vec()))
    }
}

/// 2f+1 sites: a basis of f+1, and f witnesses.
struct Quorum {
    basis: Vec<u8>,
    witnesses: Vec<(u8, Parity)>,
}

impl Quorum {
    fn new(group: Group, mut basis: Vec<u8>) -> Self {
        let others = basis.split_off(group.threshold().into());
        let witness = |site| (site, Parity::new(group, &basis, site));
        Self { witnesses: others.into_iter().map(witness).collect(), basis }
    }

    /// The basis' points, if all 2f+1 points decode and agree.
    fn agree(&self, point: impl Fn(u8) -> Option<EdwardsPoint>) -> Option<Vec<EdwardsPoint>> {
        let basis: Vec<_> = self.basis.iter().map(|site| point(*site)).collect::<Option<_>>()?;
        let fits = |(site, parity): &(u8, Parity)| {
            point(*site).is_some_and(|point| parity.holds(&basis, &point))
        };
        self.witnesses.iter().all(fits).then_some(basis)
    }
}

impl Decoder {
    pub fn new(group: Group, me: u8, own: OwnPoints, own_row: Row) -> Self {
        let (own, own_in_lanes) = match own {
            OwnPoints::Plain(points) => (points, None),
            OwnPoints::InLanes(simd, points) => (Vec::new(), Some((simd, points))),
        };
        let (rows, accepted) = Default::default();
        Self { group, me, own, own_row, rows, own_in_lanes, accepted, searches: 0 }
    }

    /// Takes a peer's one authentic row, of the right length.
    pub fn add(&mut self, from: u8, row: Row) {
        self.rows.push((from, row));
    }

    /// Decodes as far as the rows allow. Returns the polynomials, once, when it has them all.
    pub fn advance(&mut self, peers: &mut Peers) -> Option<Polynomials> {
        while self.position() < self.own_row.len() {
            if let Some(rows) = self.whole_rows(peers) {
                self.searches += 1;
                return Some(Polynomials::ByRow(rows));
            }
            let (quorum, first) = self.search(peers)?;
            let at_zero = Cleared::new(self.group, &quorum.basis, 0);
            self.accepted.bases.push((self.position(), quorum.basis.clone()));
            let mut agreed = Some(first);
            while let Some(points) = agreed {
                self.accepted.at_zero.push(at_zero.evaluate(&points));
                self.accepted.points.extend(points);
                agreed = quorum.agree(|site| self.point(site));
            }
        }
        Some(Polynomials::ByPosition(std::mem::take(&mut self.accepted)))
    }

    /// Tries the first quorum, once, at all positions together.
    fn whole_rows(&mut self, peers: &Peers) -> Option<NonceRows> {
        let candidates = peers.rank(self.rows.iter().map(|(from, _)| *from));
        let chosen = candidates.get(..usize::from(self.group.quorum()) - 1)?;
        let (simd, own) = self.own_in_lanes.take()?;
        let sites = [&self.me].into_iter().chain(chosen);
        let rows = sites.map(|&site| Some((site, self.row(site)?))).collect::<Option<Vec<_>>>()?;
        NonceRows::new(simd, self.group, own, &rows)
    }

    fn row(&self, site: u8) -> Option<&Row> {
        let of_peer = || Some(&self.rows.iter().find(|(from, _)| *from == site)?.1);
        if site == self.me { Some(&self.own_row) } else { of_peer() }
    }

    fn position(&self) -> usize {
        self.accepted.at_zero.len()
    }

    /// A site's point at the first position that is not yet accepted. It may have torsion.
    fn point(&self, site: u8) -> Option<EdwardsPoint> {
        if let Some(point) = self.own.get(self.position()).filter(|_| site == self.me) {
            return Some(*point);
        }
        CompressedEdwardsY(*self.row(site)?.get(self.position())?).decompress()
    }

    /// Finds a quorum that agrees at the current position, and names the sites that do not.
    fn search(&mut self, peers: &mut Peers) -> Option<(Quorum, Vec<EdwardsPoint>)> {
        let candidates = peers.rank(self.rows.iter().map(|(from, _)| *from));
        let needed = u32::from(self.group.quorum()) - 1;
        if candidates.len() < needed as usize {
            return None;
        }
        self.searches += 1;
        let mut points = [None; Group::MAX_SITES as usize + 1];
        for &site in candidates.iter().chain([&self.me]) {
            points[usize::from(site)] = self.point(site);
        }
        let point = |site: u8| points[usize::from(site)];
        // Rising masks try every choice among the earlier candidates before a later one joins.
        let mut choices = (0..1u16 << candidates.len()).filter(|mask| mask.count_ones() == needed);
        let (quorum, basis) = choices.find_map(|mask| {
            let chosen = (0..).zip(&candidates).filter(|(bit, _)| mask >> bit & 1 == 1);
            let sites = [self.me].into_iter().chain(chosen.map(|(_, site)| *site));
            let quorum = Quorum::new(self.group, sites.collect());
            quorum.agree(point).map(|basis| (quorum, basis))
        })?;
        for &site in &candidates {
            let took_part = quorum.basis.contains(&site)
                || quorum.witnesses.iter().any(|(witness, _)| *witness == site);
            let fits = |point| Parity::new(self.group, &quorum.basis, site).holds(&basis, &point);
            if !took_part && !point(site).is_some_and(fits) {
                peers.liars.insert(site);
            }
        }
        Some((quorum, basis))
    }
}
