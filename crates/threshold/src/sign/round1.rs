//! Round 1: finding each message's nonce polynomial among the rows of peers that may lie.
//!
//! A position of the batch is accepted when 2f+1 points, ours among them, lie on one polynomial
//! of degree f. Then f+1 of them are honest, so it is the true one. The same sites are used until
//! they disagree. Only that one position is searched, whoever is off the polynomial is dropped for
//! the batch, and decoding goes on from there. Every search after the first drops a liar or waits
//! for one more row, so a batch has at most 2f+1 searches, whatever its size.

use curve25519_dalek::{EdwardsPoint, edwards::CompressedEdwardsY};

use super::{Peers, packet::Row};
use crate::Group;
use crate::poly::{Cleared, Parity};

pub(super) struct Decoder {
    group: Group,
    me: u8,
    own: Vec<EdwardsPoint>,
    /// In order of arrival, still encoded: only a quorum's rows are ever decoded in full.
    rows: Vec<(u8, Row)>,
    accepted: Polynomials,
    /// The searches made so far, to test their bound.
    pub searches: usize,
}

/// The nonce polynomial of each accepted position.
#[derive(Default)]
pub(super) struct Polynomials {
    /// The nonce points R: each polynomial's value at zero, cleared of torsion.
    pub at_zero: Vec<EdwardsPoint>,
    /// For each position, the f+1 points that fix its polynomial.
    points: Vec<EdwardsPoint>,
    /// The sites that those points came from, with the position from which on they did.
    bases: Vec<(usize, Vec<u8>)>,
}

impl Polynomials {
    /// The nonce points R, interpolated anew. Gives nothing if the bases are damaged.
    pub fn at_zero_again(&self, group: Group) -> Option<Vec<EdwardsPoint>> {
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

    /// The true nonce point of `site`, whatever that site claimed.
    pub fn at(&self, group: Group, position: usize, site: u8) -> Option<EdwardsPoint> {
        let (_, basis) = self.bases.iter().rfind(|(start, _)| *start <= position)?;
        let points = self.points.chunks(basis.len()).nth(position)?;
        Some(Cleared::new(group, basis, site).evaluate(points))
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
    pub fn new(group: Group, me: u8, own: Vec<EdwardsPoint>) -> Self {
        Self { group, me, own, rows: Vec::new(), accepted: Polynomials::default(), searches: 0 }
    }

    /// Takes a peer's one authentic row, of the right length.
    pub fn add(&mut self, from: u8, row: Row) {
        self.rows.push((from, row));
    }

    /// Decodes as far as the rows allow. Returns the polynomials, once, when it has them all.
    pub fn advance(&mut self, peers: &mut Peers) -> Option<Polynomials> {
        while self.position() < self.own.len() {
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
        Some(std::mem::take(&mut self.accepted))
    }

    fn position(&self) -> usize {
        self.accepted.at_zero.len()
    }

    /// A site's point at the first position that is not yet accepted. It may have torsion.
    fn point(&self, site: u8) -> Option<EdwardsPoint> {
        if site == self.me {
            return self.own.get(self.position()).copied();
        }
        let (_, row) = self.rows.iter().find(|(from, _)| *from == site)?;
        CompressedEdwardsY(*row.get(self.position())?).decompress()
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
