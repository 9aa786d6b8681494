//! Who is in force.

use crate::{Genesis, KeyQueue, Pending, SiteCard, operators::Operator, tickets::TicketLimits};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A site's number, from 1. It is also its x-coordinate in the sharing of the key.
pub type Site = u8;

/// The public keys of one incarnation. In a card or a ticket it has its first [`crate::PeriodKeys`],
/// and in a roster those of the key period.
#[derive(
    Clone, Copy, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// Counts the site's incarnations, from 1.
    pub incarnation: u64,
    /// The Ed25519 key of its links and notices.
    #[serde(with = "hex")]
    pub identity: [u8; 32],
    /// The key to which its summands are encrypted.
    #[serde(with = "hex")]
    pub one_time_key: [u8; 32],
    /// The Ed25519 key of its votes, and of all else that counts towards a quorum.
    #[serde(with = "hex")]
    pub voting_key: [u8; 32],
}

/// The incarnations now in force, one for each site, and those that wait to take over.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Roster {
    /// Sites 1 to n, in order.
    pub sites: Vec<SiteCard>,
    /// Incarnations whose tickets are on the log.
    pub waiting: BTreeMap<Site, Member>,
    /// The block time since which a resharing has been wanted and none was open.
    pub waiting_since_ms: u64,
    /// The machine that is to replace one of the sites.
    pub pending: Option<Pending>,
    /// The operators, with their present keys.
    pub operators: Vec<Operator>,
    /// By identity: the keys that each incarnation has logged for later resharings.
    pub(crate) key_queues: BTreeMap<[u8; 32], KeyQueue>,
    /// By site key: what its next ticket must meet.
    pub(crate) ticket_limits: BTreeMap<[u8; 32], TicketLimits>,
}

impl Roster {
    /// The roster before the first block.
    pub fn at_genesis(genesis: &Genesis) -> Self {
        let founders = genesis.sites.iter().map(|card| &card.member);
        Self {
            key_queues: founders.map(|it| (it.identity, KeyQueue::of_founder(it))).collect(),
            sites: genesis.sites.clone(),
            waiting: BTreeMap::new(),
            waiting_since_ms: 0,
            ticket_limits: BTreeMap::new(),
            pending: None,
            operators: genesis.operators.clone(),
        }
    }

    /// The card of `site`, if there is such a site.
    pub fn card(&self, site: Site) -> Option<&SiteCard> {
        self.sites.get(usize::from(site).checked_sub(1)?)
    }

    pub(crate) fn card_mut(&mut self, site: Site) -> &mut SiteCard {
        &mut self.sites[usize::from(site) - 1]
    }

    /// The site for which `identity` is in force.
    pub fn site_of(&self, identity: &[u8; 32]) -> Option<Site> {
        self.sites.iter().find(|card| card.member.identity == *identity).map(|card| card.id)
    }

    /// The identity keys in force, by site.
    pub fn identities(&self) -> Vec<[u8; 32]> {
        self.sites.iter().map(|card| card.member.identity).collect()
    }

    /// The voting keys in force, by site.
    pub fn voting_keys(&self) -> Vec<[u8; 32]> {
        self.sites.iter().map(|card| card.member.voting_key).collect()
    }

    /// What a seal says of the roster. Rule: clients count sites by these keys, since nobody can
    /// collect f + 1 of one key period. Identities last through many periods.
    pub fn digest(&self) -> [u8; 32] {
        septet_zone::proof::roster_digest(&self.voting_keys())
    }
}

impl Member {
    /// Whether all its keys are ones that others can safely use.
    pub fn is_valid(&self) -> bool {
        is_signing_key(&self.identity) && self.period_keys().is_valid()
    }
}

/// Whether `bytes` are the canonical encoding of an Ed25519 key that is not weak.
pub(crate) fn is_signing_key(bytes: &[u8; 32]) -> bool {
    let key = ed25519_dalek::VerifyingKey::from_bytes(bytes);
    key.is_ok_and(|key| !key.is_weak() && key.to_edwards().compress().0 == *bytes)
}
