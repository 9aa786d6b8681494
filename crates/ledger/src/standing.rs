//! What a replica tells of each key's role and brake.

use crate::{
    State, books, census,
    registry::{
        DeletionLimit, RedirectionLimit, Role,
        brake::{self, Tallies},
        redirections,
    },
};
use septet_zone::{Name, Owner, trie::Key};
use serde::{Deserialize, Serialize};

/// What one registrar's key may do now.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// As in the owners file.
    pub registrar: String,
    /// Which delegations it may change.
    pub role: Role,
    /// The limit of its brake, unless that is off.
    pub deletions_per_hour: Option<u64>,
    /// How many more delegations it has taken out of the DNS in the last hour than it has put in.
    pub net_deletions: i64,
    /// The limit beyond which its redirections are refused, if the operators have set one.
    #[serde(default)]
    pub redirections_per_hour: Option<u64>,
    /// How many names it has redirected, deleted or left without their DS records in the last hour.
    #[serde(default)]
    pub redirections: u64,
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
        self.standings_of(&Vec::from_iter(self.braked_owners()))
    }

    /// The same, without reading any account.
    pub fn braked_owners(&self) -> impl Iterator<Item = Owner> {
        let steady_ms = self.progress.clock.steady_ms;
        books::owners_with(&self.books, books::BRAKE_REFUSALS)
            .filter(move |owner| brake::is_on(|key| self.books.get(key), *owner, steady_ms))
    }

    /// The registrars that have made a mass change in the last hour, or were refused one, at a limit
    /// that still stands.
    pub fn mass_changers(&self) -> Vec<Standing> {
        self.standings_of(&Vec::from_iter(self.mass_changing_owners()))
    }

    /// The same, without reading any account.
    pub fn mass_changing_owners(&self) -> impl Iterator<Item = Owner> {
        let steady_ms = self.progress.clock.steady_ms;
        books::owners_with(&self.books, books::REDIRECTION_ALARMS).filter(move |owner| {
            redirections::has_alarm(|key| self.books.get(key), *owner, steady_ms)
        })
    }

    fn standings_of(&self, owners: &[Owner]) -> Vec<Standing> {
        let accounts = books::accounts(self.books.iter_from(&books::REGISTRARS));
        let wanted = accounts.filter(|it| owners.contains(&it.owner)).take(owners.len());
        wanted.map(|it| self.standing_of(it.owner, it.registrar.name)).collect()
    }

    fn standing_of(&self, owner: Owner, registrar: String) -> Standing {
        let (books, steady_ms) = (|key: &Key| self.books.get(key), self.progress.clock.steady_ms);
        let Tallies { deletions, redirections, .. } = self.usage(owner).tallies;
        Standing {
            registrar,
            role: Role::of(books, owner),
            deletions_per_hour: DeletionLimit::of(books, Some(owner)).per_hour(books),
            net_deletions: deletions.in_last_hour(books, (books::BRAKE_LOGS, owner), steady_ms),
            redirections_per_hour: RedirectionLimit::of(books, owner).per_hour(),
            redirections: redirections.in_last_hour(
                books,
                (books::REDIRECTION_LOGS, owner),
                steady_ms,
            ) as u64,
        }
    }
}
