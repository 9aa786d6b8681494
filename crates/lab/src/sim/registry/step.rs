//! Random updates and orders about a few names, and their encodings.

use super::model::{HOLDERS, Model, host};
use crate::{dns, sim::workload, zone::Dice};
use bytes::Bytes;
use domain::base::iana::{Class, Rtype};
use rand::{RngExt, seq::IndexedRandom};
use septet_ledger::{
    DeletionLimit, Role,
    operators::{Action, Verb},
};
use std::{collections::BTreeSet, time::Duration};

pub const NAMES: [&str; 6] =
    ["ka.quill.", "kb.quill.", "kc.quill.", "ko.quill.", "x.ko.quill.", "y.ko.quill."];
/// The registrars that send the updates. No other client has their keys.
pub const KEYS: [u16; 4] = [3, 4, 5, 6];

#[derive(Clone, Debug)]
pub enum Change {
    Servers(BTreeSet<String>),
    Ds(Option<u8>),
    Glue(bool),
    Delete,
    /// With the rank of one of the [`HOLDERS`], or plainly.
    Hold(Option<usize>),
    Release(Option<usize>),
    Owner(u16),
}

#[derive(Debug)]
pub enum Step {
    Update { key: u16, changes: Vec<(&'static str, Change)> },
    Names(Verb, Vec<&'static str>),
    Role(u16, Role),
    Limit(u16, u32),
}

pub enum Message {
    Update(Bytes),
    Order(Box<Action>),
}

fn pick<T: Clone>(dice: &mut Dice, choices: &[T]) -> T {
    choices.choose(dice).expect("there are some").clone()
}

impl Change {
    pub fn is_directive(&self) -> bool {
        matches!(self, Self::Hold(_) | Self::Release(_) | Self::Owner(_))
    }

    fn draw(dice: &mut Dice, is_delegated: bool) -> Vec<Self> {
        let servers = (0..dice.random_range(1..=2)).map(|_| host(pick(dice, &NAMES))).collect();
        let holder = pick(dice, &[None, None, None, Some(0), Some(1), Some(2)]);
        match if is_delegated || dice.random_ratio(1, 4) { dice.random_range(0..11) } else { 0 } {
            0 => vec![Self::Servers(servers), Self::Glue(dice.random_ratio(3, 4))],
            1 => vec![Self::Servers(servers)],
            2 => vec![Self::Ds(pick(dice, &[None, Some(1), Some(2)]))],
            3 => vec![Self::Glue(dice.random())],
            4 => vec![Self::Delete],
            5 => vec![Self::Delete, Self::Servers(servers)],
            6 | 7 => vec![Self::Hold(holder)],
            8 | 9 => vec![Self::Release(holder)],
            _ => vec![Self::Owner(pick(dice, &KEYS))],
        }
    }

    fn records(&self, name: &str) -> Vec<(String, Rtype, Class, Vec<u8>)> {
        let clear = |name: &str, rtype| (name.to_owned(), rtype, Class::ANY, Vec::new());
        let replace = |name: &str, rtype, rdatas: Vec<Vec<u8>>| {
            let added = rdatas.into_iter().map(|rdata| (name.to_owned(), rtype, Class::IN, rdata));
            Vec::from_iter([clear(name, rtype)].into_iter().chain(added))
        };
        let text = |class, text: String| {
            vec![(name.into(), Rtype::TXT, class, [&[text.len() as u8], text.as_bytes()].concat())]
        };
        let hold = |holder: &Option<usize>| {
            holder.map_or("hold".into(), |it| format!("hold={}", HOLDERS[it]))
        };
        let wire = |server: &String| {
            let mut wire = Vec::new();
            dns::push_name(&mut wire, server);
            wire
        };
        match self {
            Self::Servers(servers) => replace(name, Rtype::NS, servers.iter().map(wire).collect()),
            Self::Ds(tag) => replace(
                name,
                Rtype::DS,
                Vec::from_iter(tag.map(|tag| [&[0, tag, 15, 2][..], &[0; 32]].concat())),
            ),
            Self::Glue(has_one) => {
                replace(&host(name), Rtype::A, Vec::from_iter(has_one.then(|| vec![192, 0, 2, 1])))
            }
            Self::Delete => vec![clear(name, Rtype::ANY), clear(&host(name), Rtype::ANY)],
            Self::Hold(holder) => text(Class::IN, hold(holder)),
            Self::Release(holder) => text(Class::NONE, hold(holder)),
            Self::Owner(key) => text(Class::IN, format!("owner=r{key}")),
        }
    }
}

impl Step {
    /// The step with this `number`. The `model` only serves to make it likely to take effect.
    pub fn draw(dice: &mut Dice, model: &Model, number: u32) -> Self {
        use Verb::*;
        let (key, backend) = (pick(dice, &KEYS), KEYS[0]);
        let names = Vec::from_iter((0..pick(dice, &[1, 1, 1, 2, 3])).map(|_| pick(dice, &NAMES)));
        match (number, dice.random_range(0..40)) {
            (0, _) => Self::Role(backend, Role::Backend),
            (1, _) => Self::Limit(backend, 1),
            (_, 0) => {
                Self::Role(KEYS[1], pick(dice, &[Role::Registrar, Role::Backend, Role::DsOnly]))
            }
            (_, 1) => Self::Limit(
                key,
                model.net_deletions.get(&key).map_or(0, |it| (it + 1).max(0) as u32),
            ),
            (_, 2..12) => {
                let (to, releases) =
                    (Some(format!("r{key}")), [Release, ReleaseOwn, Unlock, Unreserve]);
                let verbs = [
                    &[Hold, Lock, Reserve, Move { to }, Disown][..],
                    &releases,
                    &releases,
                    &releases[2..],
                ];
                Self::Names(pick(dice, &verbs.concat()), names)
            }
            _ => {
                let owner = model.domains.get(names[0]).map_or(key, |it| it.owner);
                let key = pick(dice, &[key, backend, owner, owner]);
                let changes = names.into_iter().flat_map(|name| {
                    let is_delegated =
                        model.domains.get(name).is_some_and(|it| !it.servers.is_empty());
                    let more =
                        if dice.random_ratio(1, 4) { Change::draw(dice, true) } else { Vec::new() };
                    Change::draw(dice, is_delegated)
                        .into_iter()
                        .chain(more)
                        .map(move |change| (name, change))
                });
                // The model knows only one host in each delegation.
                let one_host = |(name, change)| match change {
                    Change::Glue(_) if model.is_inside_another(name) => (name, Change::Glue(false)),
                    _ => (name, change),
                };
                Self::Update { key, changes: changes.map(one_host).collect() }
            }
        }
    }

    pub fn message(&self, number: u32, now: Duration) -> Message {
        Message::Order(Box::new(match self {
            Self::Update { key, changes } => {
                // This prerequisite makes each update differ from all before it.
                let nonce = (
                    format!("n{number}.{}", workload::ORIGIN),
                    Rtype::ANY,
                    Class::NONE,
                    Vec::new(),
                );
                let all = Vec::from_iter(
                    [nonce]
                        .into_iter()
                        .chain(changes.iter().flat_map(|(name, it)| it.records(name))),
                );
                let records = all.iter().map(|(name, rtype, class, rdata)| {
                    (name, *rtype, *class, if *class == Class::IN { 60 } else { 0 }, rdata.clone())
                });
                return Message::Update(workload::signed(&Vec::from_iter(records), 1, *key, now));
            }
            Self::Names(verb, names) => Action::ForNames {
                verb: verb.clone(),
                names: names.iter().map(|it| it.to_string()).collect(),
            },
            Self::Role(key, role) => Action::SetRole { registrar: format!("r{key}"), role: *role },
            Self::Limit(key, limit) => Action::SetBrake {
                registrar: Some(format!("r{key}")),
                deletions: DeletionLimit::PerHour(*limit),
                quota: None,
            },
        }))
    }
}
