//! One dealer's contribution to a resharing: how it is made, and how it is checked.

use borsh::{BorshDeserialize, BorshSerialize};
use rand_core::CryptoRng;
use zeroize::Zeroizing;

use super::{Ciphertext, OneTimeKey, OneTimeSecret};
use crate::curve::Curve;
use crate::group::Sites;
use crate::{Error, Flaw, Group, hash};

/// A secret split into one summand for each set of f sites. All of it is public, and untrusted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dealing<C: Curve> {
    /// Names the resharing and the dealer, so that a stray dealing is refused without decrypting
    /// it. Anyone can change a label: what binds a dealing is the context of its ciphertexts.
    pub label: [u8; 32],
    /// One for each set of f sites, in the order of their bit masks.
    pub pieces: Vec<Piece<C>>,
}

/// One summand of a dealing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Piece<C: Curve> {
    /// The summand times the base point.
    pub point: C::Encoded,
    /// The summand, encrypted to each of the 2f+1 sites outside the set, in order.
    pub ciphertexts: Vec<Ciphertext>,
}

impl<C: Curve> Dealing<C> {
    /// A hash of all of it.
    pub fn digest(&self) -> [u8; 32] {
        hash::public(hash::DEALING, self)
    }
}

/// One dealer's place in a resharing that has been found valid.
pub(super) struct Seat<'a, C: Curve> {
    pub group: Group,
    pub recipients: &'a [OneTimeKey],
    pub dealer: u8,
    /// Covers the dealer and all of the resharing.
    pub label: [u8; 32],
    /// `None` at key generation.
    pub share_point: Option<C::Encoded>,
}

impl<C: Curve> Seat<'_, C> {
    /// Splits `secret`, or a fresh random value. The summands do not outlive this call.
    pub fn deal(
        &self,
        secret: Option<&C::Scalar>,
        rng: &mut impl CryptoRng,
    ) -> Result<Dealing<C>, Error> {
        let mut rest =
            secret.map_or_else(|| random_scalar::<C>(rng), |secret| Zeroizing::new(*secret));
        let mut pieces = Vec::new();
        let mut coalitions = self.group.coalitions().peekable();
        while let Some(coalition) = coalitions.next() {
            let is_last = coalitions.peek().is_none();
            let summand = if is_last { Zeroizing::new(*rest) } else { random_scalar::<C>(rng) };
            *rest = *rest - *summand;
            let seal = |recipient| self.seal(&summand, coalition, recipient);
            pieces.push(Piece {
                point: C::encode(&C::mul_base(&summand)),
                ciphertexts: self.group.holders(coalition).map(seal).collect::<Result<_, _>>()?,
            });
        }
        Ok(Dealing { label: self.label, pieces })
    }

    /// The checks that need no secret. Returns the pieces' points.
    pub fn admit(&self, dealing: &Dealing<C>) -> Result<Vec<C::Point>, Error> {
        if dealing.label != self.label {
            return Err(self.blame(Flaw::Misplaced));
        }
        let holders = usize::from(self.group.quorum());
        if dealing.pieces.len() != self.group.coalitions().count()
            || dealing.pieces.iter().any(|piece| piece.ciphertexts.len() != holders)
        {
            return Err(self.blame(Flaw::Shape));
        }
        let points = dealing.pieces.iter().map(|piece| C::decode_strictly(&piece.point));
        let points: Vec<_> = points.collect::<Option<_>>().ok_or(self.blame(Flaw::Point))?;
        let sum = C::encode(&points.iter().copied().sum());
        if self.share_point.is_some_and(|share_point| share_point != sum) {
            return Err(self.blame(Flaw::Sum));
        }
        Ok(points)
    }

    /// Decrypts our copy of a summand, and checks it against its point.
    pub fn open(
        &self,
        piece: &Piece<C>,
        coalition: Sites,
        me: u8,
        secret: &OneTimeSecret,
    ) -> Result<Zeroizing<C::Scalar>, Error> {
        let mut copies = self.group.holders(coalition).zip(&piece.ciphertexts);
        let summand = copies
            .find(|(recipient, _)| *recipient == me)
            .and_then(|(_, ours)| ours.open::<C>(&self.context(coalition, me), secret))
            .ok_or(self.blame(Flaw::Undecryptable))?;
        if C::encode(&C::mul_base(&summand)) != piece.point {
            return Err(self.blame(Flaw::Summand));
        }
        Ok(summand)
    }

    /// Repeats every encryption of a summand, so that one honest holder vouches for all.
    pub fn reseal(
        &self,
        piece: &Piece<C>,
        coalition: Sites,
        summand: &C::Scalar,
    ) -> Result<(), Error> {
        for (recipient, logged) in self.group.holders(coalition).zip(&piece.ciphertexts) {
            if self.seal(summand, coalition, recipient)? != *logged {
                return Err(self.blame(Flaw::Ciphertext(recipient)));
            }
        }
        Ok(())
    }

    fn seal(
        &self,
        summand: &C::Scalar,
        coalition: Sites,
        recipient: u8,
    ) -> Result<Ciphertext, Error> {
        let key = &self.recipients[usize::from(recipient) - 1];
        Ciphertext::seal::<C>(summand, &self.context(coalition, recipient), key)
            .ok_or(Error::InvalidKey(recipient))
    }

    fn context(&self, coalition: Sites, recipient: u8) -> [u8; 32] {
        hash::public(hash::ENVELOPE, &(self.label, coalition.to_bytes(), recipient))
    }

    fn blame(&self, flaw: Flaw) -> Error {
        Error::BadDealing { dealer: self.dealer, flaw }
    }
}

fn random_scalar<C: Curve>(rng: &mut impl CryptoRng) -> Zeroizing<C::Scalar> {
    let mut wide = Zeroizing::new([0; 64]);
    rng.fill_bytes(&mut wide[..]);
    Zeroizing::new(C::reduce(&wide))
}
