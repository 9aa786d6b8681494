//! Round 1: finding each message's nonce polynomial among the rows of peers that may lie.
//!
//! A position of the batch is accepted when 2f+1 points, ours among them, lie on one polynomial
//! of degree f. Then f+1 of them are honest, so it is the true one. The same sites are used until
//! they disagree. Only that one position is searched, whoever is off the polynomial is dropped for
//! the batch, and decoding goes on from there. Every search after the first drops a liar or waits
//! for one more row, so a batch has at most 2f+1 searches, whatever its size.

use super::{Peers, Row, quorums};
use crate::poly::{self, Cleared, Parity};
use crate::{Group, curve::Curve};

pub struct Decoder<C: Curve> {
    group: Group,
    me: u8,
    /// Empty if our points are to be decoded like the others.
    own: Vec<C::Point>,
    own_row: Row,
    /// In order of arrival, still encoded: only a quorum's rows are ever decoded in full.
    rows: Vec<(u8, Row)>,
    accepted: ByPosition<C>,
    /// The searches made so far, to test their bound.
    pub searches: usize,
}

/// The positions that have been accepted one by one.
pub struct ByPosition<C: Curve> {
    pub at_zero: Vec<C::Point>,
    /// For each position, the f+1 points that fix its polynomial.
    points: Vec<C::Point>,
    /// The sites that those points came from, with the position from which on they did.
    bases: Vec<(usize, Vec<u8>)>,
}

impl<C: Curve> ByPosition<C> {
    fn new() -> Self {
        Self { at_zero: Vec::new(), points: Vec::new(), bases: Vec::new() }
    }

    pub fn at_zero_again(&self, group: Group) -> Option<Vec<C::Point>> {
        let mut bases = self.bases.iter().peekable();
        let mut at_zero = None;
        let evaluate = |(position, points)| {
            while let Some((_, basis)) = bases.next_if(|(start, _)| *start <= position) {
                at_zero = Some(Cleared::new(group, basis, 0));
            }
            Some(at_zero.as_ref()?.evaluate::<C>(points))
        };
        self.points.chunks(group.threshold().into()).enumerate().map(evaluate).collect()
    }

    pub fn basis_at(&self, position: usize) -> Option<(&[u8], Vec<C::Point>)> {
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
    fn agree<C: Curve>(&self, point: impl Fn(u8) -> Option<C::Point>) -> Option<Vec<C::Point>> {
        let basis: Vec<_> = self.basis.iter().map(|site| point(*site)).collect::<Option<_>>()?;
        let fits = |(site, parity): &(u8, Parity)| {
            point(*site).is_some_and(|point| parity.holds::<C>(&basis, &point))
        };
        self.witnesses.iter().all(fits).then_some(basis)
    }
}

impl<C: Curve> Decoder<C> {
    pub fn new(group: Group, me: u8, own: Vec<C::Point>, own_row: Row) -> Self {
        Self { group, me, own, own_row, rows: Vec::new(), accepted: ByPosition::new(), searches: 0 }
    }

    /// Takes a peer's one authentic row, of the right length.
    pub fn add(&mut self, from: u8, row: Row) {
        self.rows.push((from, row));
    }

    /// Decodes as far as the rows allow. Returns the polynomials, once, when it has them all.
    pub fn advance(&mut self, peers: &mut Peers) -> Option<ByPosition<C>> {
        while self.position() < self.own_row.len() / C::WORDS {
            let (quorum, first) = self.search(peers)?;
            let at_zero = Cleared::new(self.group, &quorum.basis, 0);
            self.accepted.bases.push((self.position(), quorum.basis.clone()));
            let mut agreed = Some(first);
            while let Some(points) = agreed {
                self.accepted.at_zero.push(at_zero.evaluate::<C>(&points));
                self.accepted.points.extend(points);
                agreed = quorum.agree::<C>(|site| self.point(site));
            }
        }
        Some(std::mem::replace(&mut self.accepted, ByPosition::new()))
    }

    /// The rows of the first quorum that a search would try. Ours comes first.
    pub fn first_quorum(&self, peers: &Peers) -> Option<Vec<(u8, &Row)>> {
        let candidates = peers.rank(self.rows.iter().map(|(from, _)| *from));
        let sites = quorums(self.group, self.me, &candidates).next()?;
        let sites = poly::in_cheapest_order(self.group, &sites);
        sites.into_iter().map(|site| Some((site, self.row(site)?))).collect()
    }

    fn row(&self, site: u8) -> Option<&Row> {
        let of_peer = || Some(&self.rows.iter().find(|(from, _)| *from == site)?.1);
        if site == self.me { Some(&self.own_row) } else { of_peer() }
    }

    fn position(&self) -> usize {
        self.accepted.at_zero.len()
    }

    /// A site's point at the first position that is not yet accepted. It may have torsion.
    fn point(&self, site: u8) -> Option<C::Point> {
        if let Some(point) = self.own.get(self.position()).filter(|_| site == self.me) {
            return Some(*point);
        }
        let words = self.row(site)?.chunks(C::WORDS).nth(self.position())?;
        C::decode(&words.as_flattened().try_into().ok()?)
    }

    /// Finds a quorum that agrees at the current position, and names the sites that do not.
    fn search(&mut self, peers: &mut Peers) -> Option<(Quorum, Vec<C::Point>)> {
        let candidates = peers.rank(self.rows.iter().map(|(from, _)| *from));
        if candidates.len() + 1 < self.group.quorum().into() {
            return None;
        }
        self.searches += 1;
        let mut points = [None; Group::MAX_SITES as usize + 1];
        for &site in candidates.iter().chain([&self.me]) {
            points[usize::from(site)] = self.point(site);
        }
        let point = |site: u8| points[usize::from(site)];
        let (quorum, basis) = quorums(self.group, self.me, &candidates).find_map(|sites| {
            let quorum = Quorum::new(self.group, sites);
            quorum.agree::<C>(point).map(|basis| (quorum, basis))
        })?;
        for &site in &candidates {
            let took_part = quorum.basis.contains(&site)
                || quorum.witnesses.iter().any(|(witness, _)| *witness == site);
            let fits =
                |point| Parity::new(self.group, &quorum.basis, site).holds::<C>(&basis, &point);
            if !took_part && !point(site).is_some_and(fits) {
                peers.liars.insert(site);
            }
        }
        Some((quorum, basis))
    }
}
