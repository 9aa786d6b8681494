//! The Rules on deletion, checked at every step that removes or overwrites something.
//!
//! 1. A site never deletes the newest sealed version that one of its ticketed incarnations has
//!    stored, unless it durably holds another that is at least as new.
//! 2. An incarnation with a ticket keeps its secrets and votes until the site durably holds a seal
//!    that supersedes it.
//! 3. A share is erased only once the site durably holds a seal of a later key period, and then
//!    within [`ERASING_LIMIT`].
//!
//! "Durably" means that the replica's own loader finds it in what every crash would leave.

use crate::sim::{
    machine::{Deletion, Disk, WARDEN},
    warden::{Warden, holds_versions},
    world::World,
};
use anyhow::{Result, ensure};
use septet_ledger::{Site, Version};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// It covers the retirement of an old replica, whose secrets go only when it has ended.
const ERASING_LIMIT: Duration = Duration::from_secs(3);

/// What a path on a site's disk holds, and for which incarnation.
enum Content {
    Versions,
    Share {
        period: u64,
    },
    /// The whole vote journal of an epoch.
    Votes {
        epoch: u64,
    },
    /// Any other secret, vote or block, or the stamp.
    Other,
}

fn content(path: &str) -> Option<(u64, Content)> {
    let parts: Vec<&str> = path.split('/').collect();
    let number_after = |prefix, name: &str| name.strip_prefix(prefix)?.parse().ok();
    let content = match parts[..] {
        ["data", "segments", owner, ..] => return Some((owner.parse().ok()?, Content::Versions)),
        ["data", _, folder, ..] if holds_versions(folder) => Some(Content::Versions),
        ["data", _, name] => number_after("votes-", name).map(|epoch| Content::Votes { epoch }),
        ["secrets", _, name] => {
            number_after("summands-", name).map(|period| Content::Share { period })
        }
        _ => None,
    };
    Some((parts.get(1)?.parse().ok()?, content.unwrap_or(Content::Other)))
}

/// Whether a Rule speaks of the deletion of `path` by the incarnation `by`. A replica prunes its
/// own votes, blocks and one-time keys all the time.
pub fn is_watched(path: &str, by: u64) -> bool {
    content(path).is_some_and(|(_, content)| by == WARDEN || !matches!(content, Content::Other))
}

#[derive(Default)]
pub struct Deletions {
    /// The greatest height that a ticketed incarnation of each site has held durably.
    stored: BTreeMap<Site, u64>,
    /// Sites whose data the simulator has destroyed since their deletions were last judged.
    destroyed: BTreeSet<Site>,
    /// The key period of each healthy site's stored version, and since when it has had it.
    period_since: BTreeMap<Site, (u64, Duration)>,
}

impl Deletions {
    /// The simulator itself has destroyed data at `site`, which it has stopped. The deletions that
    /// are not yet judged came before that, so they still answer for what the site had stored.
    pub fn forget(&mut self, site: Site) {
        self.destroyed.insert(site);
    }

    pub fn look_at(&mut self, warden: &Warden, world: &World) -> Result<()> {
        let deletions = std::mem::take(&mut warden.machine.condition.lock().deletions);
        deletions.iter().try_for_each(|deletion| self.judge(deletion, warden, world))?;
        if self.destroyed.remove(&warden.machine.site) {
            self.stored.remove(&warden.machine.site);
        }
        Ok(())
    }

    fn judge(&mut self, deletion: &Deletion, warden: &Warden, world: &World) -> Result<()> {
        let Deletion { path, by, data: [before, after] } = deletion;
        let (site, (owner, content)) = (warden.machine.site, content(path).expect("it is watched"));
        let newest = |versions: &mut dyn Iterator<Item = (u64, Arc<Version>)>| {
            versions.map(|(_, version)| version).max_by_key(|version| version.height())
        };
        let kept = newest(&mut versions_on(after, world));
        let affairs = kept.as_ref().map(|version| &version.state().affairs);
        let who = if *by == WARDEN { "the warden".into() } else { format!("incarnation {by}") };
        tracing::debug!(path, "a deletion is checked");
        match content {
            Content::Versions => {
                let mut ticketed = versions_on(before, world).filter(|v| warden.has_ticket(v.0));
                let stored = self.stored.entry(site).or_default();
                *stored = newest(&mut ticketed).map_or(0, |version| version.height()).max(*stored);
                let kept = kept.map_or(0, |version| version.height());
                ensure!(
                    kept >= *stored,
                    "{who} deletes {path}, which leaves height {kept} of the {stored} it had stored"
                );
                return Ok(());
            }
            // What the simulator has damaged may have been the seal that allowed the deletion.
            _ if warden.known(owner).is_some_and(|it| it.is_damaged()) => {}
            Content::Share { period } => ensure!(
                affairs.and_then(|a| a.period.as_ref()).is_some_and(|new| new.number > period),
                "{who} erases {path} before a seal of a later period is stored"
            ),
            Content::Votes { epoch } if *by != WARDEN => ensure!(
                kept.as_ref().is_some_and(|version| version.state().progress.epoch > epoch),
                "{who} deletes {path} before a seal of a later epoch is stored"
            ),
            Content::Votes { .. } | Content::Other => {}
        }
        let members = affairs.into_iter().flat_map(|affairs| affairs.incarnations());
        let named: Vec<u64> = members.filter(|m| m.0 == site).map(|m| m.1.incarnation).collect();
        let is_superseded = !named.contains(&owner) && named.iter().any(|other| *other > owner);
        ensure!(
            *by != WARDEN || !warden.has_ticket(owner) || is_superseded,
            "{who} deletes {path}, though its newest seal names the incarnations {named:?}"
        );
        Ok(())
    }

    /// The second half of Rule 3. `is_healthy` says whether the site could erase anything now.
    pub fn expect_erasure(&mut self, warden: &Warden, is_healthy: bool) -> Result<()> {
        let (machine, now) = (&warden.machine, warden.machine.time.now());
        let stored = warden.replica().and_then(|process| process.replica.stored());
        let period = stored.and_then(|v| Some(v.state().affairs.period.as_ref()?.number));
        let Some(period) = period.filter(|_| is_healthy) else {
            self.period_since.remove(&machine.site);
            return Ok(());
        };
        let since = self.period_since.entry(machine.site).or_insert((period, now));
        if since.0 != period {
            *since = (period, now);
        }
        if now < since.1 + ERASING_LIMIT {
            return Ok(());
        }
        since.1 = now;
        let is_old = |path: &String| matches!(content(path), Some((_, Content::Share { period: old })) if old < period);
        let left = machine.disk.files("secrets").into_iter().find(is_old);
        ensure!(left.is_none(), "{left:?} is left {ERASING_LIMIT:?} into period {period}");
        Ok(())
    }
}

/// The sealed version of each incarnation that has one.
fn versions_on(disk: &Disk, world: &World) -> impl Iterator<Item = (u64, Arc<Version>)> {
    let numbers = disk.incarnations("data").into_iter();
    numbers.filter_map(move |number| Some((number, world.version_on(disk, number)?)))
}
