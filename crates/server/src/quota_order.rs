//! The part of the [`Sequencer`](crate::Sequencer) that keeps order near a quota, or the brake on deletions.
//!
//! Updates that may not all fit get verdicts that depend on their order, whatever their names.
//! **Rule:** an update waits until it is known to fit beside all earlier ones, or those have their
//! outcomes. Nothing is known to fit before a site has said how much room is left.

use std::collections::{BTreeMap, BTreeSet};
use std::time::UNIX_EPOCH;

use septet_zone::Name;

use crate::sequencer::End;

/// What an update may take of a quota.
#[derive(Clone, Debug)]
pub struct Claim {
    /// Whose quota it is. All claims without a name count against one.
    pub signer: Option<Name>,
    /// What it can add at most.
    pub most_bytes: i64,
    /// The Unix time after which it cannot take effect, if that is known.
    pub expiry_s: Option<u32>,
    /// It is signed for a later time, when the room may be any. So it keeps none from others, and
    /// nor do the updates that wait for it.
    pub is_early: bool,
    /// A serial that the zone has reached, if one is known.
    pub zone_serial: Option<u32>,
}

/// An amount of each thing that is limited for a key.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Amount {
    /// Of growth, for the quota.
    pub bytes: i64,
    /// Of delegations, for the brake.
    pub deletions: i64,
}

impl Amount {
    fn is_within(self, limit: Self) -> bool {
        self.bytes <= limit.bytes && self.deletions <= limit.deletions
    }
}

impl std::ops::Add for Amount {
    type Output = Self;

    fn add(self, Self { bytes, deletions }: Self) -> Self {
        Self {
            bytes: self.bytes.saturating_add(bytes),
            deletions: self.deletions.saturating_add(deletions),
        }
    }
}

impl std::ops::AddAssign for Amount {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

/// One update, by its number in the sender's order.
pub(crate) struct Ticket {
    pub number: u64,
    /// Its expiry and a hash of its bytes, which are the same when it comes again.
    pub id: (u32, u64),
    pub most: Amount,
}

/// The claims of one sender on one quota. Sums run from its first update.
#[derive(Default)]
pub(crate) struct Account {
    claimed: Amount,
    /// Of the updates that can take no more effect.
    settled: Amount,
    /// The sum up to which claims fit, and the number of the update with which that was learned.
    limit: Option<(Amount, u64)>,
    open: BTreeSet<u64>,
    /// The open ones that wait, each with the sum up to its own claim.
    held: BTreeMap<u64, (Amount, (u32, u64), End)>,
    /// The others, each with what was settled before it was sent.
    sent: BTreeMap<u64, Amount>,
    /// The numbers and claims of those that ended without an outcome, and were sent or may come again.
    unknown: BTreeMap<(u32, u64), (u64, Amount)>,
    /// The sender may have sent more before it learned of those.
    is_remote: bool,
    /// The room is told anew with each update.
    is_at_site: bool,
}

impl Account {
    pub fn new(is_remote: bool) -> Self {
        Self { is_remote, ..Self::default() }
    }

    pub fn is_blank(&self) -> bool {
        (self.limit.is_none() || self.is_at_site) && self.open.is_empty() && self.unknown.is_empty()
    }

    /// Gives whether the update may be sent, once that is known. `left` is the room after all
    /// updates that have left with an outcome.
    pub fn enter(&mut self, ticket: &Ticket, left: Option<Amount>) -> End {
        let is_past = |s: u32| UNIX_EPOCH.elapsed().is_ok_and(|now| now.as_secs() > s.into());
        while let Some(&id) = self.unknown.keys().next().filter(|id| is_past(id.0)) {
            self.forget(id);
        }
        if let Some(left) = left {
            self.learn_room(left);
        }
        let turn = End::default();
        self.claimed += ticket.most;
        self.open.insert(ticket.number);
        self.held.insert(ticket.number, (self.claimed, ticket.id, turn.clone()));
        self.advance();
        turn
    }

    /// Takes the room after all updates that have left with an outcome, which only a site knows.
    pub fn learn_room(&mut self, left: Amount) {
        (self.limit, self.is_at_site) = (Some((self.settled + left, 0)), true);
        self.advance();
    }

    /// Takes the room that a site with a lease has told with the outcome of this update. It follows
    /// all that was settled before the update was sent.
    pub fn hear(&mut self, ticket: &Ticket, left: Amount) {
        let is_news = self.limit.is_none_or(|(_, number)| number < ticket.number)
            && !self.unknown.contains_key(&ticket.id);
        if let Some(settled) = self.sent.get(&ticket.number).filter(|_| is_news) {
            self.limit = Some((*settled + left, ticket.number));
        }
    }

    /// Only the first call for an update counts.
    pub fn leave(&mut self, &Ticket { number, id, most }: &Ticket, has_outcome: bool) {
        if !self.open.remove(&number) {
            return;
        }
        let was_sent = self.sent.remove(&number).is_some();
        if has_outcome {
            self.forget(id);
        } else {
            let behind = self.held.split_off(&number);
            behind.into_values().for_each(|(.., turn)| drop(turn.set(false)));
        }
        if (was_sent || self.is_remote) && !has_outcome && !self.unknown.contains_key(&id) {
            self.unknown.insert(id, (number, most));
        } else {
            self.settled += most;
        }
        self.advance();
    }

    /// For an update that may have ended without an outcome, and can now take no more effect.
    pub fn forget(&mut self, id: (u32, u64)) {
        self.settled += self.unknown.remove(&id).unwrap_or_default().1;
    }

    fn advance(&mut self) {
        while let Some(next) = self.held.first_entry() {
            let (number, &(sum, id, _)) = (*next.key(), next.get());
            let fits = self.limit.is_some_and(|(limit, _)| sum.is_within(limit));
            if !fits && self.open.first() != Some(&number) {
                return;
            }
            let first_number = self.unknown.get(&id).map_or(number, |it| it.0);
            let passes_one = || self.unknown.values().any(|it| it.0 < first_number);
            let may_go = fits || !(self.is_remote && passes_one());
            let _ = next.remove().2.set(may_go);
            if may_go {
                self.sent.insert(number, self.settled);
            }
        }
    }
}
