//! What each registrar may leave in the state, and what it has left there.
//!
//! Rule: a limit that depends on the state is for one registrar and applies at execution. So it
//! never spoils a block, and never touches another registrar's updates.
//!
//! The one exception is the pool. A default quota that suits a large registrar, given to hundreds, is
//! more than a site's memory. So those who have the default also share [`POOL_QUOTAS`] of them. While
//! that is used up, each still has its equal share of it, which no other can take. Others have brought
//! that about, so an update for which the pool has no room is never refused: it gets no outcome.

use crate::{
    Account, Level, State,
    books::{self, BRAKE_LOGS, POOL, POOL_MEMBERS, QUOTAS, REGISTRARS, USAGE},
    legacy,
    registry::{brake::Tallies, redirections::Gauge},
    update::limits::{REWRITE_BURST_BYTES, REWRITE_BYTES_PER_MS},
    update::{Growth, Refusal, Reserve},
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_zone::{
    Owner,
    trie::{Key, Overlay},
};
use serde::{Deserialize, Serialize};

/// The size of the pool, in default quotas. So no three registrars can use it up.
const POOL_QUOTAS: i64 = 4;
/// No share is smaller than it would be among so many.
const MAX_COUNTED_MEMBERS: i64 = 512;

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
    /// Over a million more delegations, and 13,000 updates a second that are signed for five minutes.
    pub const DEFAULT: Self = Self { growth_mib: 512, outcomes: 4_000_000 };

    /// Writes [`Self::DEFAULT`], unless the operators have set another.
    pub(crate) fn write_default(books: &mut Overlay) {
        if books.get(&books::owner_key(QUOTAS, Owner::REGISTRY)).is_none() {
            Self::DEFAULT.write(books, None);
        }
    }

    pub(crate) fn of<'a>(books: impl Fn(&Key) -> Option<&'a [u8]>, owner: Owner) -> Self {
        let set_for = |owner| books(&books::owner_key(QUOTAS, owner));
        set_for(owner)
            .or_else(|| set_for(Owner::REGISTRY))
            .map_or(crate::legacy::blocks::QUOTA, books::decode)
    }

    /// Sets it for `owner`, or for all that have none of their own.
    pub(crate) fn write(&self, books: &mut Overlay, owner: Option<Owner>) {
        if let Some(owner) = owner {
            // It leaves the pool.
            let (budget, mut pool) =
                (Budget::of(|key| books.get(key), owner), Pool::of(|key| books.get(key)));
            pool.book(&budget, Usage::default());
            pool.write(books);
        }
        let key = books::owner_key(QUOTAS, owner.unwrap_or(Owner::REGISTRY));
        books.put(key, Some(books::encode(self)));
    }
}

/// Bytes of growth, and outcomes.
type Amounts = [i64; 2];

/// What all registrars with the default quota have used.
#[derive(PartialEq)]
pub(crate) struct Pool {
    used: Amounts,
    members: i64,
}

impl Pool {
    pub fn of<'a>(books: impl Fn(&Key) -> Option<&'a [u8]>) -> Self {
        let members = books(&POOL_MEMBERS).map_or(MAX_COUNTED_MEMBERS, books::decode);
        let used = books(&POOL).map(books::decode).unwrap_or_default();
        Self { used, members: members.clamp(1, MAX_COUNTED_MEMBERS) }
    }

    /// Call it when registrars have been added, or given a quota of their own.
    pub fn count_members(books: &mut Overlay, level: Level) {
        if !legacy::work::has_no_shares_of_pool(level) {
            let has_default = |it: &Account| !books.contains(&books::owner_key(QUOTAS, it.owner));
            let count = books::accounts(books.iter_from(&REGISTRARS)).filter(has_default).count();
            books.put(POOL_MEMBERS, Some(books::encode(&(count as i64))));
        }
    }

    /// Counts `usage` in place of `budget`'s, if that registrar has a part in the pool.
    fn book(&mut self, budget: &Budget, usage: Usage) {
        if budget.is_pooled {
            let (before, after) = (budget.usage.amounts(), usage.amounts());
            self.used = std::array::from_fn(|k| self.used[k] + after[k] - before[k]);
        }
    }

    pub fn write(&self, books: &mut Overlay) {
        if *self != Self::of(|key| books.get(key)) {
            books.put(POOL, Some(books::encode(&self.used)));
        }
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
    /// It is encoded last, and takes the rest of the input.
    pub(crate) tallies: Tallies,
}

