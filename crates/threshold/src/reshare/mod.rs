//! Resharing: one mechanism for key generation, refresh, recovery and replacing a site.
//!
//! The caller runs it through its log:
//!
//! 1. Each dealer logs a [`Resharing::deal`]. The log takes those that pass [`Resharing::admit`].
//! 2. Each site acknowledges the dealings that pass its [`Resharing::check`].
//! 3. A dealing is *good* once 2f+1 sites have acknowledged it. Then f+1 of them are honest, so
//!    each summand was checked, for all its recipients, by an honest site outside its coalition.
//!    Every honest site can decrypt, even one that was down. Nobody complains or times out.
//! 4. The first good dealings of f+1 different sites give the sharing ([`Resharing::combine`])
//!    and each site's secrets ([`Resharing::receive`]).

mod dealing;
mod envelope;

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::{EdwardsPoint, Scalar, traits::VartimeMultiscalarMul};
use rand_core::CryptoRng;
use zeroize::Zeroizing;

use crate::poly::Fractions;
use crate::share::dealer_weights;
use crate::sharing::{Holding, is_threshold};
use crate::{Error, Group, Share, Sharing, Summands, hash, with_clean_stack};
use dealing::Seat;
pub use dealing::{Dealing, Piece};
pub use envelope::{Ciphertext, OneTimeKey, OneTimeSecret};

/// What is pinned when a resharing opens. Every ciphertext is bound to all of it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resharing {
    /// Tells this cluster from any other.
    pub cluster: [u8; 32],
    /// Rises with every resharing that is opened.
    pub number: u64,
    /// Each site's one-time key, in order. All must be valid.
    pub recipients: Vec<OneTimeKey>,
    /// The sharing to replace, or `None` to generate the key.
    pub previous: Option<Sharing>,
}

impl Resharing {
    /// Deals our share of the previous sharing or, at key generation, a fresh random value.
    pub fn deal(
        &self,
        dealer: u8,
        share: Option<&Share>,
        rng: &mut impl CryptoRng,
    ) -> Result<Dealing, Error> {
        let seat = self.seat(self.group()?, dealer)?;
        if share.map(Share::sharing) != self.previous.as_ref()
            || share.is_some_and(|share| share.site() != dealer)
        {
            return Err(Error::WrongShare(dealer));
        }
        with_clean_stack(|| seat.deal(share.map(|share| &**share.secret), rng))
    }

    /// The checks that need no secret, and so come out the same on every replica: the shape, that
    /// the points have no torsion, and that they sum to the dealer's share point.
    pub fn admit(&self, dealer: u8, dealing: &Dealing) -> Result<(), Error> {
        self.seat(self.group()?, dealer)?.admit(dealing).map(drop)
    }

    /// Whether `me` may acknowledge a dealing: it is admissible, and each summand for `me` matches
    /// its point and is rightly encrypted to *all* its recipients.
    pub fn check(
        &self,
        dealer: u8,
        dealing: &Dealing,
        me: u8,
        secret: &OneTimeSecret,
    ) -> Result<(), Error> {
        let seat = self.seat(self.group()?, dealer)?;
        self.require_recipient(me, secret)?;
        seat.admit(dealing)?;
        for (coalition, piece) in seat.group.coalitions().zip(&dealing.pieces) {
            if !coalition.contains(me) {
                with_clean_stack(|| {
                    seat.reseal(piece, coalition, &*seat.open(piece, coalition, me, secret)?)
                })?;
            }
        }
        Ok(())
    }

    /// The new sharing, from the good dealings of exactly f+1 different sites, in any order.
    pub fn combine(&self, dealings: &[(u8, Dealing)]) -> Result<Sharing, Error> {
        let group = self.group()?;
        let chosen = self.choose(group, dealings)?;
        let dealers: Vec<u8> = chosen.iter().map(|chosen| chosen.seat.dealer).collect();
        let fractions = Fractions::new(group);
        let weights = dealer_weights(&fractions, &dealers, self.previous.is_some());
        let summand_point = |index: usize| {
            let dealt = chosen.iter().map(|chosen| chosen.points[index]);
            EdwardsPoint::vartime_multiscalar_mul(&weights, dealt)
        };
        let points: Vec<_> = (0..group.coalitions().count()).map(summand_point).collect();
        let holding = |site| Holding {
            share_point: share_point(group, &fractions, &points, site),
            receipt: receipt(group, &chosen, site),
        };
        let new_key = || points.iter().sum::<EdwardsPoint>().compress().0;
        let sharing = Sharing {
            number: self.number,
            resharing: self.digest(),
            refreshed: self.previous.is_some(),
            dealers,
            // The old key is copied, not computed, so the check below proves it unchanged.
            public_key: self.previous.as_ref().map_or_else(new_key, Sharing::public_key),
            holdings: group.sites().map(holding).collect(),
        };
        sharing.points()?;
        Ok(sharing)
    }

