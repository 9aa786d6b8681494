//! A key whose curve is known only at run time. Each method is that of the [`generic`] type.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rand_core::CryptoRng;
use zeroize::Zeroizing;

use crate::generic::{self, Curve, Summands};
use crate::{Committed, Ed25519, Error, Flaw, OneTimeSecret, Packet, Round, p256::P256};

/// One thing or another, by the curve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum ByCurve<E, P> {
    Ed25519(E),
    P256(P),
}

/// [`generic::Resharing`] on either curve.
pub type Resharing = ByCurve<generic::Resharing<Ed25519>, generic::Resharing<P256>>;
/// [`generic::Dealing`] on either curve.
pub type Dealing = ByCurve<Arc<generic::Dealing<Ed25519>>, Arc<generic::Dealing<P256>>>;
/// [`generic::Sharing`] on either curve.
pub type Sharing = ByCurve<generic::Sharing<Ed25519>, generic::Sharing<P256>>;
/// [`generic::Share`] on either curve.
pub type Share = ByCurve<Arc<generic::Share<Ed25519>>, Arc<generic::Share<P256>>>;
/// [`generic::Batch`] on either curve.
pub type Batch = ByCurve<generic::Batch<Ed25519>, generic::Batch<P256>>;

/// Evaluates `$body` for whichever curve `$value` has. There `Same` is that curve's variant.
macro_rules! on_its_curve {
    ($value:expr, $inner:pat => $body:expr) => {
        match $value {
            ByCurve::Ed25519($inner) => {
                #[allow(unused_imports)]
                use ByCurve::Ed25519 as Same;
                $body
            }
            ByCurve::P256($inner) => {
                #[allow(unused_imports)]
                use ByCurve::P256 as Same;
                $body
            }
        }
    };
}

/// What is in a dealing, if it is on the curve that `Same` names.
macro_rules! on_the_same_curve {
    ($dealer:expr, $dealing:expr) => {
        match $dealing {
            Same(dealing) => Ok(&**dealing),
            _ => Err(Error::BadDealing { dealer: $dealer, flaw: Flaw::Shape }),
        }
    };
    ($dealings:expr) => {
        $dealings
            .iter()
            .map(|(dealer, dealing)| Ok((*dealer, on_the_same_curve!(*dealer, dealing)?.clone())))
            .collect::<Result<Vec<_>, Error>>()
    };
}

#[allow(missing_docs)]
impl Resharing {
    pub fn deal(
        &self,
        dealer: u8,
        share: Option<&Share>,
        rng: &mut impl CryptoRng,
    ) -> Result<Dealing, Error> {
        on_its_curve!(self, resharing => {
            let share = match share {
                None => None,
                Some(Same(share)) => Some(&**share),
                Some(_) => return Err(Error::WrongShare(dealer)),
            };
            Ok(Same(resharing.deal(dealer, share, rng)?.into()))
        })
    }

    pub fn admit(&self, dealer: u8, dealing: &Dealing) -> Result<(), Error> {
        on_its_curve!(self, it => it.admit(dealer, on_the_same_curve!(dealer, dealing)?))
    }

    pub fn check(
        &self,
        dealer: u8,
        dealing: &Dealing,
        me: u8,
        secret: &OneTimeSecret,
    ) -> Result<(), Error> {
        on_its_curve!(self, resharing => {
            resharing.check(dealer, on_the_same_curve!(dealer, dealing)?, me, secret)
        })
    }

    pub fn combine(&self, dealings: &[(u8, Dealing)]) -> Result<Sharing, Error> {
        on_its_curve!(self, it => it.combine(&on_the_same_curve!(dealings)?).map(Same))
    }

    /// Gives the summands as they are stored. They have one length on either curve.
    pub fn receive(
        &self,
        dealings: &[(u8, Dealing)],
        me: u8,
        secret: &OneTimeSecret,
    ) -> Result<Zeroizing<Vec<u8>>, Error> {
        on_its_curve!(self, resharing => {
            Ok(resharing.receive(&on_the_same_curve!(dealings)?, me, secret)?.to_bytes())
        })
    }
}

#[allow(missing_docs)]
impl Sharing {
    /// The resharing that refreshes it as key number `key`, beside `first`.
    pub fn refresh_beside(&self, first: &generic::Resharing<impl Curve>, key: u32) -> Resharing {
        on_its_curve!(self, sharing => Same(first.for_key(key, Some(sharing.clone()))))
    }

    pub fn public_key(&self) -> ByCurve<[u8; 32], [u8; 64]> {
        on_its_curve!(self, sharing => Same(sharing.public_key()))
    }
}

#[allow(missing_docs)]
impl Share {
    pub fn load(sharing: &Sharing, site: u8, summands: &[u8]) -> Result<Self, Error> {
        on_its_curve!(sharing, sharing => {
            Ok(Same(generic::Share::load(sharing, site, &Summands::from_bytes(summands)?)?.into()))
        })
    }

    /// That of the resharing which made it.
    pub fn number(&self) -> u64 {
        on_its_curve!(self, share => share.sharing().number())
    }

    /// See [`Curve::WORDS`].
    pub fn words(&self) -> usize {
        if matches!(self, Self::P256(_)) { P256::WORDS } else { Ed25519::WORDS }
    }

    /// As [`Packet::new`].
    pub fn packet(
        &self,
        messages: &[Vec<u8>],
        round: Round,
        row: Vec<[u8; 32]>,
        to: u8,
    ) -> Option<Packet> {
        on_its_curve!(self, share => Packet::new(share, messages, round, row, to))
    }
}

#[allow(missing_docs)]
impl Batch {
    pub fn start(share: Arc<Share>, messages: Vec<Vec<u8>>, rng: &mut impl CryptoRng) -> Self {
        on_its_curve!(&*share, share => Same(generic::Batch::start(share.clone(), messages, rng)))
    }

    pub fn suspect(&mut self, sites: impl IntoIterator<Item = u8>) {
        on_its_curve!(self, batch => batch.suspect(sites));
    }

    pub fn commit(&mut self, committed: Committed) {
        on_its_curve!(self, batch => batch.commit(committed));
    }

    pub fn receive(&mut self, from: u8, packet: Packet) {
        on_its_curve!(self, batch => batch.receive(from, packet));
    }

    pub fn lacks(&self) -> [Option<usize>; 2] {
        on_its_curve!(self, batch => batch.lacks())
    }

    pub fn packets_for(&self, to: u8) -> Vec<Packet> {
        on_its_curve!(self, batch => batch.packets_for(to))
    }

    pub fn rounds_ready(&self) -> u8 {
        on_its_curve!(self, batch => batch.rounds_ready())
    }

    pub fn signatures(&self) -> Option<&[[u8; 64]]> {
        on_its_curve!(self, batch => batch.signatures())
    }

    pub fn is_corrupted(&self) -> bool {
        on_its_curve!(self, batch => batch.is_corrupted())
    }

    pub fn liars(&self) -> Vec<u8> {
        on_its_curve!(self, batch => batch.liars())
    }
}