impl Usage {
    fn of<'a>(books: impl Fn(&Key) -> Option<&'a [u8]>, owner: Owner) -> Self {
        books(&books::owner_key(USAGE, owner)).map(books::decode).unwrap_or_default()
    }

    /// Rule: the leaves of glue give back no more than they have taken, since those from an import, or
    /// from before level 10, have taken nothing.
    pub(crate) fn grow(&mut self, growth: Growth) {
        let glue_bytes = growth.glue_bytes.max(-self.tallies.glue_bytes);
        self.tallies.glue_bytes += glue_bytes;
        self.growth_bytes += glue_bytes + growth.other_bytes;
    }

    fn amounts(&self) -> Amounts {
        [self.growth_bytes, self.outcomes.into()]
    }

    pub(crate) fn change(books: &mut Overlay, owner: Owner, change: impl FnOnce(&mut Self)) {
        let (mut budget, mut pool) =
            (Budget::of(|key| books.get(key), owner), Pool::of(|key| books.get(key)));
        budget.change(&mut pool, change);
        budget.write(books);
        pool.write(books);
    }
}

/// One registrar's quota and usage, decoded, so that a block can run many updates against them.
pub(crate) struct Budget {
    owner: Owner,
    quota: Quota,
    /// It has the default quota.
    is_pooled: bool,
    usage: Usage,
    /// As the books have it.
    written: Usage,
    /// It is read for the first update that redirects a name.
    gauge: Option<Gauge>,
}

impl Budget {
    pub fn of<'a>(books: impl Fn(&Key) -> Option<&'a [u8]> + Copy, owner: Owner) -> Self {
        let own = books(&books::owner_key(QUOTAS, owner)).map(books::decode);
        let is_pooled = owner != Owner::REGISTRY && own.is_none();
        let quota = own.unwrap_or_else(|| Quota::of(books, Owner::REGISTRY));
        let usage = Usage::of(books, owner);
        Self { owner, quota, is_pooled, usage, written: usage, gauge: None }
    }

    pub fn change(&mut self, pool: &mut Pool, change: impl FnOnce(&mut Usage)) {
        let mut usage = self.usage;
        change(&mut usage);
        pool.book(self, usage);
        self.usage = usage;
    }

    pub fn write(self, books: &mut Overlay) {
        if self.usage != self.written {
            books.put(books::owner_key(USAGE, self.owner), Some(books::encode(&self.usage)));
        }
    }

    /// How much more the registrar may leave in the state.
    fn left(&self, pool: &Pool) -> Amounts {
        let quota = [i64::from(self.quota.growth_mib) << 20, self.quota.outcomes.into()];
        let used = self.usage.amounts();
        std::array::from_fn(|k| {
            let all = POOL_QUOTAS * quota[k];
            let in_pool = if self.is_pooled { all - pool.used[k] } else { i64::MAX };
            (quota[k] - used[k]).min(in_pool.max(all / pool.members - used[k]))
        })
    }

    /// Whether the pool leaves the registrar less growth than its own quota does.
    pub fn is_held_by(&self, pool: &Pool) -> bool {
        self.left(pool)[0] < (i64::from(self.quota.growth_mib) << 20) - self.usage.growth_bytes
    }

    /// Whether less than half of the quota of outcomes is left.
    pub fn is_short_of_outcomes(&self, pool: &Pool) -> bool {
        2 * self.left(pool)[1] <= self.quota.outcomes.into()
    }

    /// `account` is the registrar's.
    pub fn barred(&self, pool: &Pool, account: &Account) -> Option<Barred> {
        match account.suspended {
            true => Some(Barred::Suspended),
            false if self.left(pool)[1] > 0 => None,
            false if self.usage.outcomes < self.quota.outcomes => Some(Barred::PoolUsedUp),
            false => Some(Barred::TooManyOutcomes),
        }
    }

    /// Whether the token bucket for large delegations is empty. The registrar's updates then get no
    /// outcome, and are proposed again. So no backlog, and no leader's way of bundling one, brings
    /// about a refusal.
    pub fn must_wait(&self, steady_ms: u64) -> bool {
        let owed_ms = self.usage.rewrites_paid_ms.saturating_sub(steady_ms);
        owed_ms * REWRITE_BYTES_PER_MS >= REWRITE_BURST_BYTES
    }

    /// Takes from that bucket.
    pub fn pay_for_rewriting(&mut self, steady_ms: u64, bytes: u64) {
        let paid_ms = &mut self.usage.rewrites_paid_ms;
        *paid_ms = steady_ms.max(*paid_ms) + bytes.div_ceil(REWRITE_BYTES_PER_MS);
    }

    /// Counts an update against the brake and the limit on redirections, unless one of them refuses it,
    /// or would be left with less than its `reserve`.
    pub fn admit(
        &mut self,
        books: &mut Overlay,
        steady_ms: u64,
        net_deletions: i64,
        redirections: i64,
        reserve: Option<Reserve>,
    ) -> Result<(), Refusal> {
        let Self { owner, usage: Usage { tallies, .. }, gauge, .. } = self;
        let read = || Gauge::read(books, &tallies.redirections, *owner, steady_ms);
        let mut gauge = (redirections > 0).then(|| gauge.get_or_insert_with(read));
        if let Some(reserve) = reserve {
            let at_brake = || deletions_left(|key| books.get(key), (*owner, tallies), steady_ms);
            let fits_gauge = |wanted| gauge.as_ref().is_none_or(|it| it.has_room_for(wanted));
            Refusal::OutOfTurn.unless(
                !Reserve::is_needed(net_deletions, reserve.deletions, |it| it <= at_brake())
                    && !Reserve::is_needed(redirections, reserve.redirections, fits_gauge),
            )?;
        }
        let is_refused = gauge.as_mut().is_some_and(|it| it.refuses(books, redirections));
        Refusal::TooManyRedirections.unless(!is_refused)?;
        Refusal::Braked.unless(tallies.deletions.admit(books, *owner, steady_ms, net_deletions))?;
        if let Some(gauge) = gauge {
            gauge.count(books, &mut tallies.redirections, redirections);
        }
        Ok(())
    }

    /// What `growth` would take of the quota.
    pub fn charge_for(&self, growth: Growth) -> i64 {
        let mut after = self.usage;
        after.grow(growth);
        after.growth_bytes - self.usage.growth_bytes
    }

    /// An update that adds nothing is never refused for the quota.
    pub fn has_room_for(&self, pool: &Pool, growth_bytes: i64) -> bool {
        growth_bytes <= self.left(pool)[0].max(0)
    }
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
    #[error(
        "the pool behind the default quotas is used up: ask the registry for a quota of your own"
    )]
    PoolUsedUp,
}

