//! The keys that an incarnation has for one resharing, and for the key period that it begins.
//!
//! An identity lasts for many key periods, so an attacker who moves can collect a quorum of one
//! roster's identities. Whatever must not add up over time is done with these keys instead.
//!
//! Rule: a pair serves one resharing, finished or not, since the dealings of an abandoned one are
//! public too. Each incarnation logs its next pairs in advance. One that has none left is dealt to
//! under its last: if it returned without a share as the fifth site, nothing could be signed again.

use crate::{Affairs, Member, Roster, Site};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_threshold::OneTimeKey;
use std::{collections::VecDeque, sync::Arc};

/// How many unused pairs an incarnation keeps on the log.
pub const UNUSED_PERIOD_KEYS: usize = 3;

/// The public halves of one pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeriodKeys {
    /// The X25519 key to which the resharing's summands are encrypted.
    pub one_time_key: [u8; 32],
    /// The Ed25519 key of its votes in the key period.
    pub voting_key: [u8; 32],
}

impl PeriodKeys {
    /// Whether both keys are ones that others can safely use.
    pub fn is_valid(&self) -> bool {
        crate::roster::is_signing_key(&self.voting_key) && OneTimeKey(self.one_time_key).is_valid()
    }
}

/// The pairs that one incarnation has logged. Its first pair is the one in its ticket or card.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct KeyQueue {
    /// How many pairs it has logged in all, and so the index of its next one.
    pub logged: u64,
    /// The pair with the highest index.
    pub newest: PeriodKeys,
    /// The pairs that no resharing has pinned, oldest first.
    pub unused: VecDeque<PeriodKeys>,
    /// Whether `newest` has served more than one resharing.
    pub is_reused: bool,
}

impl KeyQueue {
    fn new(first: PeriodKeys) -> Self {
        Self { logged: 1, newest: first, unused: [first].into(), is_reused: false }
    }

    /// Key generation deals to a founder's first pair however often it is tried, since the
    /// dealings of an abandoned attempt have nothing to do with the key.
    pub(crate) fn of_founder(founder: &Member) -> Self {
        Self { unused: VecDeque::new(), ..Self::new(founder.period_keys()) }
    }

    /// The index of the pair that the log wants next, if it wants one.
    pub fn wanted(&self) -> Option<u64> {
        (self.unused.len() < UNUSED_PERIOD_KEYS).then_some(self.logged)
    }

    pub(crate) fn push(&mut self, keys: PeriodKeys) {
        self.unused.push_back(keys);
        (self.logged, self.newest, self.is_reused) = (self.logged + 1, keys, false);
    }

    /// Takes the pair for a resharing that opens now.
    pub(crate) fn pin(&mut self) -> PeriodKeys {
        self.is_reused = self.unused.is_empty();
        self.unused.pop_front().unwrap_or(self.newest)
    }

    /// The pairs that a later resharing may still pin.
    fn pinnable(self) -> VecDeque<PeriodKeys> {
        if self.unused.is_empty() { [self.newest].into() } else { self.unused }
    }
}

impl Member {
    /// Its one-time key and its voting key.
    pub fn period_keys(&self) -> PeriodKeys {
        PeriodKeys { one_time_key: self.one_time_key, voting_key: self.voting_key }
    }

    /// The same incarnation with another pair.
    pub(crate) fn with(self, PeriodKeys { one_time_key, voting_key }: PeriodKeys) -> Self {
        Self { one_time_key, voting_key, ..self }
    }
}

impl Roster {
    /// What `member`, one of [`Affairs::incarnations`], has logged.
    pub fn key_queue(&self, member: &Member) -> KeyQueue {
        let logged = self.key_queues.get(&member.identity).cloned();
        logged.unwrap_or_else(|| KeyQueue::new(member.period_keys()))
    }

    pub(crate) fn key_queue_mut(&mut self, member: &Member) -> &mut KeyQueue {
        let new = || KeyQueue::new(member.period_keys());
        self.key_queues.entry(member.identity).or_insert_with(new)
    }
}

impl Affairs {
    /// The incarnation of `site` with this identity, if it is in force or may soon be.
    pub fn member(&self, site: Site, identity: &[u8; 32]) -> Option<&Member> {
        let mut of_site = self.incarnations().filter(|(other, _)| *other == site);
        of_site.find(|(_, member)| member.identity == *identity).map(|(_, member)| member)
    }

    /// The pairs of `member` that may yet begin a key period: the open resharing has pinned them,
    /// or a later one may.
    pub fn upcoming_keys(&self, member: &Member) -> Vec<PeriodKeys> {
        let next = self.open.iter().flat_map(|open| &open.next);
        let pinned = next.filter(|next| next.identity == member.identity).map(Member::period_keys);
        pinned.chain(self.roster.key_queue(member).pinnable()).collect()
    }

    /// Drops the queues of incarnations that the log no longer names.
    pub(crate) fn prune_key_queues(&mut self) {
        let is_named = |id: &[u8; 32]| self.incarnations().any(|(_, known)| known.identity == *id);
        let gone: Vec<_> =
            self.roster.key_queues.keys().copied().filter(|id| !is_named(id)).collect();
        for identity in gone {
            Arc::make_mut(&mut self.roster).key_queues.remove(&identity);
        }
    }
}
