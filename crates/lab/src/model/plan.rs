//! The updates of a run: 40% create a delegation, 25% replace, add or remove a DS, 15% move to
//! other name servers, 5% set new glue, and 15% delete a delegation. When a small zone has no
//! unchanged name left, the rest create.

use crate::zone::{self, Delegation, Dice, Ds, Zone};
use rand::RngExt;
use std::{collections::HashSet, ops::Range, sync::OnceLock};

/// One planned update. Times count from the start of the run.
#[derive(Debug)]
pub struct Change {
    /// The name that it changes.
    pub index: u32,
    /// When its registrar wants it made.
    pub due_ns: u64,
    /// `None` if it creates the name.
    pub before: Option<Delegation>,
    /// `None` if it deletes the name.
    pub after: Option<Delegation>,
    sent_ns: OnceLock<u64>,
    saved_ns: OnceLock<u64>,
}

impl Change {
    /// Call before the update leaves.
    pub fn note_sent(&self, now_ns: u64) {
        self.sent_ns.get_or_init(|| now_ns);
    }

    /// Call once enough sites have acknowledged it.
    pub fn note_saved(&self, now_ns: u64) {
        self.saved_ns.get_or_init(|| now_ns);
    }

    /// When it was saved, if it was.
    pub fn saved_ns(&self) -> Option<u64> {
        self.saved_ns.get().copied()
    }

    pub(super) fn was_sent_by(&self, time_ns: u64) -> bool {
        self.sent_ns.get().is_some_and(|&sent_ns| sent_ns <= time_ns)
    }

    /// The update, as a script for `nsupdate`.
    pub fn script(&self) -> String {
        let before: Vec<_> = self.before.iter().flat_map(Delegation::entries).collect();
        let after: Vec<_> = self.after.iter().flat_map(Delegation::entries).collect();
        let mut script = match (&self.before, &self.after) {
            (None, Some(created)) => format!("prereq nxdomain {}\n", created.name),
            _ => String::new(),
        };
        for entry in before.iter().filter(|entry| !after.contains(entry)) {
            script += &format!("update delete {entry}\n");
        }
        for entry in after.iter().filter(|entry| !before.contains(entry)) {
            script += &format!("update add {entry}\n");
        }
        script + "send\n"
    }
}

/// Arrivals are a Poisson process, given their count. Names are drawn evenly, so a registrar is
/// as busy as it is large.
pub(super) fn draw(zone: &Zone, count: u32, span_ns: u64) -> Vec<Change> {
    let dice = &mut zone::dice(zone.seed, b'u', 0);
    changes_at(zone, arrivals_ns(count, span_ns, dice), dice)
}

/// The start of a series that does not depend on its times. Those before `own` are due at once.
pub(super) fn draw_series(zone: &Zone, own: Range<u32>, span_ns: u64) -> Vec<Change> {
    let mut times_ns = vec![0; own.start as usize];
    let dice = &mut zone::dice(zone.seed, b'u', own.start);
    times_ns.extend(arrivals_ns(own.end - own.start, span_ns, dice));
    changes_at(zone, times_ns, &mut zone::dice(zone.seed, b's', 0))
}

fn arrivals_ns(count: u32, span_ns: u64, dice: &mut Dice) -> Vec<u64> {
    let mut times_ns: Vec<u64> = (0..count).map(|_| dice.random_range(0..span_ns)).collect();
    times_ns.sort_unstable();
    times_ns
}

fn changes_at(zone: &Zone, times_ns: Vec<u64>, dice: &mut Dice) -> Vec<Change> {
    let (mut changed, mut created) = (HashSet::new(), 0);
    let change = |due_ns| {
        let (index, before, after);
        if dice.random_bool(0.4) || changed.len() == zone.size as usize {
            index = zone.size + created;
            created += 1;
            (before, after) = (None, Some(zone.delegation(index)));
        } else {
            index = unchanged_name(zone, &mut changed, dice);
            let old = zone.delegation(index);
            (after, before) = (edit(zone, &old, dice), Some(old));
        }
        Change { index, due_ns, before, after, sent_ns: OnceLock::new(), saved_ns: OnceLock::new() }
    };
    times_ns.into_iter().map(change).collect()
}

fn unchanged_name(zone: &Zone, changed: &mut HashSet<u32>, dice: &mut Dice) -> u32 {
    loop {
        let index = dice.random_range(0..zone.size);
        if changed.insert(index) {
            return index;
        }
    }
}

fn edit(zone: &Zone, old: &Delegation, dice: &mut Dice) -> Option<Delegation> {
    let mut new = old.clone();
    // A draw may give what the name already has, and every update must bring new data.
    while new == *old {
        match dice.random_range(0..60_u32) {
            0..3 if old.ds.is_some() => new.ds = None,
            0..25 => new.ds = Some(Ds::draw(dice)),
            25..40 => new.servers = zone.draw_servers(&old.name, dice),
            40..45 => new.servers = zone::own_servers(&old.name, dice),
            _ => return None,
        }
    }
    Some(new)
}
