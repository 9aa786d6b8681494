//! Round 2: signatures from any f+1 right shares.
//!
//! Secret random weights fold the batch into one equation, or one for each SIMD lane, so verifying all the signatures that
//! f+1 rows would give is one curve operation. If they fail, the rows cannot all be right. As soon
//! as f+1 right rows are here too, there is a position where the rows are not on one polynomial.
//! Each share at that one position is verified on its own, which drops at least one liar and never
//! an honest site. The curve work that liars cause does not grow with the batch.
//!
//! The share and the nonces are touched only in [`responses`], by constant-time scalar
//! arithmetic. The weights do go through variable-time code, as is usual in batch verification:
//! they are new for each batch, so an observer gets a few timings of each set and no more.

use curve25519_dalek::{EdwardsPoint, Scalar};
use septet_simd::{Simd, challenge};

use super::{Ed25519, equation::Expected, polynomials::Polynomials, products};
use crate::poly::{self, Parity};
use crate::sign::{Committed, Peers, Row, SecondRound};
use crate::{Group, Share};

pub struct Combiner {
    group: Group,
    polynomials: Polynomials,
    /// The first half of each signature.
    nonce_points: Row,
    challenges: Vec<Scalar>,
    weights: Vec<u128>,
    expected: Expected,
    own: Shares,
    /// In order of arrival.
    rows: Vec<Shares>,
}

/// One site's signature shares.
struct Shares {
    site: u8,
    /// All are canonical.
    values: Row,
}

impl Shares {
    fn at(&self, position: usize) -> Scalar {
        Scalar::from_bytes_mod_order(self.values[position])
    }
}

impl Combiner {
    /// Makes our own shares. Rule 6: one of them completes a signature for f colluders, so this
    /// takes proof that the messages are committed.
    pub(super) fn new(
        _: Committed,
        share: &Share,
        messages: &[Vec<u8>],
        nonces: &[Scalar],
        polynomials: Polynomials,
        weights: Vec<u128>,
    ) -> Self {
        let group = share.sharing().group();
        let key = share.sharing().public_key();
        let nonce_points = polynomials.nonce_points();
        let challenges = challenges(polynomials.simd(), &nonce_points, &key, messages);
        let values = responses(share, nonces, &challenges);
        let expected = polynomials.expected(&weights);
        Self {
            group,
            expected,
            own: Shares { site: share.site(), values },
            rows: Vec::new(),
            polynomials,
            nonce_points,
            challenges,
            weights,
        }
    }

    pub fn own_row(&self) -> Row {
        self.own.values.clone()
    }

    /// Our row, calculated again from round 1's points and from the share's own copy of the key.
    pub fn own_row_again(
        &self,
        share: &Share,
        messages: &[Vec<u8>],
        nonces: &[Scalar],
    ) -> Option<Row> {
        let nonce_points = self.polynomials.nonce_points_again(self.group)?;
        let challenges = challenges(None, &nonce_points, &share.key_copy, messages);
        Some(responses(share, nonces, &challenges))
    }

    /// Interpolates the signatures, if they all verify under the key. The nonce points and the key
    /// have no torsion, so the folded equation holds exactly when each one does (but for a chance
    /// of 2^-128), with or without the cofactor.
    fn signatures(&self, share: &Share, basis: &[&Shares]) -> Option<Vec<[u8; 64]>> {
        let lagrange = share.fractions.at_zero(&sites(basis));
        let at = |position: usize| {
            let pairs = lagrange.iter().zip(basis);
            products::sum(pairs.map(|(factor, row)| (factor.to_bytes(), row.values[position])))
        };
        let responses = Vec::from_iter((0..self.challenges.len()).map(at));
        let signature = |(nonce_point, response): (&[u8; 32], &Scalar)| {
            let mut signature = [0; 64];
            signature[..32].copy_from_slice(nonce_point);
            signature[32..].copy_from_slice(response.as_bytes());
            signature
        };
        self.expected
            .verifies(share, &self.weights, [&responses, &self.challenges])
            .then(|| self.nonce_points.iter().zip(&responses).map(signature).collect())
    }

