//! One site's secrets for one key period: what it stores, and what it derives from that.
//!
//! A coalition of f sites lacks exactly one summand of each dealer. So it lacks one term of the
//! key, one seed of every nonce, and one ingredient of the link key between any two other sites.

use std::fmt;

use septet_simd::{
    Simd,
    nonce::{self, Stretch},
};
use zeroize::Zeroizing;

use crate::curve::Curve;
use crate::poly::{self, Fractions};
use crate::sharing::Sharing;
use crate::{Error, Group, hash};

const FORMAT: u8 = 1;

/// The summands that a site received: by coalition, and then by dealer. All that it stores.
pub struct Summands<C: Curve>(pub(crate) Zeroizing<Vec<C::Scalar>>);

impl<C: Curve> Summands<C> {
    /// A format number, and then 32 bytes for each summand.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        // A vector that grew would leave copies behind, here and wherever secrets are collected.
        let mut bytes = Zeroizing::new(Vec::with_capacity(1 + 32 * self.0.len()));
        bytes.push(FORMAT);
        self.0.iter().for_each(|summand| bytes.extend_from_slice(&C::scalar_to_bytes(summand)));
        bytes
    }

    /// Checks only the form. [`Share::load`] checks the content.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Error> {
        let Some((&FORMAT, body)) = bytes.split_first() else { return Err(Error::WrongSummands) };
        let (chunks, []) = body.as_chunks() else { return Err(Error::WrongSummands) };
        let mut summands = Zeroizing::new(Vec::with_capacity(chunks.len()));
        for chunk in chunks {
            summands.push(C::scalar_from_bytes(chunk).ok_or(Error::WrongSummands)?);
        }
        Ok(Self(summands))
    }

    fn receipt(&self) -> [u8; 32] {
        let points: Vec<_> = self.0.iter().map(C::mul_base).collect();
        hash::public(hash::RECEIPT, &C::encode_each(&points))
    }
}

impl<C: Curve> fmt::Debug for Summands<C> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Summands(<redacted>)")
    }
}

/// A site's share of the key, with its nonce seeds and link keys. Signing never changes it.
pub struct Share<C: Curve> {
    site: u8,
    sharing: Sharing<C>,
    digest: [u8; 32],
    /// The key at index 0, and each site's share point at its number.
    points: Vec<C::Point>,
    /// The encoded key again, for the second calculation of round 2.
    pub(crate) key_copy: C::Encoded,
    pub(crate) key_tables: C::KeyTables,
    pub(crate) fractions: Fractions<C>,
    /// Boxed, so that moving the share does not copy it. There are two copies, as of the seeds.
    pub(crate) secret: Box<Zeroizing<[C::Scalar; 2]>>,
    /// Two copies, since every nonce is derived twice and a bit could flip in one.
    pub(crate) seeds: [Seeds; 2],
    /// One for each site, in order.
    link_keys: Zeroizing<Vec<[u8; 32]>>,
}

impl<C: Curve> Share<C> {
    /// Derives the share of `site` from its stored summands.
    ///
    /// Rule 3: this refuses summands that differ in any bit from those on the log. That protects
    /// the key and not only this site, since an honest site with a wrong seed is one more liar.
    pub fn load(sharing: &Sharing<C>, site: u8, summands: &Summands<C>) -> Result<Self, Error> {
        let group = sharing.group();
        let holding = sharing.holding(site).ok_or(Error::UnknownSite(site))?;
        let points = sharing.points()?;
        let count = group.held_by(site).count() * sharing.dealers.len();
        if summands.0.len() != count || summands.receipt() != holding.receipt {
            return Err(Error::WrongSummands);
        }
        let fractions = Fractions::new(group);
        let secret =
            Box::new(Zeroizing::new([derive_secret(sharing, &fractions, site, summands); 2]));
        if secret.iter().any(|copy| C::mul_base(copy) != points[usize::from(site)]) {
            return Err(Error::Inconsistent(sharing.number));
        }
        let seeds = [(); 2].map(|()| Seeds::new(sharing, site, summands));
        Ok(Self {
            site,
            sharing: sharing.clone(),
            digest: sharing.digest(),
            key_copy: C::encode(&points[0]),
            key_tables: C::KeyTables::default(),
            points,
            fractions,
            secret,
            link_keys: derive_link_keys(group, site, &seeds[0].seeds),
            seeds,
        })
    }

    /// Whose share this is.
    pub fn site(&self) -> u8 {
        self.site
    }

    /// The sharing that it belongs to.
    pub fn sharing(&self) -> &Sharing<C> {
        &self.sharing
    }

    /// The key if `x` is zero, or else the share point of site `x`, which must exist.
    pub(crate) fn point(&self, x: u8) -> &C::Point {
        &self.points[usize::from(x)]
    }

    /// `None` unless `peer` is another site of the group.
    pub(crate) fn link_key(&self, peer: u8) -> Option<&[u8; 32]> {
        self.link_keys.get(usize::from(peer).checked_sub(1)?).filter(|_| peer != self.site)
    }