fn room_bytes<'a>(books: impl Fn(&Key) -> Option<&'a [u8]> + Copy, owner: Owner) -> i64 {
    (i64::from(Quota::of(books, owner).growth_mib) << 20) - Usage::of(books, owner).growth_bytes
}

fn deletions_left<'a>(
    books: impl Fn(&Key) -> Option<&'a [u8]> + Copy,
    (owner, tallies): (Owner, &Tallies),
    steady_ms: u64,
) -> i64 {
    let used = || tallies.deletions.in_last_hour(books, (BRAKE_LOGS, owner), steady_ms);
    let limit = crate::DeletionLimit::of(books, Some(owner)).per_hour(books);
    limit.map_or(i64::MAX, |limit| (limit as i64 - used()).max(0))
}

/// The room in each quota after a block, whose version may not be signed yet, and its steady time.
pub struct Rooms(pub(crate) Overlay, pub(crate) u64);

impl Rooms {
    /// See [`State::deletions_left`].
    pub fn deletions(&self, owner: Owner) -> i64 {
        let books = |key: &Key| self.0.get(key);
        deletions_left(books, (owner, &Usage::of(books, owner).tallies), self.1)
    }

    /// See [`State::room_bytes`].
    pub fn bytes(&self, owner: Owner) -> i64 {
        room_bytes(|key| self.0.get(key), owner)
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

    /// By how much the delegations of `owner` may still grow, whatever the pool leaves.
    pub fn room_bytes(&self, owner: Owner) -> i64 {
        room_bytes(|key| self.books.get(key), owner)
    }

    /// How many more delegations the brake lets the key of `owner` take out of the DNS.
    pub fn deletions_left(&self, owner: Owner) -> i64 {
        let (tallies, steady_ms) = (self.usage(owner).tallies, self.progress.clock.steady_ms);
        deletions_left(|key| self.books.get(key), (owner, &tallies), steady_ms)
    }

    /// Why the updates of `account` are not executed for now, if they are not.
    pub fn barred(&self, account: &Account) -> Option<Barred> {
        let books = |key: &Key| self.books.get(key);
        Budget::of(books, account.owner).barred(&Pool::of(books), account)
    }
}
