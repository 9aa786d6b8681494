//! What the operators have ordered for the registrars' keys, as a backup holds it and a genesis restores it.

use super::{DeletionLimit, RedirectionLimit, Role};
use crate::{Account, Progress, Quota, Registrar, books};
use borsh::{BorshDeserialize, BorshSerialize, io};
use bytes::Bytes;
use septet_zone::{
    Owner,
    proof::ProvenLeaf,
    trie::{Changes, Excerpt, Hash, Key, Prefix, Trie},
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The kinds of entries that hold rights, besides the accounts.
const KINDS: [Key; 4] =
    [books::ROLES, books::QUOTAS, books::BRAKE_LIMITS, books::REDIRECTION_LIMITS];

/// The rights of all keys, where they differ from those in a new cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, BorshSerialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rights {
    /// For each key that has none of its own.
    pub default_limits: Limits,
    /// By the names of the registrars.
    pub keys: BTreeMap<String, KeyRights>,
    /// Only in a genesis: the keys that were replaced before it. See [`Account::earlier_keys`].
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub revoked: Vec<Registrar>,
    /// Only in a genesis: by the names of the registrars whose keys may have signed updates that are in
    /// the backup, its Unix time.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub backup_dates: BTreeMap<String, u32>,
}

/// Those of one key.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, BorshSerialize)]
#[serde(default, deny_unknown_fields)]
pub struct KeyRights {
    /// Which delegations it may change.
    pub role: Role,
    /// See [`Account::suspended`].
    pub suspended: bool,
    /// Its own limits.
    pub limits: Limits,
}

/// Each limit that has been set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, BorshSerialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// On what it leaves in the state.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub quota: Option<Quota>,
    /// That of the brake.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deletions: Option<DeletionLimit>,
    /// That on redirections.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub redirections: Option<RedirectionLimit>,
}

impl Limits {
    fn read<'a>(books: impl Fn(&Key) -> Option<&'a [u8]>, owner: Owner) -> Self {
        let entry = |kind| books(&books::owner_key(kind, owner));
        Self {
            quota: entry(books::QUOTAS).map(books::decode),
            deletions: entry(books::BRAKE_LIMITS).map(books::decode),
            redirections: entry(books::REDIRECTION_LIMITS).map(books::decode),
        }
    }

    fn write(&self, entries: &mut Changes, owner: Owner) {
        put(entries, books::QUOTAS, owner, self.quota.as_ref().map(books::encode));
        put(entries, books::BRAKE_LIMITS, owner, self.deletions.as_ref().map(books::encode));
        put(
            entries,
            books::REDIRECTION_LIMITS,
            owner,
            self.redirections.as_ref().map(books::encode),
        );
    }
}

fn put(entries: &mut Changes, kind: Key, owner: Owner, value: Option<Bytes>) {
    entries.extend(value.map(|it| (books::owner_key(kind, owner), Some(it))));
}

impl Rights {
    /// Whether they are those of a new cluster.
    pub fn are_default(&self) -> bool {
        *self == Self::default()
    }

    /// The last inception with which an update of the registrar `name` can be in the backup. Rule: no such
    /// update is executed, since no backup has the outcomes by which to tell that it has been.
    pub fn used_until_s(&self, name: &str) -> Option<u32> {
        let skew_s = (crate::MAX_CLOCK_SKEW_MS / 1000) as u32;
        self.backup_dates.get(name).map(|it| it.saturating_add(skew_s))
    }

    /// Adds them to the first `entries` of a cluster with these `registrars`, but for the suspensions.
    pub(crate) fn write(&self, entries: &mut Changes, registrars: &[Registrar]) {
        self.default_limits.write(entries, Owner::REGISTRY);
        for (registrar, owner) in registrars.iter().zip((1..).map(Owner)) {
            let Some(KeyRights { role, limits, .. }) = self.keys.get(&registrar.name) else {
                continue;
            };
            let role = (*role != Role::default()).then(|| books::encode(role));
            put(entries, books::ROLES, owner, role);
            limits.write(entries, owner);
        }
    }

    /// Ends the encoding of a genesis. The label tells it from the other optional fields.
    pub(crate) fn write_last(&self, writer: &mut impl io::Write) -> io::Result<()> {
        match self.are_default() {
            true => Ok(()),
            false => BorshSerialize::serialize(&(*b"septet 1 rights", self), writer),
        }
    }
}

/// All entries of the books that hold rights, besides the accounts. It ends with the log's progress.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct RightsProof([Excerpt; KINDS.len()], Option<ProvenLeaf>);

impl RightsProof {
    /// That for these `books`.
    pub fn of(books: &Trie) -> Self {
        Self(
            KINDS.map(|kind| Excerpt::of(books, Prefix::new(&kind, 8))),
            ProvenLeaf::of(books, &books::PROGRESS),
        )
    }

    /// The [date](Progress::latest_date_s) by which the books that have this root judge updates, unless the proof is false.
    pub fn latest_date_s(&self, books_root: &Hash) -> Option<u64> {
        let entry = self.1.as_ref()?;
        (entry.path.root(&books::PROGRESS, &entry.value) == *books_root).then_some(())?;
        Some(borsh::from_slice::<Progress>(&entry.value).ok()?.latest_date_s())
    }

    /// The rights of `accounts` in the books that have this root, unless the proof is false.
    pub fn verify(&self, books_root: &Hash, accounts: &[Account]) -> Option<Rights> {
        let parts = self.0.iter().zip(KINDS);
        let parts = parts.map(|(it, kind)| it.verify(books_root, Prefix::new(&kind, 8)));
        let parts: Vec<Trie> = parts.collect::<Option<_>>()?;
        let books = |key: &Key| parts.iter().find_map(|part| part.get(key));
        let of_account = |it: &Account| {
            let (role, limits) = (Role::of(books, it.owner), Limits::read(books, it.owner));
            (it.registrar.name.clone(), KeyRights { role, suspended: it.suspended, limits })
        };
        let keys = accounts.iter().map(of_account).filter(|it| it.1 != KeyRights::default());
        // A cluster that began without a brake has no entry for it.
        let deletions = Some(DeletionLimit::of(books, None));
        let default_limits = Limits { deletions, ..Limits::read(books, Owner::REGISTRY) };
        Some(Rights { default_limits, keys: keys.collect(), ..Rights::default() })
    }
}
