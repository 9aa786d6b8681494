//! What an order would do, before anyone approves it.
//!
//! A preview runs the code that executes orders, on a copy of the state, so the two cannot differ.
//! It also gives what the order would replace. That goes into [`Action::IfUnchanged`], since up to a
//! week may pass before the order is submitted.

use super::{
    Action, Decision, Mandate, NameObjection, Objection, Office, Proposal, Verb, is_key,
    records::Rrset,
};
use crate::{
    Cluster, Delays, DeletionLimit, Level, Progress, Quota, Role, SerialPeriod, SiteCard, State,
    chain, keys::ZoneKeys, legacy, ticker::Ticker, undelegated::Entry,
};
use borsh::{BorshDeserialize, BorshSerialize, de::EnumExt, io};
use domain::base::iana::Rtype;
use septet_zone::{
    Draft, Name, Owner, Record,
    marks::Holds,
    names,
    seal::SEAL_LABEL,
    trie::{Hash, Overlay},
};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, collections::BTreeMap, net::IpAddr};

/// The first byte of an encoded [`Action::IfUnchanged`].
const IF_UNCHANGED_TAG: u8 = 19;
/// That of a [`Prior::Counted`].
const COUNTED_TAG: u8 = 11;
/// The serial is the first of the five numbers that end an SOA's data.
const SERIAL_FROM_END_BYTES: usize = 20;

/// So many owners are named in a [`Prior::Owners`].
const NAMED_OWNERS: usize = 8;

/// What an order replaces. Only [`Prior::Counted`] makes a condition, and holds one of the others.
/// Older releases gave those by themselves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Prior {
    /// An RRset, which has no TTL if it does not exist. Its data may be too large for an order.
    ///
    /// Stored orders of level 8 also have it for other things than records.
    Records {
        ttl: Option<u32>,
        count: u32,
        #[serde(with = "hex")]
        digest: Hash,
    },
    /// A name's registrar, or with none the registry.
    Owner(Option<String>),
    /// The quota in force.
    Quota(Quota),
    /// The key of a registrar, an operator or an administrator.
    Key(#[serde(with = "hex")] [u8; 32]),
    /// A site's machine, or its pending replacement.
    Machine {
        host: IpAddr,
        #[serde(with = "hex")]
        site_key: [u8; 32],
        #[serde(with = "hex")]
        administrator: [u8; 32],
    },
    /// The table of delays in force.
    Delays(Box<Delays>),
    /// The serial period in force.
    SerialPeriodMs(SerialPeriod),
    /// The owner of each name in a list. Those who have the `most` of them are named, with how many.
    Owners {
        most: Vec<(Option<String>, u32)>,
        #[serde(with = "hex")]
        digest: Hash,
    },
    /// A registrar's role.
    Role(Role),
    /// The brake's limit in force, and the quota if that is replaced too.
    Brake { deletions: DeletionLimit, quota: Option<Quota> },
    /// The holds on each name in a list, and when they last changed. Updates set holds too.
    Holds(#[serde(with = "hex")] Hash),
    /// How many orders there have been on the same subjects, as a digest, and the value that is replaced.
    Counted {
        #[serde(with = "hex")]
        orders: Hash,
        #[borsh(deserialize_with = "read_value")]
        value: Option<Box<Prior>>,
    },
    /// The limit on redirections in force.
    Redirections(crate::RedirectionLimit),
}

impl Prior {
    /// It without the counts.
    pub fn value(&self) -> Option<&Self> {
        if let Self::Counted { value, .. } = self { value.as_deref() } else { Some(self) }
    }
}

/// What one site says that an order would do.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Preview {
    /// That of the state on which it was tried.
    pub height: u64,
    /// What the log would decide.
    pub decision: Decision,
    /// Its condition, if it is a freeze or its kind [needs one](Action::needs_condition).
    pub prior: Option<Prior>,
}

impl Preview {
    /// Tries `action` on a copy of `state`, as if it had all its approvals.
    pub fn of(cluster: &Cluster, state: &State, action: Action) -> Self {
        let level = legacy::orders::barred_level(state).unwrap_or(Level::NEWEST);
        let mut office = Office {
            cluster,
            zone: &mut Draft::new(cluster.origin.clone(), state.zone.clone()),
            books: &mut Overlay::new(state.books.clone()),
            affairs: &mut state.affairs.clone(),
            time_ms: state.progress.time_ms,
            progress: &mut Progress { level, ..state.progress },
            recorder: &mut Default::default(),
            next_level: &mut { level },
        };
        let prior = office.prior(action.plain());
        let proposal = Proposal { action, cluster: cluster.id, expires_s: 0, nonce: [0; 16] };
        let mandate = Mandate { proposal, approvals: Vec::new() };
        let decision = match mandate.proposal.action {
            // It is never refused, and does what it does by its block's date.
            Action::TakeDateBack { .. } => Ok(()),
            ref action if state.bars_order(action) => Err(Objection::Barred),
            _ => office.act(&mandate),
        };
        Self { height: state.height(), decision, prior }
    }

