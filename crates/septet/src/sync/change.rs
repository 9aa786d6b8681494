//! The change of one name, and the update that makes it.
//!
//! Rule: the update requires the name to be as it was read. So it overwrites no later change, and a
//! copy that is still on its way when `sync` runs again cannot take effect a second time.

use super::zone::{Domain, is_glue, sorted};
use domain::base::iana::Rtype;
use septet_client::Update;
use septet_ledger::update::limits::MAX_GLUE;
use septet_zone::{Name, Owner, Record, marks::Holder};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fmt,
};

/// So many records fit into one update, however long their names are.
const FEW_RECORDS: usize = 10;

pub(crate) struct Change {
    pub name: Name,
    pub old: Domain,
    pub new: Domain,
    /// The name is to be registered even without NS records.
    pub undelegates: bool,
    /// The registrar to which it is transferred first, since no update deletes a name of the registry's.
    pub via: Option<String>,
    /// For [`Update::require_untouched`], since a later update may leave the name just as it was read.
    pub untouched_since: Option<(u64, Owner)>,
    /// Its hosts that are registered names until an earlier update of the same plan deletes them. That
    /// one requires them to be untouched, so this one cannot.
    pub freed_hosts: Vec<Name>,
}

/// The most important thing that a change does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Create,
    Change,
    Transfer,
    Hold,
    Release,
    Undelegate,
    Delete,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

impl Change {
    pub fn kind(&self) -> Kind {
        let Self { old, new, .. } = self;
        match () {
            () if new.owner.is_empty() => Kind::Delete,
            () if old.owner.is_empty() || new.has_ns() && !old.has_ns() => Kind::Create,
            () if old.has_ns() && !new.has_ns() => Kind::Undelegate,
            () if new.holds != old.holds && new.holds.any() => Kind::Hold,
            () if new.holds != old.holds => Kind::Release,
            () if new.owner != old.owner => Kind::Transfer,
            () => Kind::Change,
        }
    }

    /// What the brake counts: 1 if the name leaves the DNS, and -1 if it enters it.
    pub fn net_deletions(&self) -> i64 {
        i64::from(self.old.is_in_dns()) - i64::from(self.new.is_in_dns())
    }

    /// A record that only gets another TTL is not among them.
    pub fn removed_records(&self) -> impl Iterator<Item = &Record> {
        let key = |it: &Record| (it.name.clone(), it.rtype, it.rdata.clone());
        let added = BTreeSet::from_iter(lacking(&self.new, &self.old).map(key));
        lacking(&self.old, &self.new).filter(move |it| !added.contains(&key(it)))
    }

    /// The one update that makes the change, if there is one that `fits` into a message.
    pub fn in_one_update(&self, origin: &Name, fits: &impl Fn(&Update) -> bool) -> Option<Update> {
        let is_small = self.old.records.len() + self.new.records.len() <= FEW_RECORDS;
        let mut updates = [true, false].into_iter().map(|it| self.update(origin, it));
        updates.find(|it| is_small || fits(it)).filter(|_| self.via.is_none())
    }

    /// That update, or else several, of which each is to be sent when the one before is saved.
    ///
    /// Rule: only a change that may undo later ones is split. No count tells the updates of others
    /// from its own first part.
    pub fn updates(&self, origin: &Name, fits: &impl Fn(&Update) -> bool) -> Vec<Update> {
        if let Some(update) = self.in_one_update(origin, fits) {
            return vec![update];
        }
        let parts = match self.via.clone() {
            _ if self.untouched_since.is_some() => None,
            Some(owner) => Some(self.split_at(Domain { owner, ..self.old.clone() })),
            None => self.halves(),
        };
        match parts {
            Some(parts) => parts.iter().flat_map(|it| it.updates(origin, fits)).collect(),
            None => vec![self.update(origin, false)],
        }
    }

    /// That update, or else one that makes a first part of the change. Its sender must read the name
    /// again for the rest.
    pub fn first_update(&self, origin: &Name, fits: &impl Fn(&Update) -> bool) -> Update {
        self.in_one_update(origin, fits)
            .or_else(|| Some(self.halves()?[0].first_update(origin, fits)))
            .unwrap_or_else(|| self.update(origin, false))
    }

    /// Two changes that make this one. The hosts that lose addresses come first, then the name
    /// itself, and then the other hosts, so that no state between has too much glue.
    fn halves(&self) -> Option<[Self; 2]> {
        let Self { old, new, .. } = self;
        let part = |it: &Record| is_glue(it).then(|| it.name.clone());
        let mut growth = BTreeMap::from([(None, 0)]);
        for (records, sign) in [(lacking(old, new), -1), (lacking(new, old), 1)] {
            records
                .filter(|it| is_glue(it))
                .for_each(|it| *growth.entry(part(it)).or_insert(0) += sign);
        }
        let mut parts = Vec::from_iter(growth);
        // A name without NS records would become free with its last host.
        parts.sort_by_key(|(_, growth)| if old.has_ns() { *growth } else { 0 });
        let is_large = new.records.iter().filter(|it| is_glue(it)).count() > MAX_GLUE
            && lacking(new, old).any(is_glue);
        let grows = parts.iter().map(|it| it.1).sum::<i32>() > 0;
        let middle = match is_large.then(|| balance(&mut parts)) {
            Some(place) if !grows => place?,
            _ => parts.len() / 2,
        };
        let first = BTreeSet::from_iter(parts.drain(..middle).map(|it| it.0));
        let changed = new.records.iter().filter(|it| first.contains(&part(it)));
        let kept = old.records.iter().filter(|it| !first.contains(&part(it)));
        let status = if first.contains(&None) && !new.owner.is_empty() { new } else { old };
        let between =
            Domain { records: sorted(changed.chain(kept).cloned().collect()), ..status.clone() };
        (!first.is_empty()).then(|| self.split_at(between))
    }

