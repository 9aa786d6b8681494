//! The later keys' parts of a resharing and of a key period.
//!
//! Rule: a key period begins with all its keys or none. One notice has a dealer's dealings for all
//! keys, and one acknowledgment names their joint digest.

use super::KeyNumber;
use crate::Site;
use borsh::{BorshDeserialize, BorshSerialize, io};
use septet_threshold::{Error, any, any::ByCurve};
use septet_zone::PublicKey;
use std::collections::BTreeMap;

/// A list at the end of a value in the books. An empty one takes no bytes, as at level 6.
#[derive(Clone, Debug, PartialEq)]
pub struct Trailing<T>(pub Vec<T>);

/// A later key's part of a resharing that is under way.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct OpenKey {
    /// Which key.
    pub number: KeyNumber,
    /// What its dealings are bound to.
    pub resharing: any::Resharing,
    /// Those of the dealers whose dealings for all keys have passed the public checks.
    pub dealings: BTreeMap<Site, any::Dealing>,
}

/// A later key's part of a key period.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LaterKey {
    /// Which key.
    pub number: KeyNumber,
    /// The public side of its shares.
    pub sharing: any::Sharing,
    /// The resharing that made them.
    pub resharing: any::Resharing,
    /// Those of the period's dealers.
    pub dealings: Vec<(Site, any::Dealing)>,
}

impl LaterKey {
    /// What these dealings make.
    pub(crate) fn new(
        number: KeyNumber,
        resharing: any::Resharing,
        dealings: Vec<(Site, any::Dealing)>,
    ) -> Result<Self, Error> {
        Ok(Self { number, sharing: resharing.combine(&dealings)?, resharing, dealings })
    }

    /// Its public half.
    pub fn public(&self) -> PublicKey {
        match self.sharing.public_key() {
            ByCurve::Ed25519(bytes) => PublicKey::Ed25519(bytes),
            ByCurve::P256(bytes) => PublicKey::P256(bytes),
        }
    }
}

impl<T> Default for Trailing<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> std::ops::Deref for Trailing<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<T: BorshSerialize> BorshSerialize for Trailing<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.iter().try_for_each(|entry| entry.serialize(writer))
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Trailing<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        let mut rest = &bytes[..];
        let next = || (!rest.is_empty()).then(|| T::deserialize(&mut rest));
        std::iter::from_fn(next).collect::<Result<_, _>>().map(Self)
    }
}
