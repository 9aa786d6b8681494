//! Which names may have changed since the files' data was read.
//!
//! Rule: a name is changed only if a seal proves, by the count of changes, that nothing has touched it
//! after the files' stamps. Dates only add reasons to leave a name alone. A file without a stamp may be
//! older than all changes, those before a restore too.

use super::plan::Obstacle;
use anyhow::{Result, ensure};
use septet_ledger::{
    chain::Archive,
    history::{LastChanges, Since},
};
use septet_zone::{Name, Owner, frame::Frame, stamp::Stamp};
use std::time::Duration;

/// A dump lacks open transactions, and whatever has not yet reached the copy that it reads.
const DEFAULT_LAG: Duration = Duration::from_secs(5 * 60);

/// One thing that a file says of its age.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Age {
    Unknown,
    /// An export without a stamp of its own. It may be of an earlier cluster.
    OldExport,
    /// The stamp that a script has taken before a dump.
    Stamped(Stamp),
    /// An export's own stamp. The export has every change before it, so it does not lag.
    Exported(Stamp),
}

impl Age {
    /// The oldest of these counts, so a further stamp never makes a file newer. A damaged one may be of any age.
    pub fn all_of(frame: &Frame) -> Vec<Self> {
        let age = |(it, is_own)| if is_own { Self::Exported(it) } else { Self::Stamped(it) };
        let mut ages = Vec::from_iter(frame.stamps().map(age));
        if (frame.is_export() || frame.version().is_some()) && !frame.stamps().any(|it| it.1) {
            ages.push(Self::OldExport);
        } else if ages.is_empty() || frame.has_damaged_stamp() {
            ages.push(Self::Unknown);
        }
        ages
    }
}

/// The cluster's changes, and which of them the files may lack.
pub(super) struct Later {
    changes: LastChanges,
    /// None if they may lack changes that the history never had.
    since: Option<Since>,
    /// Why any of them counts, if that is for lack of a stamp.
    no_stamp: Option<Obstacle>,
    /// Those after the stamps, without the margin for a lag.
    after_stamps: Since,
}

impl Later {
    /// The files may also lack what has changed for so long as `lag` before their stamps.
    /// It reads the chain as far back as the files may be old.
    pub fn new(
        mut changes: LastChanges,
        ages: &[Age],
        lag: Option<Duration>,
        archive: Archive,
    ) -> Result<Self> {
        let (now, mut after_stamps) =
            (changes.stamp(), Since { changes: u64::MAX, time_s: u64::MAX });
        let mut time_s = u64::MAX;
        for age in ages {
            let (stamp, lag) = match *age {
                Age::Unknown | Age::OldExport => {
                    (Stamp { changes: 0, time_ms: 0, chain: None, ..now }, None)
                }
                Age::Stamped(stamp) => (stamp, lag.or(Some(DEFAULT_LAG))),
                Age::Exported(stamp) => (stamp, lag),
            };
            ensure!(
                stamp.cluster == now.cluster,
                "a file has the stamp of another cluster, or is its export, so nothing shows what \
                 was saved since. Write it again after a new `septet stamp`, or add \
                 --undo-later-changes"
            );
            // After a rollback, the same numbers stand for other changes.
            let count = match stamp.chain {
                _ if stamp.changes > now.changes => 0,
                Some(mark) => stamp.changes.min(changes.chain.shared_with(mark, archive)),
                None => stamp.changes,
            };
            after_stamps.changes = after_stamps.changes.min(count);
            // The history has whole seconds. Within the stamp's own, the count tells what is later.
            after_stamps.time_s = after_stamps.time_s.min(stamp.time_ms / 1000 + 1);
            if let Some(lag) = lag.filter(|it| !it.is_zero()) {
                let lag_ms = lag.as_millis().try_into().unwrap_or(u64::MAX);
                let from_ms = changes.steps.earliest_date_ms((count, stamp.time_ms), lag_ms);
                time_s = time_s.min(from_ms / 1000);
            }
        }
        let no_stamp = match () {
            () if ages.contains(&Age::OldExport) => Some(Obstacle::OldExport),
            () => ages.contains(&Age::Unknown).then_some(Obstacle::NoStamp),
        };
        let is_older_than_history =
            no_stamp == Some(Obstacle::OldExport) || no_stamp.is_some() && changes.has_earlier_life;
        let since = Since { time_s: time_s.min(after_stamps.time_s), ..after_stamps };
        let since = (!is_older_than_history).then_some(since);
        since.into_iter().for_each(|since| changes.reach_back(since, archive));
        Ok(Self { changes, since, no_stamp, after_stamps })
    }

    /// How many changes it knows of.
    pub fn count(&self) -> u64 {
        self.changes.stamp().changes
    }

    /// Why `name` must be left alone, if it must.
    pub fn obstacle(&self, name: &Name) -> Option<Obstacle> {
        self.judge(|since| self.changes.has_changed(name, since))
    }

    /// The same for a name that is to be created, and that the registrars `may_own`.
    pub fn obstacle_to_creation(
        &self,
        name: &Name,
        may_own: impl Fn(Owner) -> bool,
    ) -> Option<Obstacle> {
        self.judge(|since| self.changes.was_deleted_while_free(name, &may_own, since))
    }

    fn judge(&self, has_changed: impl Fn(Since) -> Option<bool>) -> Option<Obstacle> {
        match self.since.and_then(&has_changed) {
            Some(false) => None,
            _ if self.no_stamp.is_some() => self.no_stamp,
            Some(true) if has_changed(self.after_stamps) == Some(false) => Some(Obstacle::InMargin),
            Some(true) => Some(Obstacle::ChangedLater),
            None => Some(Obstacle::Forgotten),
        }
    }
}