    fn split_at(&self, between: Domain) -> [Self; 2] {
        [(self.old.clone(), between.clone()), (between, self.new.clone())].map(|(old, new)| Self {
            name: self.name.clone(),
            old,
            new,
            via: None,
            freed_hosts: self.freed_hosts.clone(),
            ..*self
        })
    }

    fn update(&self, origin: &Name, requires_all_glue: bool) -> Update {
        let (Self { name, old, new, .. }, mut update) = (self, Update::new(origin));
        self.require_old_records(&mut update, requires_all_glue);
        if let Some((count, deleter)) = self.untouched_since {
            // The history has an order for a host under the host's name.
            let kept = old.records.iter().filter(|_| requires_all_glue);
            let records = kept.chain(lacking(old, new)).chain(lacking(new, old));
            let hosts = records.map(|it| &it.name).filter(|it| !self.freed_hosts.contains(it));
            for name in BTreeSet::from_iter(hosts.chain([name])) {
                update.require_untouched(name, count, deleter);
            }
        }
        if old.owner.is_empty() {
            update.require_free(name);
        } else {
            update.require_owner(name, &old.owner).require_held(name, old.holds.any());
            for holder in Holder::ALL.into_iter().filter(|_| old.holds.any()) {
                update.require_hold(name, holder, old.holds.has(holder));
            }
        }

        if new.records.is_empty() {
            for at_name in old.records.chunk_by(|a, b| a.name == b.name) {
                update.delete_name(&at_name[0].name);
            }
        } else {
            for record in self.removed_records() {
                update.delete(record);
            }
            for record in lacking(new, old) {
                update.add(record);
            }
        }
        if self.undelegates && !new.has_ns() {
            update.set_undelegated(name, true);
        } else if old.records.is_empty() && new.owner.is_empty() {
            update.set_undelegated(name, false);
        }
        if self.kind() != Kind::Delete {
            if new.owner != old.owner {
                update.set_owner(name, &new.owner);
            }
            let holders = old.holds.iter().chain(new.holds.iter());
            for holder in holders.filter(|it| old.holds.has(*it) != new.holds.has(*it)) {
                update.set_hold(name, holder, new.holds.has(holder));
            }
        }
        update
    }

    fn require_old_records(&self, update: &mut Update, requires_all_glue: bool) {
        let Self { name, old, new, .. } = self;
        if old.owner.is_empty() {
            update.require_no_name(name);
            return;
        }
        let is_glue = |it: &&Record| is_glue(it);
        // An imported delegation can have more glue than fits into an update.
        let fits = requires_all_glue && old.records.iter().filter(is_glue).count() <= MAX_GLUE;
        let touched =
            lacking(old, new).filter(|_| !new.records.is_empty()).chain(lacking(new, old));
        let hosts = old.records.iter().filter(|_| fits).chain(touched).filter(is_glue);
        let of_hosts = hosts.flat_map(|it| [(&it.name, Rtype::A), (&it.name, Rtype::AAAA)]);
        for rrset in BTreeSet::from_iter(of_hosts.chain([(name, Rtype::NS), (name, Rtype::DS)])) {
            let mut records =
                old.records.iter().filter(|it| (&it.name, it.rtype) == rrset).peekable();
            if records.peek().is_none() {
                update.require_no_rrset(rrset.0, rrset.1);
            }
            for record in records {
                update.require_record(record);
            }
        }
    }
}

/// Mixes `parts`, which are sorted by their growth. Gives a place near the middle on neither side of
/// which the glue grows, since the sites may refuse that beyond [`MAX_GLUE`].
fn balance<T>(parts: &mut Vec<(T, i32)>) -> Option<usize> {
    let (mut left, mut sums) = (VecDeque::from(std::mem::take(parts)), vec![0]);
    while let Some(part) = if sums[parts.len()] < 0 { left.pop_back() } else { left.pop_front() } {
        sums.push(sums[parts.len()] + part.1);
        parts.push(part);
    }
    let fits = |at: &usize| (sums[parts.len()]..=0).contains(&sums[*at]);
    (1..parts.len()).filter(fits).min_by_key(|at| at.abs_diff(parts.len() / 2))
}

/// The records of `domain` that `other` lacks.
fn lacking<'a>(domain: &'a Domain, other: &'a Domain) -> impl Iterator<Item = &'a Record> {
    domain.records.iter().filter(|it| other.records.binary_search(it).is_err())
}

/// A line for the name, and one for each difference.
impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {}", self.kind(), self.name.fmt_with_dot())?;
        for (sign, this, other) in [('-', &self.old, &self.new), ('+', &self.new, &self.old)] {
            if this.owner != other.owner && !this.owner.is_empty() {
                write!(f, "\n  {sign} owner {}", this.owner)?;
            }
            for holder in this.holds.iter().filter(|it| !other.holds.has(*it)) {
                write!(f, "\n  {sign} hold by {}", holder.as_str())?;
            }
            for record in lacking(this, other) {
                write!(f, "\n  {sign} {}", crate::text::record_text(record))?;
            }
        }
        Ok(())
    }
}
