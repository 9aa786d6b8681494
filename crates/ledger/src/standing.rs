//! What a replica tells of each key's role and brake.

use crate::{
    State, books, census,
    registry::{DeletionLimit, Role, brake},
};
use septet_zone::{Name, Owner, trie::Key};
use serde::{Deserialize, Serialize};

/// What one registrar's key may do now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// As in the owners file.
    pub registrar: String,
    /// Which delegations it may change.
    pub role: Role,
    /// The limit of its brake, unless that is off.
    pub deletions_per_hour: Option<u64>,
    /// How many more delegations it has taken out of the DNS in the last hour than it has put in.
    pub net_deletions: i64,
}

impl Standing {
    /// By how much `net_deletions` may still rise. None if there is no limit.
    pub fn deletions_left(&self) -> Option<u64> {
        Some(self.deletions_per_hour?.saturating_add_signed(self.net_deletions.saturating_neg()))
    }
}

impl State {
    /// How many delegations are in the DNS. A cluster at level 6 has no count.
    pub fn delegations(&self) -> Option<u64> {
        census::delegations(|key| self.books.get(key))
    }

    /// That of the registrar that signs as `signer`.
    pub fn standing(&self, signer: &Name) -> Option<Standing> {
        self.account(signer).map(|it| self.standing_of(it.owner, it.registrar.name))
    }

    /// The registrars that the brake has refused in the last hour, at a limit that still stands.
    pub fn braked(&self) -> Vec<Standing> {
        let owners = Vec::from_iter(self.braked_owners());
        let accounts = books::accounts(self.books.iter_from(&books::REGISTRARS));
        let braked = accounts.filter(|it| owners.contains(&it.owner)).take(owners.len());
        braked.map(|it| self.standing_of(it.owner, it.registrar.name)).collect()
    }

    /// The same, without reading any account.
    pub fn braked_owners(&self) -> impl Iterator<Item = Owner> {
        let steady_ms = self.progress.clock.steady_ms;
        books::owners_with(&self.books, books::BRAKE_REFUSALS)
            .filter(move |owner| brake::is_on(|key| self.books.get(key), *owner, steady_ms))
    }

    fn standing_of(&self, owner: Owner, registrar: String) -> Standing {
        let (books, steady_ms) = (|key: &Key| self.books.get(key), self.progress.clock.steady_ms);
        Standing {
            registrar,
            role: Role::of(books, owner),
            deletions_per_hour: DeletionLimit::of(books, Some(owner)).per_hour(books),
            net_deletions: self.usage(owner).deletions.in_last_hour(books, owner, steady_ms),
        }
    }
}