    /// Rule 4: the whole sharing and the exact bytes signed. Nothing about the batch or about who
    /// takes part, so that those cannot change the signature.
    pub(crate) fn nonce_inputs(&self, messages: &[Vec<u8>]) -> Vec<[u8; 32]> {
        hash::public_each(hash::NONCE, &self.digest, messages)
    }
}

/// What a site's nonces are derived from.
pub(crate) struct Seeds {
    /// Whose they are.
    pub site: u8,
    /// One for each coalition that this site is outside of.
    seeds: Zeroizing<Vec<[u8; 32]>>,
    /// At most 9 * 8 * 7 in size.
    weights: Vec<i16>,
}

impl Seeds {
    fn new<C: Curve>(sharing: &Sharing<C>, site: u8, summands: &Summands<C>) -> Self {
        let weight = |coalition| {
            i16::try_from(poly::vanishing(coalition, site)).expect("a group has at most ten sites")
        };
        let weights = sharing.group().held_by(site).map(weight).collect();
        Self { site, seeds: derive_seeds(sharing, site, summands), weights }
    }

    /// This site's value on the polynomial of degree f that `input` names, and no f sites know.
    pub fn value<C: Curve>(&self, input: &[u8; 32], simd: Option<Simd>) -> C::Scalar {
        C::derive(simd, &self.seeds, &self.weights, input)
    }

    /// The same for a sum of polynomials that leave no mark on a signature, each times a factor.
    pub fn mask(
        &self,
        inputs: impl IntoIterator<Item = (u16, [u8; 32])>,
        simd: Option<Simd>,
    ) -> nonce::Sum {
        nonce::sum(simd, Stretch::Extended, &self.seeds, &self.weights, inputs)
    }

    /// This site's value on the nonce polynomial of each input.
    pub fn nonces<C: Curve>(
        &self,
        inputs: &[[u8; 32]],
        simd: Option<Simd>,
    ) -> Zeroizing<Vec<C::Scalar>> {
        let derive = |input| self.value::<C>(input, simd);
        let mut nonces = Zeroizing::new(Vec::with_capacity(inputs.len()));
        nonces.extend(inputs.iter().map(derive));
        nonces
    }
}

impl<C: Curve> fmt::Debug for Share<C> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Share(site {}, sharing {}, <redacted>)", self.site, self.sharing.number)
    }
}

/// What each dealer's summands count for: shares are interpolated, parts of a new key are added.
pub(crate) fn dealer_weights<C: Curve>(
    fractions: &Fractions<C>,
    dealers: &[u8],
    refreshed: bool,
) -> Vec<C::Scalar> {
    if refreshed { fractions.at_zero(dealers) } else { vec![1.into(); dealers.len()] }
}

fn derive_secret<C: Curve>(
    sharing: &Sharing<C>,
    fractions: &Fractions<C>,
    site: u8,
    summands: &Summands<C>,
) -> C::Scalar {
    let weights = dealer_weights(fractions, &sharing.dealers, sharing.refreshed);
    let term = |(coalition, dealt): (_, &[C::Scalar])| {
        let summand: C::Scalar =
            dealt.iter().zip(&weights).map(|(part, weight)| *part * *weight).sum();
        summand * fractions.weight(coalition, site)
    };
    let dealt = sharing.group().held_by(site).zip(summands.0.chunks(weights.len()));
    C::shifted_by(&sharing.shift) + dealt.map(term).sum()
}

/// Rule 5: a seed is a hash of this resharing's summands, one of them an honest dealer's.
fn derive_seeds<C: Curve>(
    sharing: &Sharing<C>,
    site: u8,
    summands: &Summands<C>,
) -> Zeroizing<Vec<[u8; 32]>> {
    let by_coalition = summands.0.chunks(sharing.dealers.len());
    let mut seeds = Zeroizing::new(Vec::with_capacity(by_coalition.len()));
    for (coalition, dealt) in sharing.group().held_by(site).zip(by_coalition) {
        let mut hasher = hash::secret(hash::SEED);
        hasher.update(&sharing.resharing).update(&coalition.to_bytes());
        for summand in dealt {
            hasher.update(&C::scalar_to_bytes(summand));
        }
        seeds.push(hasher.finalize().into());
    }
    seeds
}

/// Rule 2: the key of a link is a hash of all the seeds that both ends hold.
fn derive_link_keys(group: Group, site: u8, seeds: &[[u8; 32]]) -> Zeroizing<Vec<[u8; 32]>> {
    let mut keys = Zeroizing::new(Vec::with_capacity(group.n().into()));
    for peer in group.sites() {
        let mut hasher = hash::secret(hash::LINK);
        for (coalition, seed) in group.held_by(site).zip(seeds) {
            if !coalition.contains(peer) {
                hasher.update(seed);
            }
        }
        keys.push(hasher.finalize().into());
    }
    keys
}

#[cfg(test)]
impl Seeds {
    pub fn flip_a_bit(&mut self) {
        self.seeds[0][0] ^= 1;
    }
}
