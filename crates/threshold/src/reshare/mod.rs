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
use rand_core::CryptoRng;
use zeroize::Zeroizing;

use crate::curve::Curve;
use crate::poly::Fractions;
use crate::share::{Share, Summands, dealer_weights};
use crate::sharing::{Holding, Sharing, is_threshold};
use crate::{Error, Group, hash, with_clean_stack};
use dealing::Seat;
pub use dealing::{Dealing, Piece};
pub use envelope::{Ciphertext, OneTimeKey, OneTimeSecret};

/// What is pinned when a resharing opens. Every ciphertext is bound to all of it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resharing<C: Curve> {
    /// Tells this cluster from any other.
    pub cluster: [u8; 32],
    /// Rises with every resharing that is opened.
    pub number: u64,
    /// Each site's one-time key, in order. All must be valid.
    pub recipients: Vec<OneTimeKey>,
    /// The sharing to replace, or `None` to generate the key.
    pub previous: Option<Sharing<C>>,
}

impl<C: Curve> Resharing<C> {
    /// The resharing of another key, which runs beside this one and has the same recipients.
    ///
    /// Rule 8: its digest covers that key's number and curve, so no dealing, seed or link key of
    /// one key serves for another.
    pub fn for_key<K: Curve>(&self, key: u32, previous: Option<Sharing<K>>) -> Resharing<K> {
        Resharing {
            cluster: hash::public(hash::OTHER_KEY, &(self.digest(), key, K::NAME)),
            number: self.number,
            recipients: self.recipients.clone(),
            previous,
        }
    }

    /// Deals our share of the previous sharing or, at key generation, a fresh random value.
    pub fn deal(
        &self,
        dealer: u8,
        share: Option<&Share<C>>,
        rng: &mut impl CryptoRng,
    ) -> Result<Dealing<C>, Error> {
        let seat = self.seat(self.group()?, dealer)?;
        if share.map(Share::sharing) != self.previous.as_ref()
            || share.is_some_and(|share| share.site() != dealer)
        {
            return Err(Error::WrongShare(dealer));
        }
        with_clean_stack(|| seat.deal(share.map(|share| &share.secret[0]), rng))
    }

    /// The checks that need no secret, and so come out the same on every replica: the shape, that
    /// the points have no torsion, and that they sum to the dealer's share point.
    pub fn admit(&self, dealer: u8, dealing: &Dealing<C>) -> Result<(), Error> {
        self.seat(self.group()?, dealer)?.admit(dealing).map(drop)
    }

    /// Whether `me` may acknowledge a dealing: it is admissible, and each summand for `me` matches
    /// its point and is rightly encrypted to *all* its recipients.
    pub fn check(
        &self,
        dealer: u8,
        dealing: &Dealing<C>,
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
    pub fn combine(&self, dealings: &[(u8, Dealing<C>)]) -> Result<Sharing<C>, Error> {
        let group = self.group()?;
        let chosen = self.choose(group, dealings)?;
        let dealers: Vec<u8> = chosen.iter().map(|chosen| chosen.seat.dealer).collect();
        let fractions = Fractions::<C>::new(group);
        let weights = dealer_weights(&fractions, &dealers, self.previous.is_some());
        let summand_point = |index: usize| {
            let dealt = chosen.iter().map(|chosen| chosen.points[index]);
            C::weighted_sum(&weights, &Vec::from_iter(dealt))
        };
        let points: Vec<_> = (0..group.coalitions().count()).map(summand_point).collect();
        let shift = self.shift(&chosen);
        let offset = C::mul_base(&C::shifted_by(&shift));
        let holding = |site| Holding {
            share_point: C::encode(&(offset + share_point(group, &fractions, &points, site))),
            receipt: receipt(group, &chosen, site),
        };
        let new_key = || C::encode(&(offset + points.iter().copied().sum()));
        let sharing = Sharing {
            number: self.number,
            resharing: self.digest(),
            refreshed: self.previous.is_some(),
            dealers,
            // The old key is copied, not computed, so the check below proves it unchanged.
            public_key: self.previous.as_ref().map_or_else(new_key, Sharing::public_key),
            holdings: group.sites().map(holding).collect(),
            shift,
        };
        sharing.points()?;
        Ok(sharing)
    }

    /// Our summands from the same dealings that went into [`Self::combine`]. If those were good,
    /// this succeeds whether or not we were among the sites that checked them.
    pub fn receive(
        &self,
        dealings: &[(u8, Dealing<C>)],
        me: u8,
        secret: &OneTimeSecret,
    ) -> Result<Summands<C>, Error> {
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

    /// Rule 7: a new key is shifted by a hash of the whole dealings, so the last dealer cannot
    /// choose how it relates to what the others have dealt.
    fn shift(&self, chosen: &[Chosen<C>]) -> C::Shift {
        if self.previous.is_some() {
            return C::Shift::default();
        }
        let dealt = Vec::from_iter(chosen.iter().map(|chosen| chosen.dealing.digest()));
        C::shift(hash::public(hash::SHIFT, &(self.digest(), dealt)))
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

    fn seat(&self, group: Group, dealer: u8) -> Result<Seat<'_, C>, Error> {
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
        dealings: &'a [(u8, Dealing<C>)],
    ) -> Result<Vec<Chosen<'a, C>>, Error> {
        let mut sorted: Vec<_> = dealings.iter().collect();
        sorted.sort_by_key(|(dealer, _)| *dealer);
        let dealers: Vec<u8> = sorted.iter().map(|(dealer, _)| *dealer).collect();
        if !is_threshold(group, &dealers) {
            return Err(Error::WrongSites(group.threshold()));
        }
        let admit = |(dealer, dealing): &'a (u8, Dealing<C>)| {
            let seat = self.seat(group, *dealer)?;
            Ok(Chosen { points: seat.admit(dealing)?, seat, dealing })
        };
        sorted.into_iter().map(admit).collect()
    }
}

/// An admitted dealing, with its points decoded.
struct Chosen<'a, C: Curve> {
    seat: Seat<'a, C>,
    dealing: &'a Dealing<C>,
    points: Vec<C::Point>,
}

fn share_point<C: Curve>(
    group: Group,
    fractions: &Fractions<C>,
    summands: &[C::Point],
    site: u8,
) -> C::Point {
    let weights: Vec<C::Scalar> = group.coalitions().map(|c| fractions.weight(c, site)).collect();
    C::weighted_sum(&weights, summands)
}

fn receipt<C: Curve>(group: Group, chosen: &[Chosen<C>], site: u8) -> [u8; 32] {
    let points: Vec<C::Encoded> = (group.coalitions().enumerate())
        .filter(|(_, coalition)| !coalition.contains(site))
        .flat_map(|(index, _)| chosen.iter().map(move |chosen| chosen.dealing.pieces[index].point))
        .collect();
    hash::public(hash::RECEIPT, &points)
}

#[cfg(test)]
impl<C: Curve> Resharing<C> {
    /// A dealer's part of a new key, chosen and not drawn.
    pub(crate) fn deal_value(&self, dealer: u8, value: &C::Scalar) -> Result<Dealing<C>, Error> {
        self.seat(self.group()?, dealer)?.deal(Some(value), &mut rand::rng())
    }
}