    /// The first position where `other` is off the polynomial through `basis`.
    fn disagreement(&self, basis: &[&Shares], other: &Shares) -> Option<usize> {
        let parity = Parity::new(self.group, &sites(basis), other.site);
        let rows = || basis.iter().copied().chain([other]);
        let fold = |row: &Shares| products::fold(&self.weights, row.values.iter().copied());
        if parity.holds_for_scalars::<Ed25519>(rows().map(fold)) {
            return None;
        }
        (0..self.challenges.len()).find(|&position| {
            !parity.holds_for_scalars::<Ed25519>(rows().map(|row| row.at(position)))
        })
    }

    fn is_right(&self, share: &Share, row: &Shares, position: usize) -> bool {
        let (value, challenge) = (&row.at(position), &self.challenges[position]);
        let implied = implied_nonce(value, challenge, share.point(row.site));
        Some(implied) == self.polynomials.at(self.group, position, row.site)
    }
}

impl SecondRound<Ed25519> for Combiner {
    fn add(&mut self, site: u8, row: &Row, peers: &mut Peers) {
        // The shares are public. dalek's test takes constant time, and as long as two products.
        let greatest = (-Scalar::ONE).to_bytes();
        match row.iter().all(|bytes| bytes.iter().rev().le(greatest.iter().rev())) {
            true => self.rows.push(Shares { site, values: row.clone() }),
            false => peers.liars.insert(site),
        }
    }

    fn advance(&mut self, share: &Share, peers: &mut Peers) -> Option<Vec<[u8; 64]>> {
        if self.challenges.is_empty() {
            return Some(Vec::new());
        }
        loop {
            let ranked = peers.rank(self.rows.iter().map(|row| row.site));
            let row_of = |site: &u8| self.rows.iter().find(|row| row.site == *site);
            let rows: Vec<_> =
                [&self.own].into_iter().chain(ranked.iter().filter_map(row_of)).collect();
            let (basis, others) = rows.split_at_checked(self.group.threshold().into())?;
            if let Some(signatures) = self.signatures(share, basis) {
                return Some(signatures);
            }
            let position = others.iter().find_map(|other| self.disagreement(basis, other))?;
            let known = peers.liars;
            for row in rows[1..].iter().filter(|row| !self.is_right(share, row, position)) {
                peers.liars.insert(row.site);
            }
            // Only a fault in our own row could leave nobody to blame.
            if peers.liars == known {
                return None;
            }
        }
    }
}

fn sites(rows: &[&Shares]) -> Vec<u8> {
    rows.iter().map(|row| row.site).collect()
}

fn responses(share: &Share, nonces: &[Scalar], challenges: &[Scalar]) -> Row {
    let scale = poly::nonce_scale::<Ed25519>(share.sharing().group());
    let respond = |(nonce, challenge): (&Scalar, &Scalar)| {
        (scale * nonce + share.secret[0] * challenge).to_bytes()
    };
    nonces.iter().zip(challenges).map(respond).collect()
}

/// Rule: of a row's two calculations only one hashes in lanes, so a flaw there never reaches a peer.
fn challenges(
    simd: Option<Simd>,
    nonce_points: &Row,
    key: &[u8; 32],
    messages: &[Vec<u8>],
) -> Vec<Scalar> {
    let parts =
        nonce_points.iter().zip(messages).map(|(point, message)| (point, key, &message[..]));
    match simd {
        Some(simd) => simd.challenges(&Vec::from_iter(parts)),
        None => parts.map(challenge::of).collect(),
    }
}

/// The nonce point under which `response` answers `challenge` for the owner of `key`.
fn implied_nonce(response: &Scalar, challenge: &Scalar, key: &EdwardsPoint) -> EdwardsPoint {
    EdwardsPoint::vartime_double_scalar_mul_basepoint(&-challenge, key, response)
}