    /// Our summands from the same dealings that went into [`Self::combine`]. If those were good,
    /// this succeeds whether or not we were among the sites that checked them.
    pub fn receive(
        &self,
        dealings: &[(u8, Dealing)],
        me: u8,
        secret: &OneTimeSecret,
    ) -> Result<Summands, Error> {
        let group = self.group()?;
        self.require_recipient(me, secret)?;
        let chosen = self.choose(group, dealings)?;
        let count = group.held_by(me).count() * chosen.len();
        let mut summands = Zeroizing::new(Vec::with_capacity(count));
        for (index, coalition) in group.coalitions().enumerate().filter(|(_, c)| !c.contains(me)) {
            for Chosen { seat, dealing, .. } in &chosen {
                summands.push(*seat.open(&dealing.pieces[index], coalition, me, secret)?);
            }
        }
        Ok(Summands(summands))
    }

    /// A hash of all that is pinned.
    pub fn digest(&self) -> [u8; 32] {
        hash::public(hash::RESHARING, self)
    }

    /// The group, if this resharing is valid.
    fn group(&self) -> Result<Group, Error> {
        let group = Group::of_len(self.recipients.len())
            .filter(|group| self.previous.as_ref().is_none_or(|old| old.group() == *group))
            .ok_or(Error::GroupSize(self.recipients.len()))?;
        if self.previous.as_ref().is_some_and(|old| old.number >= self.number) {
            return Err(Error::StaleNumber(self.number));
        }
        match group.sites().zip(&self.recipients).find(|(_, key)| !key.is_valid()) {
            Some((site, _)) => Err(Error::InvalidKey(site)),
            None => Ok(group),
        }
    }

    fn seat(&self, group: Group, dealer: u8) -> Result<Seat<'_>, Error> {
        if !group.contains(dealer) {
            return Err(Error::UnknownSite(dealer));
        }
        Ok(Seat {
            group,
            recipients: &self.recipients,
            dealer,
            label: hash::public(hash::LABEL, &(self.digest(), dealer)),
            share_point: self.previous.as_ref().and_then(|old| old.share_point(dealer)),
        })
    }

    /// Without this check, our own mistake would be blamed on an honest dealer.
    fn require_recipient(&self, me: u8, secret: &OneTimeSecret) -> Result<(), Error> {
        let pinned = usize::from(me).checked_sub(1).and_then(|index| self.recipients.get(index));
        let pinned = pinned.ok_or(Error::UnknownSite(me))?;
        if *pinned == with_clean_stack(|| secret.public()) {
            Ok(())
        } else {
            Err(Error::WrongSecret(me))
        }
    }

    /// Admits the dealings, and puts them in the order of their dealers.
    fn choose<'a>(
        &'a self,
        group: Group,
        dealings: &'a [(u8, Dealing)],
    ) -> Result<Vec<Chosen<'a>>, Error> {
        let mut sorted: Vec<_> = dealings.iter().collect();
        sorted.sort_by_key(|(dealer, _)| *dealer);
        let dealers: Vec<u8> = sorted.iter().map(|(dealer, _)| *dealer).collect();
        if !is_threshold(group, &dealers) {
            return Err(Error::WrongSites(group.threshold()));
        }
        let admit = |(dealer, dealing): &'a (u8, Dealing)| {
            let seat = self.seat(group, *dealer)?;
            Ok(Chosen { points: seat.admit(dealing)?, seat, dealing })
        };
        sorted.into_iter().map(admit).collect()
    }
}

/// An admitted dealing, with its points decoded.
struct Chosen<'a> {
    seat: Seat<'a>,
    dealing: &'a Dealing,
    points: Vec<EdwardsPoint>,
}

fn share_point(
    group: Group,
    fractions: &Fractions,
    summands: &[EdwardsPoint],
    site: u8,
) -> [u8; 32] {
    let weights: Vec<Scalar> = group.coalitions().map(|c| fractions.weight(c, site)).collect();
    EdwardsPoint::vartime_multiscalar_mul(weights, summands).compress().0
}

fn receipt(group: Group, chosen: &[Chosen], site: u8) -> [u8; 32] {
    let points: Vec<[u8; 32]> = (group.coalitions().enumerate())
        .filter(|(_, coalition)| !coalition.contains(site))
        .flat_map(|(index, _)| chosen.iter().map(move |chosen| chosen.dealing.pieces[index].point))
        .collect();
    hash::public(hash::RECEIPT, &points)
}
