//! What an order can do to a list of names.

use crate::books;
use borsh::{BorshDeserialize, BorshSerialize};
use domain::base::ToName;
use septet_zone::Name;
use serde::{Deserialize, Serialize};

/// What is done to each name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Verb {
    /// Takes it out of the DNS.
    Hold,
    /// Lifts all its holds.
    Release,
    /// Lifts the operators' hold, and leaves any other.
    ReleaseOwn,
    /// Lets no update change it.
    Lock,
    /// Ends a lock.
    Unlock,
    /// Lets no update create it.
    Reserve,
    /// Ends a reservation.
    Unreserve,
    /// Gives it to another owner.
    Move {
        /// A registrar, or with none the registry.
        to: Option<String>,
    },
    /// Takes it from its owner, if it has no records.
    Disown,
}

impl Verb {
    /// The most names in one order, as in one update. A longer list takes several orders.
    pub const MAX_NAMES: usize = 256;

    /// Reads one of an order's names, in lower case even where an escape spells a capital.
    pub fn name(text: &str, origin: &Name) -> Result<Name, NameObjection> {
        let name = books::parse_name(text).filter(|it| it.ends_with(origin) && it != origin);
        name.map(|it| it.to_canonical_name()).ok_or(NameObjection::Invalid)
    }
}

/// Why an order cannot be carried out for one name. The order is part of the replicated state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each variant's message says what it means")]
pub enum NameObjection {
    #[error("it is no name below the zone's apex")]
    Invalid,
    #[error("there is no delegation at that very name")]
    NoSuchDelegation,
    #[error("it has other records than addresses, or names below it are taken")]
    NotDelegable,
    #[error("it still has records or glue, or has no owner")]
    NotUndelegated,
    #[error("it lies inside a name that is registered")]
    InsideAnother,
    #[error("one of the zone's own name servers lies in it")]
    CoversNameServer,
    #[error("it and the names before it have too much glue for one order: split the list here")]
    TooMuchGlue,
}
