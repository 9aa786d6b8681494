//! What each registrar may leave in the state, and what it has left there.
//!
//! Rule: a limit that depends on the state is for one registrar and applies at execution. So it
//! never spoils a block, and never touches another registrar's updates.

use crate::{
    Account, State,
    books::{self, QUOTAS, USAGE},
    update::{
        Allowance,
        limits::{REWRITE_BURST_BYTES, REWRITE_BYTES_PER_MS},
    },
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{
    Owner,
    trie::{Key, Overlay},
};
use serde::{Deserialize, Serialize};

/// The limits of one registrar. Operators set them for one registrar, or for all that have none.
#[derive(
    Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Quota {
    /// By how many MiB its delegations may outgrow those that it had when the zone was imported.
    pub growth_mib: u32,
    /// How many of its outcomes are remembered at once.
    pub outcomes: u32,
}

impl Quota {
    /// Over a million more delegations, and 6,000 updates a second that are signed for five minutes.
    pub const DEFAULT: Self = Self { growth_mib: 512, outcomes: 2_000_000 };

    fn of<'a>(books: impl Fn(&Key) -> Option<&'a [u8]>, owner: Owner) -> Self {
        let set_for = |owner| books(&books::owner_key(QUOTAS, owner));
        set_for(owner).or_else(|| set_for(Owner::REGISTRY)).map_or(Self::DEFAULT, books::decode)
    }

    /// Sets it for `owner`, or for all that have none of their own.
    pub(crate) fn write(&self, books: &mut Overlay, owner: Option<Owner>) {
        let key = books::owner_key(QUOTAS, owner.unwrap_or(Owner::REGISTRY));
        books.put(key, Some(books::encode(self)));
    }
}

/// What one registrar has used.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    /// How far its delegations have outgrown those that it had when the zone was imported.
    pub growth_bytes: i64,
    /// How many of its outcomes are remembered.
    pub outcomes: u32,
    /// The steady time by which its rate has covered what it has read and written of large
    /// delegations.
    rewrites_paid_ms: u64,
}

impl Usage {
    fn of<'a>(books: impl Fn(&Key) -> Option<&'a [u8]>, owner: Owner) -> Self {
        books(&books::owner_key(USAGE, owner)).map(books::decode).unwrap_or_default()
    }

    pub(crate) fn change<R>(
        books: &mut Overlay,
        owner: Owner,
        change: impl FnOnce(&mut Self) -> R,
    ) -> R {
        let mut usage = Self::of(|key| books.get(key), owner);
        let result = change(&mut usage);
        books.put(books::owner_key(USAGE, owner), Some(books::encode(&usage)));
        result
    }
}

/// Whether the token bucket of `owner` for large delegations is empty. Its updates then get no
/// outcome, and are proposed again. So no backlog, and no leader's way of bundling one, brings
/// about a refusal.
pub(crate) fn must_wait(books: &Overlay, owner: Owner, steady_ms: u64) -> bool {
    let owed_ms = Usage::of(|key| books.get(key), owner).rewrites_paid_ms.saturating_sub(steady_ms);
    owed_ms * REWRITE_BYTES_PER_MS >= REWRITE_BURST_BYTES
}

/// Runs one update of `owner` within what is left to it, and books what the update took.
pub(crate) fn spend<R>(
    books: &mut Overlay,
    owner: Owner,
    steady_ms: u64,
    update: impl FnOnce(&mut Overlay, &mut Allowance) -> R,
) -> R {
    let get = |key: &Key| books.get(key);
    let (quota, usage) = (Quota::of(get, owner), Usage::of(get, owner));
    let before = Allowance {
        growth_bytes: (i64::from(quota.growth_mib) << 20) - usage.growth_bytes,
        rewrite_bytes: REWRITE_BURST_BYTES as i64,
    };
    let mut left = before;
    let result = update(books, &mut left);
    let rewritten_bytes = (before.rewrite_bytes - left.rewrite_bytes.max(0)) as u64;
    Usage::change(books, owner, |usage| {
        usage.growth_bytes += before.growth_bytes - left.growth_bytes;
        usage.rewrites_paid_ms =
            usage.rewrites_paid_ms.max(steady_ms) + rewritten_bytes.div_ceil(REWRITE_BYTES_PER_MS);
    });
    result
}

/// Why the log gives a registrar's updates no outcome for now. Remembering a refusal would itself
/// cost what the registrar may not have, so this is never final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message says what it means")]
pub enum Barred {
    #[error("the registry's operators have suspended this registrar")]
    Suspended,
    #[error("this registrar's quota of remembered outcomes is full: sign for a shorter time")]
    TooManyOutcomes,
}

pub(crate) fn barred<'a>(
    books: impl Fn(&Key) -> Option<&'a [u8]> + Copy,
    account: &Account,
) -> Option<Barred> {
    let is_full =
        || Usage::of(books, account.owner).outcomes >= Quota::of(books, account.owner).outcomes;
    match account.suspended {
        true => Some(Barred::Suspended),
        false => is_full().then_some(Barred::TooManyOutcomes),
    }
}

impl State {
    /// What `owner` has used.
    pub fn usage(&self, owner: Owner) -> Usage {
        Usage::of(|key| self.books.get(key), owner)
    }

    /// What `owner` may use.
    pub fn quota(&self, owner: Owner) -> Quota {
        Quota::of(|key| self.books.get(key), owner)
    }

    /// Why the updates of `account` are not executed for now, if they are not.
    pub fn barred(&self, account: &Account) -> Option<Barred> {
        barred(|key| self.books.get(key), account)
    }
}
