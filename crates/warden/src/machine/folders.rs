//! Which incarnations are on the site's disk, and the only place that decides to delete one.
//!
//! Rule: an incarnation that may have a ticket keeps its secrets until a later one has flushed a
//! seal that names that later one. The roster's numbers only rise, so it cannot be named again.
//!
//! Rule: it keeps its data until that later one has also flushed a version at least as new.
//!
//! An incarnation that is known never to have been in a roster, and never to get there, has
//! acknowledged nothing and holds no share. It is deleted whole.

use super::Action;
use std::collections::BTreeSet;

/// The incarnations that have folders, and what is known to be flushed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Folders {
    secrets: BTreeSet<u64>,
    data: BTreeSet<u64>,
    /// The highest number of any [`Action::MarkActive`]. It only decides what is started first,
    /// and never what is deleted, because a restored backup can make it wrong.
    marked: u64,
    /// This incarnation has flushed a seal that names it.
    confirmed: u64,
    /// This one has also flushed a version as new as any of an earlier incarnation.
    established: u64,
    /// Whether that is still to be announced.
    is_news: bool,
    discarded: BTreeSet<u64>,
}

impl Folders {
    /// The numbers of the folders that were found, and the highest that is marked as active.
    pub fn new(secrets: BTreeSet<u64>, data: BTreeSet<u64>, marked: Option<u64>) -> Self {
        let (confirmed, established, is_news, discarded) = Default::default();
        let marked = marked.unwrap_or(1);
        Self { secrets, data, marked, confirmed, established, is_news, discarded }
    }

    /// If the marked incarnation is gone, its successor's mark was probably not written. That
    /// successor has erased all secrets before its own.
    pub(super) fn likely_active(&self) -> u64 {
        let found = self.secrets.range(self.marked..).next().or(self.secrets.last());
        found.copied().unwrap_or(self.marked)
    }

    pub(super) fn likely_candidate(&self, active: u64) -> Option<u64> {
        self.secrets.range(active..).copied().rfind(|number| !share_ports(*number, active))
    }

    /// The incarnations that have secrets.
    pub fn with_secrets(&self) -> impl Iterator<Item = u64> {
        self.secrets.iter().copied()
    }

    pub(super) fn may_be_in_force(&self, number: u64) -> bool {
        let is_needless = number < self.confirmed || self.discarded.contains(&number);
        self.secrets.contains(&number) && !is_needless
    }

    /// The later incarnations that have secrets.
    pub(super) fn after(&self, number: u64) -> impl Iterator<Item = u64> {
        let later = self.secrets.iter().copied().filter(move |other| *other > number);
        later.filter(|other| self.may_be_in_force(*other))
    }

    /// Takes the lowest number above `floor` and all folders that can run beside `active`.
    pub(super) fn add(&mut self, floor: u64, active: u64) -> u64 {
        let kept = self.secrets.union(&self.data).filter(|used| !self.discarded.contains(used));
        let above = kept.copied().fold(floor.max(active), u64::max);
        let is_free =
            |number: &u64| !share_ports(*number, active) && !self.discarded.contains(number);
        let number = (above + 1..).find(is_free).expect("only so many are discarded");
        self.secrets.insert(number);
        self.data.insert(number);
        number
    }

    /// True if the disk does not have that mark yet.
    pub(super) fn confirm(&mut self, number: u64) -> bool {
        self.confirmed = number;
        std::mem::replace(&mut self.marked, number) != number
    }

    /// Discards all later incarnations.
    pub(super) fn discard_after(&mut self, number: u64) {
        self.discarded.extend(self.secrets.union(&self.data).filter(|other| **other > number));
    }

    pub(super) fn establish(&mut self, number: u64) {
        if self.confirmed == number && self.established != number {
            (self.established, self.is_news) = (number, true);
        }
    }

    /// For an incarnation that no roster has named or ever can.
    pub(super) fn discard(&mut self, number: u64) {
        self.discarded.insert(number);
    }

    /// The folders of a process that is still `ending` wait until it has ended.
    pub(super) fn delete_what_is_needless(&mut self, ending: &BTreeSet<u64>) -> Vec<Action> {
        let discarded = &self.discarded;
        let is_needless = |number: &u64, successor: u64| {
            (*number < successor || discarded.contains(number)) && !ending.contains(number)
        };
        let secrets = self.secrets.extract_if(.., |number| is_needless(number, self.confirmed));
        let data = self.data.extract_if(.., |number| is_needless(number, self.established));
        let mut actions: Vec<_> =
            secrets.map(Action::EraseSecrets).chain(data.map(Action::DeleteData)).collect();
        self.discarded.retain(|number| ending.contains(number));
        if std::mem::take(&mut self.is_news) {
            actions.push(Action::Recovered(self.established));
        }
        actions
    }
}

/// A site has two sets of peer ports, and an incarnation's parity says which set it uses.
pub(super) fn share_ports(one: u64, other: u64) -> bool {
    one % 2 == other % 2
}
