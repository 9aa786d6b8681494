//! Random updates, and what `docs/updates.md` says must become of each. The model is plain text
//! and shares no code with the ledger.
//!
//! Each lane works on a few names of its own, so lanes can run side by side and still have one
//! right outcome.

use super::ds;
use rand::{RngExt, seq::IndexedRandom};
use septet_lab::{
    Rcode, dns,
    zone::{Dice, dice},
};
use septet_zone::nsec3;
use std::collections::{BTreeMap, BTreeSet};

/// Where a lane may try to delegate. They nest, so that empty non-terminals come and go.
const CUTS: [&str; 7] = ["#", "b.#", "c.b.#", "x#", "e.d.c.y#", "f.c.y#", "xn--z#"];
const HOSTS: [&str; 4] = ["ns1.", "ns2.", "ns.far.down.", ""];
const TYPES: [&str; 4] = ["NS", "DS", "A", "AAAA"];
const TTLS_S: [u32; 4] = [0, 300, 3600, 604_800];
pub const REGISTRARS: usize = 3;
pub const MAX_NAME_BYTES: usize = 255;
const MAX_OWNER_BYTES: usize = 253;

/// A name and a type.
type Key = (String, &'static str);
/// The TTL and the data of each RRset.
type Rrsets = BTreeMap<Key, (u32, BTreeSet<String>)>;

#[derive(Clone)]
enum Change {
    Add(Key, u32, String),
    Delete(Key, String),
    DeleteRrset(Key),
    DeleteName(String),
}

impl Change {
    fn name(&self) -> &str {
        match self {
            Self::Add((name, _), ..) | Self::Delete((name, _), _) => name,
            Self::DeleteRrset((name, _)) | Self::DeleteName(name) => name,
        }
    }

    fn line(&self) -> String {
        match self {
            Self::Add((name, rtype), ttl, data) => {
                format!("update add {name} {ttl} {rtype} {data}")
            }
            Self::Delete((name, rtype), data) => format!("update delete {name} {rtype} {data}"),
            Self::DeleteRrset((name, rtype)) => format!("update delete {name} {rtype}"),
            Self::DeleteName(name) => format!("update delete {name}"),
        }
    }

    fn is_allowed(&self) -> bool {
        !matches!(self, Self::Add((_, rtype), ..) if !TYPES.contains(rtype))
    }

    fn apply(&self, rrsets: &mut Rrsets) {
        match self.clone() {
            Self::Add(key, ttl, data) => {
                let rrset = rrsets.entry(key).or_default();
                rrset.0 = ttl;
                rrset.1.insert(data);
            }
            Self::Delete(key, data) => drop(rrsets.entry(key).or_default().1.remove(&data)),
            Self::DeleteRrset(key) => drop(rrsets.remove(&key)),
            Self::DeleteName(name) => rrsets.retain(|key, _| key.0 != name),
        }
        rrsets.retain(|_, (_, data)| !data.is_empty());
    }
}

/// One update, and its due outcome.
pub struct Step {
    /// Counted from 0.
    pub registrar: usize,
    pub script: String,
    pub rcode: Rcode,
}

pub struct Lane {
    dice: Dice,
    cuts: Vec<String>,
    /// Name servers in the zone, outside the lane's delegations.
    servers: Vec<String>,
    rrsets: Rrsets,
    owners: BTreeMap<String, usize>,
}

pub fn is_within(name: &str, top: &str) -> bool {
    name.strip_suffix(top).is_some_and(|rest| rest.is_empty() || rest.ends_with('.'))
}

pub fn wire_bytes(name: &str) -> usize {
    name.len() + 1
}

/// Whether it is at or below a name that an NSEC3 record might have.
pub fn is_within_hash(name: &str) -> bool {
    let top = name.rsplit('.').nth(2).unwrap_or_default();
    top.len() == 32 && top.chars().all(|c| c.is_digit(32))
}

fn cuts_of(rrsets: &Rrsets) -> Vec<&String> {
    rrsets.keys().filter(|(_, rtype)| *rtype == "NS").map(|(name, _)| name).collect()
}

impl Lane {
    pub fn new(number: u32) -> Self {
        let cuts = CUTS.map(|cut| cut.replace('#', &format!("lane{number}.quill."))).into();
        let servers = vec!["ns1.signed.quill.".into(), "a.nic.quill.".into()];
        let (rrsets, owners) = Default::default();
        Self { dice: dice(1, b'l', number), cuts, servers, rrsets, owners }
    }

    /// A lane that also tries names on both sides of the limits that protect other software: the
    /// longest ones, and those that look like the owners of NSEC3 records.
    pub fn awkward(number: u32) -> Self {
        let mut lane = Self::new(number);
        let mut wire = Vec::new();
        dns::push_name(&mut wire, &lane.cuts[0]);
        let hash = String::from_utf8_lossy(&nsec3::label(&nsec3::hash(&wire))[1..]).into_owned();
        let parent = format!("{0}.{0}.{0}.long-lane{number}.quill.", "l".repeat(63));
        let long = |bytes: usize| format!("{}.{parent}", "l".repeat(bytes - 2 - parent.len()));
        lane.cuts.truncate(4);
        lane.cuts.extend([249, 250, 253, 254, 255].map(long));
        lane.cuts.extend([format!("{hash}.quill."), format!("a.{hash}.quill.")]);
        lane.cuts.extend([format!("{hash}.z-lane{number}.quill."), format!("{hash}0.quill.")]);
        lane.servers.extend([long(255), format!("{hash}.quill.")]);
        lane
    }

    /// Every name that it may use, whether that exists or not.
    pub fn names(&self) -> impl Iterator<Item = String> {
        let names = self.cuts.iter().flat_map(|cut| HOSTS.map(|host| format!("{host}{cut}")));
        names.filter(|name| wire_bytes(name) <= MAX_NAME_BYTES)
    }

    /// Its part of the zone file.
    pub fn records(&self) -> impl Iterator<Item = String> {
        self.rrsets.iter().flat_map(|((name, rtype), (ttl, data))| {
            data.iter().map(move |data| format!("{name} {ttl} IN {rtype} {data}"))
        })
    }

    /// Draws so many updates, and then those that add missing glue.
    pub fn plan(&mut self, count: usize) -> Vec<Step> {
        let mut steps: Vec<_> = (0..count).map(|_| self.step()).collect();
        steps.extend(self.add_missing_glue());
        steps
    }

    /// Draws an update, and applies it to the model.
    fn step(&mut self) -> Step {
        let cuts: Vec<_> = (0..self.pick(&[1, 1, 1, 2])).map(|_| self.draw_cut()).collect();
        let owner = cuts.iter().find_map(|cut| self.owners.get(cut).copied());
        let stranger = self.dice.random_range(0..REGISTRARS);
        let registrar = owner.filter(|_| self.dice.random_bool(0.9)).unwrap_or(stranger);
        let changes: Vec<_> = cuts.iter().flat_map(|cut| self.draw_changes(cut)).collect();
        let prerequisite = self.dice.random_bool(0.25).then(|| self.draw_prerequisite(&cuts[0]));
        let (lines, failure) = prerequisite.unwrap_or_default();
        let rcode = failure.unwrap_or_else(|| self.apply(registrar, &changes));
        let script = lines.into_iter().chain(changes.iter().map(Change::line));
        Step { registrar, script: script.collect::<Vec<_>>().join("\n"), rcode }
    }

    /// Gives glue to the servers that lack it. Septet allows the lack, but `kzonecheck` does not.
    fn add_missing_glue(&mut self) -> Vec<Step> {
        let mut steps = Vec::new();
        for (cut, registrar) in self.owners.clone() {
            for server in self.rrsets[&(cut.clone(), "NS")].1.clone() {
                let has = |rtype| self.rrsets.contains_key(&(server.clone(), rtype));
                if is_within(&server, &cut) && !has("A") && !has("AAAA") {
                    let change = self.draw_add((server, "A"));
                    let (script, rcode) = (change.line(), self.apply(registrar, &[change]));
                    steps.push(Step { registrar, script, rcode });
                }
            }
        }
        steps
    }

    fn apply(&mut self, registrar: usize, changes: &[Change]) -> Rcode {
        let mut after = self.rrsets.clone();
        changes.iter().for_each(|change| change.apply(&mut after));
        let cuts = cuts_of(&after);

        let is_foreign = |name| {
            self.owners.iter().any(|(cut, &owner)| is_within(name, cut) && owner != registrar)
        };
        let was_free =
            |new: &str| !self.owners.keys().any(|old| is_within(new, old) || is_within(old, new));
        let has_its_place = |(name, rtype): &Key| {
            let above: Vec<_> = cuts.iter().filter(|cut| is_within(name, cut)).collect();
            above.len() == 1 && (["A", "AAAA"].contains(rtype) || *above[0] == name)
        };
        let allowed =
            changes.iter().all(|change| change.is_allowed() && !is_foreign(change.name()))
                && cuts.iter().all(|cut| self.owners.contains_key(*cut) || was_free(cut))
                && after.keys().all(|(name, _)| wire_bytes(name) <= MAX_OWNER_BYTES)
                && after.keys().all(|(name, _)| !is_within_hash(name))
                && after.iter().all(|(key, (ttl_s, _))| has_its_place(key) && *ttl_s <= 604_800);
        if !allowed {
            return Rcode::REFUSED;
        }
        let owner = |cut| self.owners.get(cut).copied().unwrap_or(registrar);
        self.owners = cuts.into_iter().map(|cut| (cut.clone(), owner(cut))).collect();
        self.rrsets = after;
        Rcode::NOERROR
    }

    fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.dice).unwrap().clone()
    }

    fn draw_cut(&mut self) -> String {
        self.cuts.choose(&mut self.dice).unwrap().clone()
    }

    fn draw_key(&mut self, cut: &str) -> Key {
        let rtype = self.pick(&TYPES);
        let is_glue = rtype.starts_with('A');
        (if is_glue { self.draw_host(cut, MAX_NAME_BYTES) } else { cut.into() }, rtype)
    }

    fn draw_host(&mut self, cut: &str, max_bytes: usize) -> String {
        let host = format!("{}{cut}", self.pick(&HOSTS));
        if wire_bytes(&host) <= max_bytes { host } else { cut.into() }
    }

    /// From so few values that deletions hit, and no RRset outgrows its limit.
    fn draw_data(&mut self, (name, rtype): &Key) -> String {
        let number = self.dice.random_range(1..=5);
        match *rtype {
            "NS" if number <= 2 => self.draw_host(name, MAX_OWNER_BYTES),
            "NS" if number == 3 => self.pick(&self.servers.clone()),
            "NS" => format!("ns{number}.example."),
            "DS" => ds(number),
            "A" => format!("192.0.2.{number}"),
            _ => format!("2001:db8::{number}"),
        }
    }

    fn draw_add(&mut self, key: Key) -> Change {
        let (ttl, data) = (self.pick(&TTLS_S), self.draw_data(&key));
        Change::Add(key, ttl, data)
    }

    fn draw_changes(&mut self, cut: &str) -> Vec<Change> {
        let held: Vec<_> = self.rrsets.iter().filter(|(key, _)| is_within(&key.0, cut)).collect();
        let delete_all = held.iter().map(|(key, _)| Change::DeleteName(key.0.clone())).collect();
        let add_all = held.iter().flat_map(|(key, (ttl, data))| {
            data.iter().map(|data| Change::Add((*key).clone(), *ttl, data.clone()))
        });
        let add_all: Vec<_> = add_all.collect();
        let key = self.draw_key(cut);
        match self.dice.random_range(0..20) {
            0..10 => {
                let mut keys: Vec<_> =
                    (0..self.pick(&[0, 1, 3, 8])).map(|_| self.draw_key(cut)).collect();
                keys.push((cut.into(), "NS"));
                keys.into_iter().map(|key| self.draw_add(key)).collect()
            }
            10..12 => vec![self.draw_add(key)],
            12 => vec![Change::DeleteRrset(key.clone()), self.draw_add(key)],
            13 => vec![Change::Delete(key.clone(), self.draw_data(&key))],
            14 => vec![Change::DeleteRrset(key)],
            15 => vec![Change::DeleteName(key.0)],
            16..18 => [delete_all, vec![Change::DeleteName(cut.into())]].concat(),
            18 => [vec![Change::DeleteName(cut.into())], delete_all, add_all].concat(),
            _ => {
                let forbidden = Change::Add((cut.into(), "TXT"), 300, "\"text\"".into());
                let too_long = Change::Add((cut.into(), "NS"), 604_801, "ns.example.".into());
                vec![self.draw_add((cut.into(), "NS")), self.pick(&[forbidden, too_long])]
            }
        }
    }

    /// Its lines, and the code if it fails (RFC 2136, section 2.4).
    fn draw_prerequisite(&mut self, cut: &str) -> (Vec<String>, Option<Rcode>) {
        let key @ (name, rtype) = &self.draw_key(cut);
        let in_use = self.rrsets.keys().any(|key| key.0 == *name);
        let held = self.rrsets.get(key).map(|(_, data)| data.clone());
        let (lines, holds, rcode) = match self.dice.random_range(0..6) {
            0 => (vec![format!("yxdomain {name}")], in_use, Rcode::NXDOMAIN),
            1 => (vec![format!("nxdomain {name}")], !in_use, Rcode::YXDOMAIN),
            2 => (vec![format!("yxrrset {name} {rtype}")], held.is_some(), Rcode::NXRRSET),
            3 => (vec![format!("nxrrset {name} {rtype}")], held.is_none(), Rcode::YXRRSET),
            kind => {
                let guess = BTreeSet::from([self.draw_data(key)]);
                let wanted = held.clone().filter(|_| kind == 4).unwrap_or(guess);
                let lines = wanted.iter().map(|data| format!("yxrrset {name} {rtype} {data}"));
                (lines.collect(), held == Some(wanted), Rcode::NXRRSET)
            }
        };
        (lines.iter().map(|line| format!("prereq {line}")).collect(), (!holds).then_some(rcode))
    }
}
