//! What a key may do.

use crate::books::{self, ROLES};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{
    Owner,
    trie::{Key, Overlay},
};
use serde::{Deserialize, Serialize, de::IntoDeserializer};

/// Which delegations a registrar's key may change, and how. No role changes a locked one.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// Its own.
    #[default]
    Registrar,
    /// All, and it may transfer them.
    Backend,
    /// The DS records of all, and nothing else.
    DsOnly,
}

impl Role {
    pub(crate) fn of<'a>(books: impl Fn(&Key) -> Option<&'a [u8]>, owner: Owner) -> Self {
        books(&books::owner_key(ROLES, owner)).map(books::decode).unwrap_or_default()
    }

    pub(crate) fn write(self, books: &mut Overlay, owner: Owner) {
        let entry = (self != Self::default()).then(|| books::encode(&self));
        books.put(books::owner_key(ROLES, owner), entry);
    }
}

/// As in JSON.
impl std::fmt::Display for Role {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        Serialize::serialize(self, f)
    }
}

impl std::str::FromStr for Role {
    type Err = serde::de::value::Error;

    fn from_str(word: &str) -> Result<Self, Self::Err> {
        Deserialize::deserialize(word.into_deserializer())
    }
}
