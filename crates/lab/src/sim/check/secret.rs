//! P4: an attacker who moves from site to site never has f + 1 shares of one key period.
//!
//! It keeps all that was ever in a compromised vault. A one-time key gives it the share that any
//! resharing on the log, earlier or later, finished or not, encrypts to that key.
//!
//! A wrong nonce point from an honest site would give the key away as well, so no honest replica
//! may ever catch another lying.

use crate::sim::world::World;
use anyhow::{Result, ensure};
use septet_ledger::{Affairs, Site};
use septet_threshold::{OneTimeKey, OneTimeSecret};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// How long a replica may take to erase what a stored version has made needless.
const ERASING: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Secret {
    /// By resharing, finished or not: the one-time keys that it pinned.
    recipients: BTreeMap<u64, Vec<OneTimeKey>>,
    /// By key period: the resharing that began it.
    periods: BTreeMap<u64, u64>,
    /// Each secret that was seen, by site, incarnation and name.
    seen: BTreeSet<(Site, u64, String)>,
    stolen_keys: Vec<OneTimeKey>,
    /// Each with its key period.
    stolen_shares: BTreeSet<(u64, Site)>,
    /// The period since which each site has had no use for older secrets, and from when.
    refreshed: BTreeMap<Site, (u64, Duration)>,
}

impl Secret {
    /// The promise is for one refresh period. A site that has missed the latest one is at fault
    /// until it has caught up, and so the attacker leaves it alone.
    pub fn may_move_to(&self, site: Site, world: &World) -> bool {
        let newest = self.periods.keys().last();
        let is_refreshed = |(period, since): &(u64, Duration)| {
            Some(period) == newest && *since + ERASING <= world.time.now()
        };
        self.seen.is_empty() || self.refreshed.get(&site).is_some_and(is_refreshed)
    }

    pub fn look_at(&mut self, site: Site, world: &World) -> Result<()> {
        let warden = world.warden(site);
        let stored = warden.replica().and_then(|process| process.replica.stored());
        let is_awake = warden.machine.paused_until().is_none()
            && warden.replica().is_some_and(|process| process.has_served.get());
        let period = stored.and_then(|version| self.note(site, &version.state().affairs));
        match period.filter(|_| is_awake) {
            Some(period) if self.refreshed.get(&site).is_some_and(|old| old.0 == period) => {}
            Some(period) => drop(self.refreshed.insert(site, (period, world.time.now()))),
            None => drop(self.refreshed.remove(&site)),
        }
        if warden.incarnation().is_compromised.get() {
            let (disk, number) = (&warden.machine.disk, warden.incarnation().number);
            for name in disk.list(&format!("secrets/{number}")).unwrap_or_default() {
                if self.seen.insert((site, number, name.clone())) {
                    let file = disk.file(&format!("secrets/{number}/{name}"))?;
                    self.steal(site, &name, &file.lock().cached);
                }
            }
        }
        for process in warden.processes().filter(|process| process.is_honest()) {
            let status = process.replica.status();
            for liar in status.lies.into_keys().chain(status.suspicions.into_keys()) {
                let was_taken = self.seen.iter().any(|secret| secret.0 == liar)
                    || world.plan.borrow().gang().contains(&liar);
                ensure!(was_taken, "it has caught site {liar} lying, which is honest");
            }
        }
        self.count_shares(world.setup.cluster.faults())
    }

    /// Gives the period in force, unless the site must keep a key that has served an earlier one.
    fn note(&mut self, site: Site, affairs: &Affairs) -> Option<u64> {
        let period = affairs.period.as_ref()?;
        let open = affairs.open.iter().map(|open| &open.resharing);
        for resharing in open.chain([&period.resharing]) {
            self.recipients.entry(resharing.number).or_insert_with(|| resharing.recipients.clone());
        }
        self.periods.insert(period.number, period.resharing.number);
        let upcoming = affairs.upcoming_keys(&affairs.roster.card(site)?.member);
        let mut earlier =
            self.recipients.range(..period.resharing.number).flat_map(|(_, keys)| keys);
        let is_old = earlier.any(|old| upcoming.iter().any(|keys| keys.one_time_key == old.0));
        (!is_old).then_some(period.number)
    }

    fn steal(&mut self, site: Site, name: &str, file: &[u8]) {
        // A byte for the format comes before the secret, and a checksum after it.
        let secret = file.get(1..file.len().saturating_sub(blake3::OUT_LEN)).unwrap_or_default();
        if let Some(period) = name.strip_prefix("summands-").and_then(|n| n.parse().ok()) {
            tracing::info!(site, period, "a share is stolen");
            self.stolen_shares.insert((period, site));
        } else if let (true, Ok(bytes)) = (name.starts_with("one-time-key-"), secret.try_into()) {
            self.stolen_keys.push(OneTimeSecret::from_bytes(bytes).public());
        }
    }

    fn count_shares(&self, faults: usize) -> Result<()> {
        for (number, recipients) in &self.recipients {
            let period =
                self.periods.iter().find(|(_, made_by)| *made_by == number).map(|it| *it.0);
            let is_stolen = |(site, key): &(Site, &OneTimeKey)| {
                self.stolen_keys.contains(key)
                    || period.is_some_and(|period| self.stolen_shares.contains(&(period, *site)))
            };
            let sites: Vec<Site> = (1..).zip(recipients).filter(is_stolen).map(|it| it.0).collect();
            ensure!(
                sites.len() <= faults,
                "the attacker has shares {sites:?} of resharing {number}"
            );
        }
        Ok(())
    }
}