    /// `action`, of which this is the preview, under its condition.
    pub fn bind(self, action: Action) -> Action {
        match self.prior {
            Some(prior) => Action::IfUnchanged { prior, order: action.into() },
            None => action,
        }
    }
}

impl Action {
    /// It under the condition that it would be proposed with on `state`.
    pub fn bound(self, cluster: &Cluster, state: &State) -> Self {
        Preview::of(cluster, state, self.clone()).bind(self)
    }

    /// Whether its preview tells nothing that the zone and the roster do not show to anyone.
    pub fn has_public_preview(&self) -> bool {
        self.needs_administrators()
            || matches!(
                self,
                Self::CancelReplacement { .. }
                    | Self::SetDelays(_)
                    | Self::Freeze
                    | Self::Thaw
                    | Self::RaiseSerial { .. }
                    | Self::SetSerialPeriod { .. }
                    | Self::RollKey { .. }
                    | Self::RetireKey { .. }
                    | Self::SetForeignKeys { .. }
            )
    }

    /// Refuses a name, key or record that no state of the zone `origin` would take.
    pub fn check_form(&self, origin: &Name) -> Decision {
        let is_name = |text: &str| names::parse(text).is_ok();
        Objection::Invalid.unless(match self.plain() {
            Self::AddRegistrar(new) => is_key(&new.public_key) && is_name(&new.sig0_name),
            Self::ChangeKey(new) => is_key(&new.public_key),
            Self::ChangeOperator(new) => is_key(&new.public_key),
            Self::ChangeAdministrator { public_key, .. } => is_key(public_key),
            Self::ReplaceSite(card) => is_key(&card.site_key) && is_key(&card.administrator),
            Self::Move { delegation: name, .. } | Self::Disown { name } => {
                // These two do not fold a capital that an escape spells.
                let is_folded = |it: Name| !it.as_slice().iter().any(u8::is_ascii_uppercase);
                Verb::name(name, origin).is_ok()
                    && names::parse(&name.to_ascii_lowercase()).is_ok_and(is_folded)
            }
            Self::ForNames { names, .. } => {
                Objection::Invalid.unless((1..=Verb::MAX_NAMES).contains(&names.len()))?;
                return names.iter().zip(0..).try_for_each(|(name, index)| {
                    Objection::OfName { index, why: NameObjection::Invalid }
                        .unless(is_name(name) && Verb::name(name, origin).is_ok())
                });
            }
            Self::SetForeignKeys { keys, .. } => {
                let check = |key: &String| ZoneKeys::foreign_rdata(key).map(drop);
                return keys.iter().try_for_each(check).map_err(Objection::Keys);
            }
            Self::SetRecords { name, rtype, ttl, data } => {
                let seal = [SEAL_LABEL, origin.as_slice()].concat();
                is_name(name)
                    && Rrset::read(origin, name, rtype, *ttl, data)
                        .is_ok_and(|it| !it.name.as_slice().eq_ignore_ascii_case(&seal))
            }
            _ => true,
        })
    }
}

