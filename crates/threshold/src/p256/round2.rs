//! Round 2: finding 2f+1 right rows, at a cost that is bounded for the batch.
//!
//! 3f+1 points of degree 2f cannot correct f errors, so quorums are tried in turn, each once. One
//! that fails the whole batch shows a position at which it is wrong, and each later quorum must
//! first be right at all such *probes*.
//!
//! At one position, the errors of f liars in u - s w are a vector of length f, and a quorum is right
//! there if its Lagrange weights cancel that vector. So a new probe's vector is outside the span of
//! the earlier ones. There are thus at most f probes, and at most f+1 passes over the batch.

use p256::Scalar;
use p256::elliptic_curve::bigint::{U64, U256, U512};
use p256::elliptic_curve::{ff::BatchInvert, scalar::IsHigh};

use super::equation::{Claim, Equation};
use super::{P256, Share, curve::concat};
use crate::group::{Group, Sites};
use crate::sign::{Peers, Row, SecondRound, quorums};
use crate::{curve::Curve, poly};

/// One site's w and u for each message.
type Answers = Vec<[Scalar; 2]>;

pub struct Combiner {
    group: Group,
    me: u8,
    pub(super) equation: Equation,
    /// Ours, and then the peers' in order of arrival.
    rows: Vec<(u8, Answers)>,
    tried: Vec<Sites>,
    pub(super) probes: Vec<usize>,
}

impl Combiner {
    pub(super) fn new(share: &Share, equation: Equation, own: &Row) -> Option<Self> {
        let (group, me) = (share.sharing().group(), share.site());
        let rows = vec![(me, decode(own)?)];
        Some(Self { group, me, equation, rows, tried: Vec::new(), probes: Vec::new() })
    }

    /// The quorum's signatures, if they are all right.
    fn attempt(&mut self, share: &Share, quorum: &[u8]) -> Option<Vec<Claim>> {
        if !self.probes.is_empty() {
            let probed = self.claims(quorum, self.probes.iter().copied())?;
            self.equation.holds(share, &probed).then_some(())?;
        }
        let claims = self.claims(quorum, 0..self.equation.challenges.len())?;
        if self.equation.holds(share, &claims) {
            return Some(claims);
        }
        self.probes.push(self.equation.wrong_position(share, &claims));
        None
    }

    /// Gives nothing if a w or a u is zero, which liars can bring about.
    fn claims(
        &self,
        quorum: &[u8],
        positions: impl Iterator<Item = usize> + Clone,
    ) -> Option<Vec<Claim>> {
        let terms = at_zero(self.group, quorum, &self.rows);
        let open = |position: usize| {
            [0, 1].map(|half| {
                small_sum(terms.iter().map(|(factor, row)| (*factor, &row[position][half])))
            })
        };
        let opened: Vec<[Scalar; 2]> = positions.clone().map(open).collect();
        let mut products = Vec::from_iter(opened.iter().map(|[w, u]| w * u));
        if products.contains(&Scalar::ZERO) {
            return None;
        }
        products.iter_mut().batch_invert();
        let claim = |((position, [w, u]), over): ((_, [Scalar; 2]), Scalar)| Claim {
            position,
            s: u.square() * over,
            inverse: w.square() * over,
        };
        Some(positions.zip(opened).zip(products).map(claim).collect())
    }

    /// Names the sites that are in no right quorum. That takes every site's row, since only then is
    /// each honest site in a quorum of honest ones. Liars whose errors cancel in some quorum escape.
    fn blame(&self, claims: &[Claim], peers: &mut Peers) {
        if self.rows.len() < self.group.n().into() || self.tried.len() == 1 {
            return;
        }
        let fold = |(site, row): &(u8, Answers)| {
            let terms = row.iter().zip(claims).zip(&self.equation.weights);
            (
                *site,
                terms
                    .map(|(([w, u], claim), weight)| (*u - claim.s * w) * Scalar::from(*weight))
                    .sum(),
            )
        };
        let folded: Vec<(u8, Scalar)> = self.rows.iter().map(fold).collect();
        let is_right = |quorum: &Vec<u8>| {
            small_sum(at_zero(self.group, quorum, &folded).into_iter()) == Scalar::ZERO
        };
        let others = Vec::from_iter(self.peers());
        let right = quorums(self.group, self.me, &others).filter(is_right);
        let cleared = Sites::from_iter(right.flatten());
        let liars = self.peers().filter(|site| !cleared.contains(*site));
        liars.for_each(|site| peers.liars.insert(site));
    }

    fn peers(&self) -> impl Iterator<Item = u8> {
        self.rows[1..].iter().map(|(site, _)| *site)
    }

    /// Rule 12: of s and -s, which both verify, the low one.
    fn signature(&self, claim: &Claim) -> [u8; 64] {
        let s = if claim.s.is_high().into() { -claim.s } else { claim.s };
        concat([&self.equation.challenges[claim.position].r, &s].map(P256::scalar_to_bytes))
    }
}

impl SecondRound<P256> for Combiner {
    fn add(&mut self, site: u8, row: &Row, peers: &mut Peers) {
        match decode(row) {
            Some(answers) => self.rows.push((site, answers)),
            None => peers.liars.insert(site),
        }
    }

    fn advance(&mut self, share: &Share, peers: &mut Peers) -> Option<Vec<[u8; 64]>> {
        if self.equation.challenges.is_empty() {
            return Some(Vec::new());
        }
        for quorum in quorums(self.group, self.me, &peers.rank(self.peers())) {
            let sites = Sites::from_iter(quorum.iter().copied());
            if self.tried.contains(&sites) {
                continue;
            }
            self.tried.push(sites);
            if let Some(claims) = self.attempt(share, &quorum) {
                self.blame(&claims, peers);
                return Some(claims.iter().map(|claim| self.signature(claim)).collect());
            }
        }
        None
    }
}

fn decode(row: &Row) -> Option<Answers> {
    let pair = |[w, u]: &[_; 2]| Some([P256::scalar_from_bytes(w)?, P256::scalar_from_bytes(u)?]);
    row.as_chunks().0.iter().map(pair).collect()
}

/// The sum of public scalars, each times a factor. They are added as integers, and reduced once.
fn small_sum<'a>(terms: impl Iterator<Item = (i64, &'a Scalar)>) -> Scalar {
    let mut sum = U512::ZERO;
    for (factor, value) in terms {
        let value = U256::from(if factor < 0 { -value } else { *value }).resize();
        sum = sum.wrapping_add(&U512::wrapping_mul(&value, &U64::from(factor.unsigned_abs())));
    }
    P256::reduce(&sum.to_be_bytes().into())
}

/// The quorum's values, each with its weight in a fixed multiple of the value at zero.
fn at_zero<'a, T>(group: Group, quorum: &[u8], values: &'a [(u8, T)]) -> Vec<(i64, &'a T)> {
    let factors = poly::lagrange(group, quorum, 0);
    let term = |(site, value): &'a (u8, T)| {
        let place = quorum.iter().position(|member| member == site)?;
        Some((factors[place], value))
    };
    values.iter().filter_map(term).collect()
}