impl Office<'_> {
    /// The condition that the plain `action` would get now.
    pub(crate) fn prior(&self, action: &Action) -> Option<Prior> {
        let value = || self.value(action).map(Box::new);
        let takes_one =
            *action == Action::Freeze && !legacy::orders::relates_no_kinds(self.progress.level);
        (action.needs_condition() || takes_one)
            .then(|| Prior::Counted { orders: self.counts(action), value: value() })
    }

    /// What `action` replaces. Approvers are shown it, and updates can change some of it.
    pub(crate) fn value(&self, action: &Action) -> Option<Prior> {
        let (roster, books) = (&self.affairs.roster, |key: &_| self.books.get(key));
        let machine = |&SiteCard { host, site_key, administrator, .. }: &SiteCard| Prior::Machine {
            host,
            site_key,
            administrator,
        };
        Some(match action {
            Action::SetRecords { name, rtype, .. } => {
                let rrset = Rrset::read(self.zone.origin(), name, rtype, 0, &[]).ok()?;
                let (.., mut records) = self.place_of(&rrset).ok()?;
                records.retain(|record| rrset.replaces(record));
                let data = Vec::from_iter(records.iter().map(without_serial));
                let (ttl, count) = (records.first().map(|it| it.ttl), records.len() as u32);
                Prior::Records { ttl, count, digest: crate::digest("septet 1 rrset", &data) }
            }
            Action::Move { delegation: name, .. } | Action::Disown { name } => {
                match self.owner_of(name) {
                    None => self.prior_owners(std::slice::from_ref(name)),
                    Some(owner) => Prior::Owner(self.name_of(owner)),
                }
            }
            Action::ForNames { verb: Verb::Move { .. } | Verb::Disown, names } => {
                self.prior_owners(names.get(..Verb::MAX_NAMES).unwrap_or(names))
            }
            Action::SetQuota { registrar, .. } => {
                Prior::Quota(Quota::of(books, self.owner_named(registrar.as_deref()).ok()?))
            }
            Action::SetBrake { registrar, quota, .. } => {
                let owner = self.owner_named(registrar.as_deref()).ok()?;
                let deletions = DeletionLimit::of(books, Some(owner));
                Prior::Brake { deletions, quota: quota.map(|_| Quota::of(books, owner)) }
            }
            Action::LimitRedirections { registrar, .. } => {
                let owner = self.owner_named(registrar.as_deref()).ok()?;
                Prior::Redirections(crate::RedirectionLimit::of(books, owner))
            }
            Action::SetRole { registrar, .. } => {
                Prior::Role(Role::of(books, self.account(registrar).ok()?.owner))
            }
            Action::ChangeKey(new) => {
                Prior::Key(self.account(&new.name).ok()?.registrar.public_key)
            }
            Action::ChangeOperator(new) => {
                Prior::Key(roster.operators.iter().find(|old| old.name == new.name)?.public_key)
            }
            Action::ChangeAdministrator { site, .. } => {
                Prior::Key(roster.card(*site)?.administrator)
            }
            Action::SetDelays(_) => {
                Prior::Delays(self.affairs.settings(self.cluster).delays.into())
            }
            Action::SetSerialPeriod { .. } => {
                Prior::SerialPeriodMs(Ticker::read(self.books).period)
            }
            Action::ReplaceSite(new) => machine(roster.card(new.id)?),
            Action::CancelReplacement { .. } => machine(&roster.pending.as_ref()?.card),
            Action::ForNames { verb: Verb::Release, names } => {
                let names = names.iter().take(Verb::MAX_NAMES);
                let names = names.flat_map(|it| Verb::name(it, self.zone.origin()));
                let holds = Vec::from_iter(names.map(|it| self.holds_of(it.as_slice())));
                Prior::Holds(crate::digest("septet 1 holds", &holds))
            }
            // Only orders change what these replace, so their counts say all.
            Action::Thaw
            | Action::Suspend { .. }
            | Action::Reinstate { .. }
            | Action::ForNames { .. }
            | Action::RollKey { .. }
            | Action::RetireKey { .. }
            | Action::SetForeignKeys { .. }
            | Action::Freeze
            | Action::TakeDateBack { .. }
            | Action::AddRegistrar(_)
            | Action::RaiseLevel { .. }
            | Action::RaiseSerial { .. }
            | Action::IfUnchanged { .. }
            | Action::Renew { .. }
            | Action::Refound { .. }
            | Action::RefoundAbove { .. } => return None,
        })
    }

    /// With the number and the time of their last change.
    pub(crate) fn holds_of(&self, name: &[u8]) -> (Holds, (u64, u32)) {
        (Entry::read(self.books, name).marks.holds, chain::last_change_of_holds(self.books, name))
    }

    fn prior_owners(&self, names: &[String]) -> Prior {
        let owners = Vec::from_iter(names.iter().map(|name| self.owner_of(name)));
        let mut counts = BTreeMap::new();
        owners.iter().flatten().for_each(|owner| *counts.entry(*owner).or_insert(0) += 1);
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|(_, count)| Reverse(*count));
        let most =
            counts.iter().take(NAMED_OWNERS).map(|&(owner, count)| (self.name_of(owner), count));
        Prior::Owners { most: most.collect(), digest: crate::digest("septet 1 owners", &owners) }
    }

    /// None for the registry.
    fn name_of(&self, owner: Owner) -> Option<String> {
        self.accounts().find(|it| it.owner == owner).map(|it| it.registrar.name)
    }
}

fn without_serial(record: &Record) -> Vec<u8> {
    let mut data = record.rdata.to_vec();
    if record.rtype == Rtype::SOA {
        data[record.rdata.len() - SERIAL_FROM_END_BYTES..][..4].fill(0);
    }
    data
}

/// Rule: conditions do not nest. A stranger's bytes could otherwise overflow the decoder's stack.
pub(super) fn read_plain_action(reader: &mut impl io::Read) -> io::Result<Box<Action>> {
    read_unless(IF_UNCHANGED_TAG, reader)
}

fn read_value(reader: &mut impl io::Read) -> io::Result<Option<Box<Prior>>> {
    bool::deserialize_reader(reader)?.then(|| read_unless(COUNTED_TAG, reader)).transpose()
}

fn read_unless<T: EnumExt>(barred_tag: u8, reader: &mut impl io::Read) -> io::Result<Box<T>> {
    match u8::deserialize_reader(reader)? {
        tag if tag == barred_tag => Err(io::ErrorKind::InvalidData.into()),
        tag => T::deserialize_variant(reader, tag).map(Box::new),
    }
}
